package staging

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

const (
	maxConflictCount = 8
	tarBlockBytes    = 512
)

// repeatAfterConflict repeats attempt if another write has replaced the video, or removed bytes that attempt has looked up.
func repeatAfterConflict(attempt func() error) (err error) {
	for range maxConflictCount {
		if err = attempt(); err == nil || !errors.Is(err, catalog.ErrVersionNotFound) && service.ToProblem(err).Status != http.StatusPreconditionFailed {
			return err
		}
	}
	return api.NewProblem(http.StatusServiceUnavailable, "each of %d attempts conflicted with another write: %s", maxConflictCount, err)
}

// runCommit waits for this gateway's other commit of d, which is usually an earlier attempt of the same client.
func (s *Store) runCommit(ctx context.Context, d directory, commit func() error) error {
	id, isDone := d.getLogID(), make(chan struct{})
	s.mutex.Lock()
	previous := s.commits[id]
	s.commits[id] = isDone
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if close(isDone); s.commits[id] == isDone {
			delete(s.commits, id)
		}
	}()
	if previous != nil {
		<-previous
	}
	release, err := s.Videos.AcquireUploadSlot()
	if err != nil {
		return err
	}
	defer release()
	if err := repeatAfterConflict(commit); err != nil {
		s.scheduleCompaction(d)
		return err
	}
	s.compactOrLog(ctx, d)
	return nil
}

// Commit makes the objects under a prefix the current version of its video, or changes nothing. It is idempotent.
func (s *Store) Commit(ctx context.Context, bucket string, request api.CommitRequest) (record *api.Video, err error) {
	d, err := s.getRootDirectory(ctx, bucket, request.Prefix)
	if err != nil {
		return nil, err
	} else if d.root == "" || d.isSingleFile() {
		return nil, api.NewProblem(http.StatusBadRequest, "prefix is %.200q, expected that of one video, such as vod/pilot/ for the rule vod/{id}/", request.Prefix)
	} else if err := video.CheckNewPatterns(request.Public, nil); err != nil {
		return nil, api.NewProblem(http.StatusBadRequest, "%s", err)
	} else if err := s.arrivals.waitForPrefix(ctx, bucket, d.root); err != nil {
		return nil, err
	}
	err = s.runCommit(ctx, d, func() (err error) {
		record, err = s.commitPrefix(ctx, d, request)
		return err
	})
	return record, err
}

func (s *Store) commitPrefix(ctx context.Context, d directory, request api.CommitRequest) (record *api.Video, err error) {
	upload := ingest.Request{ID: d.videoID, EntryPath: request.Entry, PublicPatterns: request.Public, KeepsPublicPatterns: len(request.Public) == 0}
	var unchanged *video.Placement
	next, err := readView(ctx, s, d, func(v *view) *snapshot {
		if upload.Precondition, unchanged = v.getPrecondition(), nil; v.isCommitted() && len(v.listChanges()) == 0 {
			unchanged = v.video
		}
		return &snapshot{Position: v.Position, Objects: v.listObjects()}
	})
	if err != nil {
		return nil, err
	} else if unchanged != nil && request.Entry == "" && len(request.Public) == 0 {
		return s.Videos.DescribeVideo(unchanged), nil
	} else if len(next.Objects) == 0 {
		return nil, api.NewProblem(http.StatusNotFound, "bucket %q has no object under %q", d.bucket, d.root)
	}
	archive, err := layOutArchive(d.root, next.Objects)
	if err != nil {
		return nil, err
	}
	err = s.spoolFile(archive.size, func(file *os.File) error {
		for offset, header := range archive.headers {
			if _, err := file.WriteAt(header, offset); err != nil {
				return err
			}
		}
		return s.gatherExtents(ctx, d, file, archive.extents)
	}, func(source io.ReaderAt) (err error) {
		record, err = s.ingestSnapshot(ctx, d, upload, next, archive.offsets, source, archive.size)
		return err
	})
	return record, err
}

// commitFile makes source the current version of the video.
func (s *Store) commitFile(ctx context.Context, d directory, object *Object, source io.ReaderAt) error {
	precondition, err := readView(ctx, s, d, (*view).getPrecondition)
	if err == nil {
		next := &snapshot{Objects: []*Object{object}, EntryKeys: []string{object.Key}}
		_, err = s.ingestSnapshot(ctx, d, ingest.Request{ID: d.videoID, Precondition: precondition}, next, []int64{0}, source, object.Size)
	}
	return err
}

