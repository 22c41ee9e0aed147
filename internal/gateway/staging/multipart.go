package staging

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

const minPartBytes = 5 << 20

// BeginUpload returns the ID of a multipart upload, which every gateway can continue. The IDs of a key sort by time.
func (s *Store) BeginUpload(ctx context.Context, bucketName, key string, headers map[string]string) (uploadID string, err error) {
	if err := s.CheckWritable(ctx); err != nil {
		return "", err
	}
	bucket, err := s.GetBucket(ctx, bucketName)
	if err != nil {
		return "", err
	}
	d, err := findWritableDirectory(bucket, key)
	if err != nil {
		return "", err
	} else if IsCommitName(key) {
		return "", newCommitKeyProblem(bucket, key)
	}
	uploadID = fmt.Sprintf("%016x%s", s.Videos.Catalog.Now().UnixNano(), rand.Text())
	return uploadID, s.appendToLog(ctx, d, nil, operation{Kind: beginUpload, Object: &Object{Key: key, ModifiedAt: s.getTime(), Headers: headers, UploadID: uploadID}})
}

func (s *Store) checkUpload(ctx context.Context, d directory, key, uploadID string) error {
	exists, err := readView(ctx, s, d, func(v *view) bool { return v.findUpload(key, uploadID) != nil })
	if err == nil && !exists {
		return ErrNoUpload
	}
	return err
}

// PutPart returns once the part is durable. It calls listHeaders after the end of content.
func (s *Store) PutPart(ctx context.Context, bucket, key, uploadID string, number int, content io.Reader, listHeaders func() map[string]string) (*Object, error) {
	d, err := s.locateWrite(ctx, nil, bucket, key)
	if err != nil {
		return nil, err
	}
	received, err := s.receiveBody(ctx, content)
	if err != nil {
		return nil, err
	}
	defer received.release()
	if err := s.checkUpload(ctx, d, key, uploadID); err != nil {
		return nil, err
	}
	part := &Object{Size: received.size, ETag: received.eTag, ModifiedAt: s.getTime(), Headers: listHeaders(), UploadID: uploadID, PartNumber: number}
	return part, s.appendToLog(ctx, d, received, operation{Kind: putPart, Object: part})
}

// ListParts sorts by number.
func (s *Store) ListParts(ctx context.Context, bucket, key, uploadID string) ([]*Object, error) {
	d, err := s.getDirectory(ctx, bucket, key)
	if err != nil {
		return nil, err
	}
	parts, err := readView(ctx, s, d, func(v *view) map[int]*Object {
		if v.findUpload(key, uploadID) == nil {
			return nil
		}
		return maps.Clone(v.Parts[uploadID])
	})
	if err == nil && parts == nil {
		return nil, ErrNoUpload
	}
	return slices.SortedFunc(maps.Values(parts), func(x, y *Object) int { return cmp.Compare(x.PartNumber, y.PartNumber) }), err
}

// AbortUpload frees the parts.
func (s *Store) AbortUpload(ctx context.Context, bucket, key, uploadID string) error {
	if err := s.CheckWritable(ctx); err != nil {
		return err
	}
	d, err := s.getDirectory(ctx, bucket, key)
	if err != nil {
		return err
	} else if err := s.checkUpload(ctx, d, key, uploadID); err != nil {
		return err
	}
	defer s.scheduleCompaction(d)
	operations := []operation{{Kind: abortUpload, Object: &Object{UploadID: uploadID}}}
	if s.mayReplayPacks() {
		operations = append(operations, newAbortRecord(uploadID))
	}
	return s.appendRemoval(ctx, d, operations...)
}

// completion is the object that the parts of an upload form.
type completion struct {
	object     *Object
	isComplete bool
	err        error
}

func (v *view) planCompletion(key, uploadID string, parts []Part) completion {
	upload := v.findUpload(key, uploadID)
	if completed := v.findCompleted(key, uploadID); completed != nil {
		return completion{object: completed, isComplete: true}
	} else if upload == nil {
		return completion{err: ErrNoUpload}
	}
	extents, hasParts := v.joinParts(uploadID, parts)
	if !hasParts {
		return completion{err: ErrInvalidPart}
	}
	object, hash := &Object{Key: key, Headers: upload.Headers, UploadID: uploadID, Extents: extents}, md5.New()
	for index, listed := range parts {
		size := v.Parts[uploadID][listed.Number].Size
		if index > 0 && listed.Number <= parts[index-1].Number {
			return completion{err: ErrPartOrder}
		} else if size < minPartBytes && index < len(parts)-1 {
			return completion{err: ErrPartTooSmall}
		}
		sum, _ := hex.DecodeString(strings.Trim(listed.ETag, `"`)) // It equals a stored one.
		hash.Write(sum)
		object.Size += size
	}
	object.ETag = fmt.Sprintf(`"%x-%d"`, hash.Sum(nil), len(parts))
	return completion{object: object}
}

// CompleteUpload is PutObject for the parts of an upload. It is idempotent until the object is overwritten.
func (s *Store) CompleteUpload(ctx context.Context, bucket, key, uploadID string, parts []Part) (object *Object, err error) {
	if err := s.CheckWritable(ctx); err != nil {
		return nil, err
	}
	d, err := s.getDirectory(ctx, bucket, key)
	if err != nil {
		return nil, err
	}
	plan := func() (completion, error) {
		planned, err := readView(ctx, s, d, func(v *view) completion { return v.planCompletion(key, uploadID, parts) })
		object = planned.object
		return planned, cmp.Or(err, planned.err)
	}
	complete := func() error {
		if planned, err := plan(); err != nil || planned.isComplete {
			return err
		}
		if object.ModifiedAt = s.getTime(); d.isSingleFile() {
			return s.spoolFile(object.Size, func(file io.WriterAt) error {
				return s.gatherExtents(ctx, d, file, placeExtents(nil, object.Extents, 0))
			}, func(source io.ReaderAt) error { return s.commitFile(ctx, d, object, source, nil) })
		}
		object.Extents = nil
		if err := s.appendToLog(ctx, d, nil, operation{Kind: completeUpload, Object: object, Parts: parts}); err != nil {
			return err
		}
		// The operation has no effect if an abort or another part has preceded it.
		refusal, err := readView(ctx, s, d, func(v *view) error {
			if _, wasCompleted := v.CompletedUploads[uploadID]; wasCompleted {
				return nil
			}
			return v.planCompletion(key, uploadID, parts).err
		})
		return cmp.Or(err, refusal)
	}
	if d.isSingleFile() {
		err = s.runCommit(ctx, d, complete)
	} else {
		err = complete()
	}
	return object, err
}
