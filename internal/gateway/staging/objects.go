package staging

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// commitName is the key below a prefix whose PUT commits that prefix. It is not stored.
const commitName = "_COMMIT"

// PutObject returns once the object is durable, and a single file once it is the current version of its video.
func (s *Store) PutObject(ctx context.Context, bucket, key string, headers map[string]string, content io.Reader) (*Object, error) {
	return s.finishPut(ctx, s.arrivals.add(bucket, key, false), bucket, key, headers, content)
}

// finishPut removes own.
func (s *Store) finishPut(ctx context.Context, own *arrival, bucket, key string, headers map[string]string, content io.Reader) (object *Object, err error) {
	var received *body
	d, err := s.locateWrite(ctx, s.assumeBucket(bucket, key), bucket, key)
	if err == nil && own.isPutOfFFmpeg && d.isSingleFile() {
		if received, err = s.receiveFile(ctx, own, content); err == nil {
			own.checkView = s.newWriteCheck(ctx, own, d)
		}
	} else if err == nil {
		received, err = s.receiveBody(ctx, content)
	} else if own.isPutOfFFmpeg {
		object, err = s.commitLateFile(ctx, own, bucket, key, headers, content, nil, err)
	}
	if received == nil {
		s.arrivals.remove(own, err)
		return object, err
	}
	defer received.release()
	if object = s.newObject(own, key, headers, received); d.isCommitKey(key) {
		s.arrivals.remove(own, nil)
		_, _, err = s.commit(ctx, bucket, api.CommitRequest{Prefix: d.root}, true)
		return object, err
	}
	defer func() { s.arrivals.remove(own, err) }()
	if err = s.storeObject(ctx, own, d, object, received); own.isPutOfFFmpeg && d.isSingleFile() && isRepeatable(err) {
		return s.commitLateFile(ctx, own, bucket, key, headers, nil, received, err)
	} else if !errors.Is(err, errRulesChanged) {
		return object, err
	}
	current, err := s.GetBucket(ctx, bucket)
	if err != nil {
		return nil, err
	} else if d, err = findWritableDirectory(current, key); err != nil {
		return nil, err
	} else if IsCommitName(key) {
		return nil, errRulesChanged
	}
	return object, s.storeObject(ctx, own, d, object, received)
}

func (s *Store) newObject(own *arrival, key string, headers map[string]string, received *body) *Object {
	object := &Object{Key: key, Size: received.size, ETag: received.eTag, ModifiedAt: s.getTime(), Headers: headers}
	if own.isPutOfFFmpeg {
		object.ArrivedAt = s.arrivals.getClusterTime(own, s.convertToClusterTime)
	}
	if own.connection != nil {
		object.ConnectedAt, object.IsPipelined = s.getConnectionTime(own.connection), own.isPipelined
	}
	return object
}

func (d directory) isCommitKey(key string) bool { return d.root != "" && key == d.root+commitName }

// newCommitKeyProblem is for a write of commitName that would commit nothing, although its client would take a success for a commit.
func newCommitKeyProblem(bucket *api.Bucket, key string) error {
	if d := findDirectory(bucket, key); d.root != "" {
		return api.NewProblem(http.StatusBadRequest, "key %.200q is reserved: only a single PUT of %q commits video %q", key, d.root+commitName, d.videoID)
	}
	return api.NewProblem(http.StatusBadRequest, "key %.200q is reserved, and is below no prefix of a video by the rules %q of bucket %q", key, bucket.GetRules(), bucket.Name)
}

func (s *Store) storeObject(ctx context.Context, own *arrival, d directory, object *Object, received *body) error {
	if d.isSingleFile() {
		return s.runCommit(ctx, d, func() error { return s.commitFile(ctx, d, object, received, own.checkView) })
	}
	write := &queuedWrite{ctx: ctx, operations: []operation{{Kind: putObject, Object: object}}, body: received}
	enqueue := func() <-chan error { return s.enqueueWrite(queueKey{directory: d}, write) }
	return s.arrivals.enqueueInOrder(own, enqueue, func() error { return s.logSkippedWrite(ctx, d, object) })
}

// locateWrite checks the bucket's rules and quota. It reads the bucket if that is nil.
func (s *Store) locateWrite(ctx context.Context, bucket *api.Bucket, bucketName, key string) (d directory, err error) {
	if bucket == nil {
		err = retryWhileUnavailable(ctx, func() error {
			stored, err := s.refreshBucket(ctx, bucketName)
			if err == nil {
				bucket = stored.Bucket
			}
			return err
		})
	}
	if err != nil {
		return d, err
	} else if d, err = findWritableDirectory(bucket, key); err != nil {
		return d, err
	} else if IsCommitName(key) && !d.isCommitKey(key) {
		return d, newCommitKeyProblem(bucket, key)
	} else if stagedBytes := s.usage.Load().bytesByBucket[bucketName]; stagedBytes > bucket.MaxStagedBytes && key != d.root+commitName {
		return d, api.NewProblem(http.StatusInsufficientStorage, "bucket %q has %d uncommitted bytes, above its max_staged_bytes of %d: commit or discard the prefixes that vodstore bucket staged lists", bucketName, stagedBytes, bucket.MaxStagedBytes)
	}
	return d, s.CheckWritable(ctx)
}

// StoredObject is an object that can be read.
type StoredObject struct {
	*Object
	directory directory
}

// GetObject returns ErrNoObject for an absent key.
func (s *Store) GetObject(ctx context.Context, bucketName, key string) (StoredObject, error) {
	d, err := s.getDirectory(ctx, bucketName, key)
	if err != nil {
		return StoredObject{}, err
	}
	object, err := readView(ctx, s, d, func(v *view) *Object { return v.findObject(key) })
	if err == nil && object == nil {
		err = ErrNoObject
	}
	return StoredObject{object, d}, err
}

// ReadObject writes length bytes from offset. It follows bytes that a commit or a delete of the video has moved, and
// fails with catalog.ErrVersionNotFound if the object has been replaced or deleted and its bytes are gone.
func (s *Store) ReadObject(ctx context.Context, writer io.Writer, object StoredObject, offset, length int64) error {
	failureCount := 0
	advancing := writerFunc(func(data []byte) (int, error) {
		count, err := writer.Write(data)
		offset, length, failureCount = offset+int64(count), length-int64(count), 0
		return count, err
	})
	for {
		readErr := s.copyExtents(ctx, advancing, object, offset, length)
		if failureCount++; !errors.Is(readErr, kv.ErrNotFound) || failureCount == maxConflictCount {
			return readErr
		}
		moved, err := readView(ctx, s, object.directory, func(v *view) *Object { return v.findObject(object.Key) })
		if err != nil || moved == nil || moved.ETag != object.ETag || moved.Size != object.Size {
			return cmp.Or(err, readErr)
		}
		object.Object = moved
	}
}

func (s *Store) copyExtents(ctx context.Context, writer io.Writer, object StoredObject, offset, length int64) error {
	for _, source := range object.Extents {
		skipped := min(offset, source.Length)
		source.Offset, source.Length = source.Offset+skipped, min(source.Length-skipped, length)
		if offset, length = offset-skipped, length-source.Length; source.Length > 0 {
			if err := s.copyRange(ctx, object.directory, writer, source); err != nil {
				return err
			}
		}
	}
	return nil
}
