package staging

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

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
// A single file waits through an outage like a pack, ahead of its later writes.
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
	attempt := func() error {
		release, err := s.Videos.AcquireUploadSlot()
		if err != nil {
			return err
		}
		defer release()
		return repeatAfterConflict(commit)
	}
	if err := retryIf(ctx, d.isSingleFile(), attempt); err != nil {
		s.scheduleCompaction(d)
		return err
	}
	s.compactOrLog(ctx, d)
	return nil
}

// Commit makes the objects under a prefix the current version of its video, or changes nothing. It stores no version
// that would equal the current one, and then reports isUnchanged. Only a new version stores the receipt of the catalog.Attempt in ctx.
func (s *Store) Commit(ctx context.Context, bucket string, request api.CommitRequest) (record *api.Video, isUnchanged bool, err error) {
	return s.commit(ctx, bucket, request, false)
}

// commit with outlastsOutage repeats the upload of the same objects.
func (s *Store) commit(ctx context.Context, bucket string, request api.CommitRequest, outlastsOutage bool) (record *api.Video, isUnchanged bool, err error) {
	if err := s.CheckWritable(ctx); err != nil {
		return nil, false, err
	}
	checkPause := s.startPauseCheck(ctx)
	d, err := s.getRootDirectory(ctx, bucket, request.Prefix)
	if err != nil {
		return nil, false, err
	} else if d.root == "" || d.isSingleFile() {
		return nil, false, api.NewProblem(http.StatusBadRequest, "prefix is %.200q, expected that of one video, such as vod/pilot/ for the rule vod/{id}/", request.Prefix)
	} else if err := video.CheckNewPatterns(request.Public, nil); err != nil {
		return nil, false, api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	baseline, err := readView(ctx, s, d, (*view).newCommitBaseline)
	if err != nil {
		return nil, false, err
	} else if err := s.waitForWrites(ctx, d); err != nil {
		return nil, false, err
	}
	err = s.runCommit(ctx, d, func() error {
		plan, err := readView(ctx, s, d, func(v *view) *commitPlan { return v.planPrefixCommit(d, request, baseline, s.getTime()) })
		if err != nil {
			return err
		} else if plan.refusal != nil {
			return plan.refusal
		} else if err := checkPause(plan.lastChangedAt); err != nil {
			return err
		} else if isUnchanged, err = s.isCurrentVersion(ctx, plan); err != nil {
			return err
		} else if isUnchanged {
			record = s.Videos.DescribeVideo(plan.unchanged)
			return nil
		}
		return retryIf(ctx, outlastsOutage, func() (err error) {
			record, err = s.commitPrefix(ctx, d, plan)
			return err
		})
	})
	return record, isUnchanged, err
}

// startPauseCheck returns the check that a commit includes no change that may have followed it. Its client may have left a paused gateway long ago.
func (s *Store) startPauseCheck(ctx context.Context) func(lastChangedAt time.Time) error {
	startedAt, inputDelay := s.Pauses.Now(), s.Pauses.GetRequestDelay(ctx)
	arrivedAt := s.Videos.Catalog.Now().Add(-inputDelay).Truncate(time.Second)
	return func(lastChangedAt time.Time) error {
		if wasPaused := inputDelay > 0 || s.Pauses.Now().GetPausedTimeSince(startedAt) > 0; !wasPaused || lastChangedAt.Before(arrivedAt) {
			return nil
		}
		return api.NewProblem(http.StatusServiceUnavailable, "the gateway was paused, and cannot tell whether the commit is older than the last change of its objects: repeat the request")
	}
}

// isCurrentVersion reports whether the current version has the objects and the options of plan.
func (s *Store) isCurrentVersion(ctx context.Context, plan *commitPlan) (bool, error) {
	if plan.unchanged == nil || plan.upload.KeepsPublicPatterns {
		return plan.unchanged != nil, nil
	}
	patterns, err := s.Videos.Catalog.GetPublicPatterns(ctx, plan.unchanged.Reference())
	return slices.Equal(patterns, plan.upload.PublicPatterns), err
}

func (s *Store) commitPrefix(ctx context.Context, d directory, plan *commitPlan) (record *api.Video, err error) {
	if err := s.checkOwner(ctx, d, plan.foreignVideo); err != nil {
		return nil, err
	}
	archive, err := layOutArchive(d.root, plan.next.Objects)
	if err != nil {
		return nil, err
	}
	err = s.spoolFile(archive.size, func(file io.WriterAt) error {
		for offset, header := range archive.headers {
			if _, err := file.WriteAt(header, offset); err != nil {
				return err
			}
		}
		return s.gatherExtents(ctx, d, file, archive.extents)
	}, func(source io.ReaderAt) (err error) {
		record, err = s.ingestSnapshot(ctx, d, plan, archive.offsets, source, archive.size)
		return err
	})
	return record, err
}

// commitFile makes source the current version of the video. checkView, unless nil, may refuse that.
func (s *Store) commitFile(ctx context.Context, d directory, object *Object, source io.ReaderAt, checkView viewCheck) error {
	plan, err := readView(ctx, s, d, func(v *view) *commitPlan { return v.planFileCommit(d, object, checkView) })
	if err != nil {
		return err
	} else if plan.refusal != nil {
		return plan.refusal
	} else if err := s.checkOwner(ctx, d, plan.foreignVideo); err != nil {
		return err
	}
	plan.upload.ResolveTimeout = retryTimeout
	_, err = s.ingestSnapshot(ctx, d, plan, []int64{0}, source, object.Size)
	return err
}

// ingestSnapshot uploads source, in which the objects of plan are at offsets. The commit of the video also switches the directory to them.
func (s *Store) ingestSnapshot(ctx context.Context, d directory, plan *commitPlan, offsets []int64, source io.ReaderAt, size int64) (*api.Video, error) {
	var prepared *snapshot
	var prepareErr error
	checkWithdrawal := func(ctx context.Context) error {
		refusal, err := readView(ctx, s, d, func(v *view) error { return plan.checkWithdrawal(v, prepared) })
		return cmp.Or(err, refusal)
	}
	upload := plan.upload
	upload.BeforeCommit = func(ctx context.Context, version video.Version, stored *manifest.Manifest) error {
		if prepared, prepareErr = s.logSnapshot(d, plan, version, offsets, stored, source); prepareErr == nil {
			prepareErr = checkWithdrawal(ctx) // A later deletion finds the snapshot, and aborts this upload.
		}
		return prepareErr
	}
	record, err := s.Videos.Ingest(ctx, upload, source, size)
	if err == nil || prepared == nil || prepareErr != nil {
		return record, cmp.Or(prepareErr, err)
	}
	// The commit may have failed because a deletion has aborted it.
	if service.ToProblem(err).Status != http.StatusServiceUnavailable {
		return nil, err
	} else if s.Videos.Catalog.AbortUpload(ctx, video.Reference{ID: d.videoID, Version: prepared.Version}) != nil {
		return nil, errors.Join(err, ingest.ErrUnconfirmed)
	}
	return nil, cmp.Or(checkWithdrawal(ctx), err)
}

// logSnapshot returns the snapshot of plan with the extents of version.
func (s *Store) logSnapshot(d directory, plan *commitPlan, version video.Version, offsets []int64, stored *manifest.Manifest, source io.ReaderAt) (_ *snapshot, err error) {
	prepared := *plan.next
	prepared.Version, prepared.PreparedAt, prepared.Objects = version, s.getTime(), nil
	for index, object := range plan.next.Objects {
		moved := *object
		moved.Position, moved.OverwrittenAt, moved.Extents = 0, 0, []extent{{Version: version, IsOfVideo: true, Offset: offsets[index], Length: object.Size}}[:min(object.Size, 1)]
		moved.ConnectedAt, moved.IsPipelined, moved.LaterETag = 0, false, ""
		prepared.Objects = append(prepared.Objects, &moved)
	}
	if !d.isSingleFile() {
		if prepared.EntryKeys, err = findEntryKeys(d.root, &prepared, stored, source); err != nil {
			return nil, err
		} else if err := plan.checkRepublication(d, stored, prepared.EntryKeys); err != nil {
			return nil, err
		} else if err := cmp.Or(plan.checkLaterWrites(), plan.checkRenditions(d, stored, prepared.EntryKeys), plan.checkStagedEncodings(d, stored, prepared.EntryKeys)); err != nil {
			return nil, err
		}
	}
	return &prepared, s.appendToLog(s.ctx, d, nil, plan.listOperations(&prepared)...)
}

// findEntryKeys returns the served MPD, and the served multivariant playlist or else the only media playlist.
func findEntryKeys(root string, prepared *snapshot, stored *manifest.Manifest, source io.ReaderAt) ([]string, error) {
	var mpdKeys, multivariantKeys, mediaKeys []string
	for _, path := range stored.ListPackagedPlaylists() {
		object := prepared.findObject(root + path)
		if object == nil || object.Size == 0 {
			continue
		} else if path == stored.Package.MPDPath {
			mpdKeys = append(mpdKeys, object.Key)
			continue
		}
		content, err := io.ReadAll(io.NewSectionReader(source, object.Extents[0].Offset, object.Size))
		if err != nil {
			return nil, err
		} else if bytes.Contains(content, []byte("#EXT-X-STREAM-INF")) {
			multivariantKeys = append(multivariantKeys, object.Key)
		} else {
			mediaKeys = append(mediaKeys, object.Key)
		}
	}
	if len(multivariantKeys) == 0 {
		return append(mpdKeys, mediaKeys...), nil
	}
	return append(mpdKeys, multivariantKeys...), nil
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
		if !object.isFile() {
			continue
		} else if err := object.checkContentCoding(); err != nil {
			return nil, err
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
