package staging

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// A lost pack cannot return to its position, because readers and checkpoints have passed it. A replay writes its effects anew.

// maxReplayedCount bounds the operations, and so the spool files, of one pack.
const maxReplayedCount = 128

// lostLog is the part of a log that the catalog has lost.
type lostLog struct {
	records map[video.Version]*video.Record
	packs   []*pack // in order
	// start is that of the log, and first the position from which the catalog lacks it.
	start, first position
	// storedVersions are those of the directory's video.
	storedVersions []video.Version
}

// ReplayPacks implements control.ReplayPacks. It is idempotent, because its own writes follow the lost ones.
func (s *Store) ReplayPacks(ctx context.Context, request *control.LostPacks) (*control.Empty, error) {
	d, err := s.findLogDirectory(ctx, request.ID)
	if err := cmp.Or(err, s.CheckReady(ctx), s.CheckWritable(ctx)); err != nil {
		return nil, err
	}
	lost, err := s.readLostLog(ctx, d, request)
	if err != nil {
		return nil, err
	}
	for { // A failed precondition means that a client's pack has succeeded.
		next := packRequest{queueKey: queueKey{directory: d}, precondition: video.Precondition{IfNoneMatch: "*"}}
		if head, err := s.Videos.Catalog.GetVideo(ctx, request.ID); err == nil {
			next.precondition = video.Precondition{IfMatch: head.Version.FormatEntityTag()}
		} else if !errors.Is(err, kv.ErrNotFound) {
			return nil, err
		}
		operations, err := readView(ctx, s, d, lost.listOperations)
		if err != nil {
			return nil, err
		} else if len(operations) == 0 {
			return &control.Empty{}, cmp.Or(s.repeatDeletions(ctx, d, lost), s.compact(ctx, d))
		} else if err := s.replayBatch(ctx, next, lost, operations); err != nil && !errors.Is(err, video.ErrPreconditionFailed) {
			return nil, err
		}
	}
}

func (s *Store) findLogDirectory(ctx context.Context, id string) (directory, error) {
	if id == GetBucketLogID() {
		return bucketDirectory, nil
	}
	bucket, root := parseLogID(id)
	return s.getRootDirectory(ctx, bucket, root)
}

// readLostLog omits the packs before the last erasure.
func (s *Store) readLostLog(ctx context.Context, d directory, request *control.LostPacks) (lost *lostLog, err error) {
	lost = &lostLog{records: map[video.Version]*video.Record{}, start: position(request.ErasureOrder), first: position(request.ErasureOrder)}
	var records []video.Record
	for index := range request.Records {
		record, err := catalog.DecodeMarkerRecord(&request.Records[index])
		if err != nil {
			return nil, err
		}
		records, lost.records[record.Version], lost.start = append(records, *record), record, max(lost.start, getStart(record))
	}
	records = slices.DeleteFunc(records, func(record video.Record) bool { return getStart(&record) != lost.start })
	slices.SortFunc(records, func(x, y video.Record) int { return cmp.Compare(getPosition(&x), getPosition(&y)) })
	packs, err := s.readPacks(ctx, records, nil)
	if err != nil {
		return nil, err
	}
	lost.setPacks(packs)
	if d.videoID != "" {
		lost.storedVersions, err = s.Videos.Catalog.ListStoredVersions(ctx, d.videoID)
	}
	return lost, err
}

// setPacks takes the lost packs in order. A checkpoint among them stands for the earlier ones that its compaction has purged.
func (l *lostLog) setPacks(packs []*pack) {
	if l.packs = packs; len(packs) > 0 {
		l.first = packs[0].position
	}
	var checkpointPosition position
	for _, next := range packs {
		for _, checkpoint := range next.listCheckpoints() {
			if checkpoint.Start == l.start {
				checkpointPosition = max(checkpointPosition, checkpoint.Position)
			}
		}
	}
	if checkpointPosition > 0 {
		l.first = min(l.first, checkpointPosition)
	}
}

// canReplay reports whether the bytes of object are in a lost pack or an upload of v, or there are none. Its own pack may have been purged.
func (l *lostLog) canReplay(v *view, object *Object) bool {
	return l.hasBytes(object) || v.Uploads[object.UploadID] != nil
}

// hasBytes reports whether object is empty, or has bytes in a lost pack.
func (l *lostLog) hasBytes(object *Object) bool {
	return len(object.Extents) == 0 || slices.ContainsFunc(object.Extents, func(source extent) bool { return l.records[source.Version] != nil })
}

// computeState applies the lost packs to what remains of their predecessors in current.
func (l *lostLog) computeState(current *state) *state {
	lost := newState(l.start)
	if current.Start == l.start {
		lost = current.clone()
		lost.Position = l.first - 1
		maps.DeleteFunc(lost.Staged, func(_ string, object *Object) bool { return object.Position >= l.first })
	}
	lost.applyPacks(l.packs)
	return lost
}

