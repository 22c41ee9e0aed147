package staging

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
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
	d, received, err := s.receiveWrite(ctx, bucket, key, content)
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
	return object, s.arrivals.enqueueInOrder(own, func() <-chan error { return s.enqueueWrite(d, received, operation{Kind: putObject, Object: object}) })
}

// receiveWrite checks the bucket's rules and quota before it reads content.
func (s *Store) receiveWrite(ctx context.Context, bucketName, key string, content io.Reader) (d directory, _ *body, err error) {
	var bucket *api.Bucket
	if err = retryWhileUnavailable(ctx, func() (err error) { bucket, err = s.GetBucket(ctx, bucketName); return err }); err != nil {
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

// DeleteObjects returns the error of each key that is not deleted. Keys of a video's current version need mayDeleteVideos.
func (s *Store) DeleteObjects(ctx context.Context, bucketName string, keys []string, mayDeleteVideos bool) (map[string]error, error) {
	bucket, err := s.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	keysByDirectory := map[directory][]string{}
	for _, key := range keys {
		d := findDirectory(bucket, key)
		keysByDirectory[d] = append(keysByDirectory[d], key)
	}
	directories := slices.Collect(maps.Keys(keysByDirectory))
	results := make([]error, len(directories))
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for index, d := range directories {
		group.Go(func() error {
			results[index] = repeatAfterConflict(func() error { return s.deleteKeys(ctx, d, keysByDirectory[d], mayDeleteVideos) })
			return nil
		})
	}
	err = group.Wait()
	failures := map[string]error{}
	for index, d := range directories {
		for _, key := range keysByDirectory[d] {
			if results[index] != nil {
				failures[key] = results[index]
			}
		}
	}
	return failures, err
}

// deletion is the effect of deleting some keys of a directory.
type deletion struct {
	operations             []operation
	affectsVideo, hasEntry bool
	precondition           video.Precondition
}

func (s *Store) deleteKeys(ctx context.Context, d directory, keys []string, mayDeleteVideos bool) error {
	kind := stageDeletion
	if d.root == "" {
		kind = forgetObject
	}
	planned, err := readView(ctx, s, d, func(v *view) (planned deletion) {
		for _, key := range keys {
			if v.findObject(key) != nil && !d.isSingleFile() {
				planned.operations = append(planned.operations, operation{Kind: kind, Object: &Object{Key: key, ModifiedAt: s.getTime()}})
			}
			planned.affectsVideo = planned.affectsVideo || v.findCommitted(key) != nil
			planned.hasEntry = planned.hasEntry || slices.Contains(v.committed.EntryKeys, key)
		}
		planned.precondition = v.getPrecondition()
		return planned
	})
	if err != nil || !planned.affectsVideo && len(planned.operations) == 0 {
		return err
	} else if planned.affectsVideo && !mayDeleteVideos {
		return api.NewProblem(http.StatusForbidden, "deleting objects of video %q needs the scope delete", d.videoID)
	}
	defer s.scheduleCompaction(d)
	if len(planned.operations) > 0 {
		if err := s.appendToLog(d, nil, planned.operations...); err != nil {
			return err
		}
	}
	if planned.affectsVideo && !planned.hasEntry { // The last object of a video without an entry counts as one.
		if planned.hasEntry, err = readView(ctx, s, d, func(v *view) bool { return v.isCommitted() && v.isEmpty() }); err != nil {
			return err
		}
	}
	if planned.hasEntry {
		return s.Videos.DeleteVideo(ctx, d.videoID, planned.precondition)
	}
	return nil
}