// ingestSnapshot uploads source, in which the objects of next are at offsets. The commit of the video also switches the directory to next.
func (s *Store) ingestSnapshot(ctx context.Context, d directory, upload ingest.Request, next *snapshot, offsets []int64, source io.ReaderAt, size int64) (*api.Video, error) {
	upload.BeforeCommit = func(ctx context.Context, version video.Version, stored *manifest.Manifest) (err error) {
		prepared := &snapshot{Version: version, Position: next.Position, EntryKeys: next.EntryKeys, PreparedAt: s.getTime()}
		for index, object := range next.Objects {
			moved := *object
			moved.Position, moved.Extents = 0, []extent{{Version: version, IsOfVideo: true, Offset: offsets[index], Length: object.Size}}[:min(object.Size, 1)]
			prepared.Objects = append(prepared.Objects, &moved)
		}
		if !d.isSingleFile() {
			if prepared.EntryKeys, err = findEntryKeys(d.root, prepared, stored, source); err != nil {
				return err
			}
		}
		if err := s.appendToLog(d, nil, operation{Kind: prepareCommit, Snapshot: prepared}); err != nil || d.isSingleFile() {
			return err
		}
		// A later deletion finds the snapshot, and aborts this upload.
		isWithdrawn, err := readView(ctx, s, d, func(v *view) bool { return v.isWithdrawn(prepared) })
		if err == nil && isWithdrawn {
			return fmt.Errorf("%w: the objects were deleted during their commit", video.ErrPreconditionFailed)
		}
		return err
	}
	return s.Videos.Ingest(ctx, upload, source, size)
}

// findEntryKeys returns the served MPD and multivariant playlist, or else the only media playlist.
func findEntryKeys(root string, prepared *snapshot, stored *manifest.Manifest, source io.ReaderAt) (entryKeys []string, err error) {
	var playlistKeys []string
	for _, path := range stored.ListPackagedPlaylists() {
		object := (&view{committed: prepared}).findCommitted(root + path)
		if object == nil || object.Size == 0 {
			continue
		}
		content, err := io.ReadAll(io.NewSectionReader(source, object.Extents[0].Offset, object.Size))
		if err != nil {
			return nil, err
		}
		if playlistKeys = append(playlistKeys, object.Key); path == stored.Package.MPDPath || bytes.Contains(content, []byte("#EXT-X-STREAM-INF")) {
			entryKeys = append(entryKeys, object.Key)
		}
	}
	if len(entryKeys) == 0 {
		return playlistKeys, nil
	}
	return entryKeys, nil
}

// archiveLayout describes a tar archive of objects.
type archiveLayout struct {
	headers map[int64][]byte // by offset
	offsets []int64          // of each object's bytes
	extents []placedExtent
	size    int64
}

func layOutArchive(root string, objects []*Object) (*archiveLayout, error) {
	layout := &archiveLayout{headers: map[int64][]byte{}, offsets: make([]int64, len(objects))}
	for index, object := range objects {
		name := strings.TrimPrefix(object.Key, root)
		if isDirectory := strings.HasSuffix(object.Key, "/"); isDirectory && object.Size == 0 {
			continue
		} else if slices.ContainsFunc(strings.Split(name, "/"), func(segment string) bool { return segment == "" || segment == "." || segment == ".." }) {
			return nil, api.NewProblem(http.StatusUnprocessableEntity, "key %q has an empty segment or a dot segment, so it is no file name", object.Key)
		}
		var header bytes.Buffer
		if err := tar.NewWriter(&header).WriteHeader(&tar.Header{Name: name, Size: object.Size, Mode: 0o644, ModTime: object.ModifiedAt}); err != nil {
			return nil, api.NewProblem(http.StatusUnprocessableEntity, "key %q is no file name: %s", object.Key, err)
		}
		layout.headers[layout.size], layout.offsets[index] = header.Bytes(), layout.size+int64(header.Len())
		layout.extents = placeExtents(layout.extents, object.Extents, layout.offsets[index])
		layout.size = layout.offsets[index] + (object.Size+tarBlockBytes-1)/tarBlockBytes*tarBlockBytes
	}
	layout.size += 2 * tarBlockBytes
	return layout, nil
}
