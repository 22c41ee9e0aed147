package staging

import (
	"context"
	"io"
	"net/http"

	"github.com/sovira/vodstore/api"
)

// commitName is the key below a prefix whose PUT commits that prefix. It is not stored.
const commitName = "_COMMIT"

// PutObject returns once the object is durable, and a single file once it is the current version of its video.
func (s *Store) PutObject(ctx context.Context, bucket, key string, headers map[string]string, content io.Reader) (*Object, error) {
	return s.BeginPut(bucket, key)(ctx, headers, content)
}

// BeginPut orders a PutObject after those of the key that this gateway has begun. The caller must call finish.
func (s *Store) BeginPut(bucket, key string) (finish func(context.Context, map[string]string, io.Reader) (*Object, error)) {
	own := s.arrivals.add(bucket, key)
	return func(ctx context.Context, headers map[string]string, content io.Reader) (*Object, error) {
		return s.finishPut(ctx, own, bucket, key, headers, content)
	}
}

func (s *Store) finishPut(ctx context.Context, own *arrival, bucket, key string, headers map[string]string, content io.Reader) (object *Object, err error) {
	assumed := s.assumeBucket(bucket, key)
	d, received, err := s.receiveWrite(ctx, assumed, bucket, key, content)
	if err != nil {
		s.arrivals.remove(own, err)
		return nil, err
	}
	defer received.release()
	object = &Object{Key: key, Size: received.size, ETag: received.eTag, ModifiedAt: s.getTime(), Headers: headers}
	if d.root != "" && key == d.root+commitName {
		s.arrivals.remove(own, nil)
		_, err = s.Commit(ctx, bucket, api.CommitRequest{Prefix: d.root})
		return object, err
	}
	defer func() { s.arrivals.remove(own, err) }()
	if d.isSingleFile() {
		return object, s.runCommit(ctx, d, func() error { return s.commitFile(ctx, d, object, received) })
	}
	write := &queuedWrite{operations: []operation{{Kind: putObject, Object: object}}, body: received, assumedBucket: assumed}
	return object, s.arrivals.enqueueInOrder(own, func() <-chan error { return s.enqueueWrite(d, write) })
}

// receiveWrite checks the bucket's rules and quota before it reads content. It reads the bucket if that is nil.
func (s *Store) receiveWrite(ctx context.Context, bucket *api.Bucket, bucketName, key string, content io.Reader) (d directory, _ *body, err error) {
	if bucket == nil {
		err = retryWhileUnavailable(ctx, func() (err error) { bucket, err = s.refreshBucket(ctx, bucketName); return err })
	}
	if err != nil {
		return d, nil, err
	} else if d, err = findWritableDirectory(bucket, key); err != nil {
		return d, nil, err
	} else if stagedBytes := s.usage.Load().bytesByBucket[bucketName]; stagedBytes > bucket.MaxStagedBytes && key != d.root+commitName {
		return d, nil, api.NewProblem(http.StatusInsufficientStorage, "bucket %q has %d uncommitted bytes, above its max_staged_bytes of %d: commit or discard the prefixes that vodstore bucket staged lists", bucketName, stagedBytes, bucket.MaxStagedBytes)
	}
	if err := s.CheckWritable(ctx); err != nil {
		return d, nil, err
	}
	received, err := s.receiveBody(ctx, content)
	return d, received, err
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

// ReadObject writes length bytes from offset. It fails with catalog.ErrVersionNotFound if they have been moved or removed since GetObject.
func (s *Store) ReadObject(ctx context.Context, writer io.Writer, object StoredObject, offset, length int64) error {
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
