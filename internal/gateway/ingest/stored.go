package ingest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/spool"
)

// StoredVersion is a version of another site, whose objects are stored without being parsed or remuxed.
type StoredVersion struct {
	Record   video.Record
	Manifest *manifest.Manifest
	// Objects yields them in order. It is read only as fast as the storage nodes write.
	Objects io.Reader
	// Spool keeps the objects for a second pass. If it is nil, they are kept in memory.
	Spool *spool.File

	retained      []byte
	receivedBytes int64
}

// CountBytes returns the size of all objects, and that of the largest.
func (v *StoredVersion) CountBytes() (totalBytes, maxBytes int64) {
	for _, object := range v.Manifest.Objects {
		totalBytes, maxBytes = totalBytes+int64(object.Size), max(maxBytes, int64(object.Size))
	}
	return totalBytes, maxBytes
}

// Emit implements objectSource. It verifies each object in each pass.
func (v *StoredVersion) Emit(ctx context.Context, consume func(object []byte) error) (*manifest.Manifest, error) {
	_, maxBytes := v.CountBytes()
	buffer, offset := make([]byte, maxBytes), int64(0)
	for index, expected := range v.Manifest.Objects {
		object := buffer[:expected.Size]
		if err := cmp.Or(ctx.Err(), v.readObject(object, offset)); err != nil {
			return nil, fmt.Errorf("%w: read object %d: %w", ErrUnavailable, index, err)
		} else if xxh3.Hash(object) != expected.Checksum {
			return nil, fmt.Errorf("%w: object %d does not have the checksum of its manifest", media.ErrInvalid, index)
		} else if err := consume(object); err != nil {
			return nil, err
		}
		offset += int64(expected.Size)
	}
	return v.Manifest, nil
}

func (v *StoredVersion) readObject(object []byte, offset int64) (err error) {
	switch {
	case offset < v.receivedBytes && v.Spool == nil:
		copy(object, v.retained[offset:])
	case offset < v.receivedBytes:
		_, err = v.Spool.ReadAt(object, offset)
	default:
		if _, err = io.ReadFull(v.Objects, object); err == nil && v.Spool == nil {
			v.retained = append(v.retained, object...)
		} else if err == nil {
			_, err = v.Spool.WriteAt(object, offset)
		}
		v.receivedBytes += int64(len(object))
	}
	return err
}

// StoreSibling writes the files of a new sibling of version, and calls commit, while its upload is pending. It aborts that unless commit has committed it.
func (u *Uploader) StoreSibling(ctx context.Context, version *StoredVersion, commit func(context.Context, *video.Record) error) error {
	totalBytes, maxBytes := version.CountBytes()
	reserved, noSource := &reservation{Memory: u.Memory, sourceBytes: totalBytes, objectBytes: maxBytes}, bytes.NewReader(nil)
	if err := reserved.acquire(ctx, noSource); err != nil {
		return err
	}
	defer reserved.release()
	source := &version.Record
	upload := &upload{
		Uploader: u, asset: version, backlogs: map[video.NodeID]time.Duration{}, failureCounts: map[video.NodeID]int{},
		record: video.Record{
			ID: source.ID, Version: source.Version.NewSibling(), Origin: source.GetPublicVersion(), Size: source.Size, SHA256: source.SHA256, Generation: 1,
			Duration: source.Duration, SegmentCount: source.SegmentCount, ObjectCount: len(version.Manifest.Objects),
		},
	}
	writeContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go upload.renewIntent(writeContext, upload.record.Reference(), cancel)
	go upload.enforceWriteTimeout(writeContext, noSource, cancel)
	err := upload.writeCopies(writeContext)
	if err = cmp.Or(context.Cause(writeContext), err); err == nil {
		record := upload.record
		record.FragmentBytes, record.ManifestChecksum = int64(len(upload.encodedManifest)), erasure.ChecksumManifest(record.Version, upload.encodedManifest)
		for _, object := range version.Manifest.Objects {
			record.FragmentBytes += int64(erasure.BlockSize(int(object.Size)))
		}
		err = commit(ctx, &record)
	}
	if err != nil && upload.hasIntent.Load() {
		go upload.abort(context.WithoutCancel(ctx))
	}
	return err
}