// listOperations returns the effects of the lost packs that v lacks, on the keys that have not been written since.
func (l *lostLog) listOperations(v *view) (operations []operation) {
	lost := l.computeState(v.state)
	var committedPosition position // A snapshot keeps the objects up to it.
	for _, candidate := range lost.Snapshots {
		committedPosition = max(committedPosition, candidate.Position)
		if v.findSnapshot(candidate.Version) < 0 && !candidate.isArchived() && slices.Contains(l.storedVersions, candidate.Version) {
			released := *candidate
			released.IsReleased, released.IsReplayed = true, true
			operations = append(operations, operation{Kind: prepareCommit, Snapshot: &released})
		}
	}
	if len(operations) > 0 { // They may change the view.
		return operations
	}
	for key, staged := range v.Staged {
		if lost.Staged[key] == nil && committedPosition < staged.Position && staged.Position < l.first {
			operations = append(operations, operation{Kind: forgetObject, Object: &Object{Key: key}})
		}
	}
	for key, object := range lost.Staged {
		staged, committed := v.Staged[key], v.committed.findObject(key)
		isWritten := staged != nil && staged.Position >= object.Position || v.DiscardedAt > object.Position ||
			!object.IsDeleted && v.isDeletedAfter(key, object.Position) ||
			committed != nil && v.committed.Position >= object.Position && !committed.ModifiedAt.Before(object.ModifiedAt)
		if isWritten || !l.canReplay(v, object) {
			continue
		} else if object.IsDeleted {
			operations = append(operations, operation{Kind: stageDeletion, Object: object})
		} else {
			operations = append(operations, operation{Kind: putObject, Object: object})
		}
	}
	for key, failed := range lost.LostWrites {
		if known := v.LostWrites[key]; (known == nil || known.ArrivedAt < failed.ArrivedAt) && failed.Position > max(v.committed.Position, v.DiscardedAt) {
			operations = append(operations, operation{Kind: recordLostWrite, Object: failed})
		}
	}
	return append(operations, l.listUploadOperations(v, lost)...)
}

// listUploadOperations returns the unfinished multipart uploads of lost, and their parts, that v lacks and no client has superseded.
func (l *lostLog) listUploadOperations(v *view, lost *state) (operations []operation) {
	for id, upload := range lost.Uploads {
		if _, isCompleted := v.CompletedUploads[id]; v.Uploads[id] == nil {
			if !isCompleted && !l.isUploadEnded(v, upload) && upload.Position > v.DiscardedAt {
				operations = append(operations, operation{Kind: beginUpload, Object: upload})
			}
			continue
		}
		for number, part := range lost.Parts[id] {
			if stored := v.Parts[id][number]; (stored == nil || stored.Position < part.Position) && l.hasBytes(part) {
				operations = append(operations, operation{Kind: putPart, Object: part})
			}
		}
	}
	return operations
}

// isUploadEnded reports whether a client has aborted upload, or may have completed it, since the lost packs.
func (l *lostLog) isUploadEnded(v *view, upload *Object) bool {
	if v.isDeletedAfter(newAbortRecord(upload.UploadID).Object.Key, upload.Position) {
		return true
	} else if upload.Position >= l.first {
		return false
	}
	// The catalog may have had its first pack, or a lost compaction has purged that.
	last := l.first
	if len(l.packs) > 0 {
		last = l.packs[len(l.packs)-1].position
	}
	written := v.findObject(upload.Key)
	return written != nil && position(written.ModifiedAt.UnixNano()) > last || v.isDeletedAfter(upload.Key, last)
}

// replayBatch writes one pack with the first of operations.
func (s *Store) replayBatch(ctx context.Context, request packRequest, lost *lostLog, operations []operation) error {
	var batch []*queuedWrite
	for _, next := range operations[:min(len(operations), maxReplayedCount)] {
		write := &queuedWrite{ctx: ctx}
		if object := next.Object; object != nil && object.Size > 0 {
			content, writer := io.Pipe()
			go func() { writer.CloseWithError(s.copyLostObject(ctx, request.directory, writer, lost, object)) }()
			received, err := s.receiveBody(ctx, content)
			if content.Close(); err != nil {
				return err
			}
			defer received.release()
			write.body, next.Object = received, new(*object)
			next.Object.Extents = nil
		}
		write.operations = []operation{next}
		if batch = append(batch, write); sumBodyBytes(batch) >= maxPackBytes {
			break
		}
	}
	return s.writePack(ctx, request, batch)
}

func (s *Store) copyLostObject(ctx context.Context, d directory, writer io.Writer, lost *lostLog, object *Object) error {
	for _, source := range object.Extents {
		record := lost.records[source.Version]
		if record == nil { // The part of a multipart upload is in a stored pack.
			if err := s.copyRange(ctx, d, writer, source); err != nil {
				return err
			}
		} else if version, err := s.Videos.Versions.OpenForDownload(ctx, &video.Placement{Record: *record}); err != nil {
			return err
		} else if err := s.Videos.Downloads.Copy(ctx, writer, version.NewDownloadSource(), source.Offset, source.Length); err != nil {
			return err
		}
	}
	return nil
}
