package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/format/video"
)

// errTakenOver ends an exporter.
var errTakenOver = errors.New("another cluster has taken over the export")

// claimExport refuses the export of another cluster, whose videos of the same IDs it would replace.
func (e *exporter) claimExport(ctx context.Context) (err error) {
	if e.clusterID, err = e.client.GetClusterID(ctx); err != nil {
		return err
	}
	stored, err := e.archive.readMarker(ctx)
	if err != nil || stored != nil && stored.ClusterID == e.clusterID {
		return err
	} else if stored != nil && !e.TakeOver {
		return fmt.Errorf("%s is the export of cluster %q, not of %q: choose another directory, or pass --take-over if this cluster replaces that one", e.archive.FormatURL(""), stored.ClusterID, e.clusterID)
	}
	return e.claimDirectory(ctx)
}

// claimDirectory refuses a directory with other objects: the export could overwrite them, and its marker hides them from an import.
func (e *exporter) claimDirectory(ctx context.Context) error {
	for file, err := range e.archive.ListFiles(ctx, "", true) {
		if err != nil {
			return err
		} else if file.Name == "" || strings.HasSuffix(file.Name, "/") && file.Size == 0 {
			continue
		} else if e.TakeOver {
			break
		} else if stored, err := e.archive.readMarker(ctx); err != nil || stored != nil && stored.ClusterID == e.clusterID { // Another shard has just started.
			return err
		}
		return fmt.Errorf("%s is no export, but has objects such as %q: choose an empty directory, or pass --take-over", e.archive.FormatURL(""), file.Name)
	}
	files, err := e.archive.listProgressFiles(ctx)
	for _, file := range files {
		err = cmp.Or(err, e.archive.RemoveObject(ctx, file.Name))
	}
	if err != nil {
		return err
	}
	return e.archive.writeJSON(ctx, discovery.ExportMarkerName, marker{formatVersion, e.clusterID})
}

func (e *exporter) checkOwnership(ctx context.Context) error {
	stored, err := e.archive.readMarker(ctx)
	if err == nil && stored != nil && stored.ClusterID != e.clusterID {
		return fmt.Errorf("%w: %s belongs to %q, not to %q", errTakenOver, e.archive.FormatURL(""), stored.ClusterID, e.clusterID)
	}
	return err
}

// changeVideo calls write while the export belongs to this cluster. A pause or a retry can delay that beyond a
// take-over, and not every server has conditional writes. It then leaves a conflict, which the new owner repairs.
func (e *exporter) changeVideo(ctx context.Context, id string, write func() error) error {
	if err := e.checkOwnership(ctx); err != nil {
		return err
	}
	writeErr := write()
	err := e.checkOwnership(ctx)
	if errors.Is(err, errTakenOver) {
		err = errors.Join(err, e.archive.PutBytes(ctx, conflictsDirectory+id, nil, ""))
	}
	return cmp.Or(err, writeErr)
}

func (e *exporter) writeRecord(ctx context.Context, next *record) error {
	return e.writeAsOwner(ctx, formatRecordName(next.ID), *next)
}

func (e *exporter) writeDeletion(ctx context.Context, next *record) error {
	return e.writeAsOwner(ctx, formatDeletionName(next.ID), *next)
}

func (e *exporter) writeAsOwner(ctx context.Context, name string, next record) error {
	next.ClusterID = e.clusterID
	return e.changeVideo(ctx, next.ID, func() error { return e.archive.writeJSON(ctx, name, &next) })
}

// isForeign reports whether a former owner has written r, which may be nil. The first comparison after a take-over leaves
// no such record. So one in a complete export is a delayed write, even if its exporter has left no conflict.
func (r *record) isForeign(ownerID string) bool {
	return r != nil && r.ClusterID != "" && r.ClusterID != ownerID
}

// adoptRecord keeps a foreign record or deletion of a video that the cluster lacks.
func (e *exporter) adoptRecord(ctx context.Context, id string, read func(context.Context, string) (*record, error), write func(context.Context, *record) error) error {
	stored, err := read(ctx, id)
	if errors.Is(err, errInvalidObject) {
		return nil // A verification reports it.
	} else if !stored.isForeign(e.clusterID) {
		return err
	}
	return write(ctx, stored)
}

// adoptDeletions first applies the state of the cluster to each foreign deletion of the shard.
func (e *exporter) adoptDeletions(ctx context.Context) error {
	return e.report.processVideos(ctx, e.archive.listIDs(ctx, deletionsDirectory), e.Parallel, func(ctx context.Context, id string) (outcome, error) {
		if !e.isInShard(id) {
			return "", nil
		} else if stored, err := e.archive.readDeletion(ctx, id); errors.Is(err, errInvalidObject) {
			return "", nil
		} else if !stored.isForeign(e.clusterID) {
			return "", err
		}
		result, err := e.exportVideo(ctx, id)
		if err != nil {
			return result, err
		}
		return result, e.adoptRecord(ctx, id, e.archive.readDeletion, e.writeDeletion)
	}, e.recordResult)
}

// foreignRecords counts the records of former owners that a command reads. It is safe for concurrent use.
type foreignRecords struct {
	ownerID string
	count   atomic.Int64
	lastID  atomic.Value
}

func (a archive) newForeignRecords(ctx context.Context) (*foreignRecords, error) {
	stored, err := a.readMarker(ctx)
	return &foreignRecords{ownerID: cmp.Or(stored, &marker{}).ClusterID}, err
}

// addRecord takes any record, or nil.
func (f *foreignRecords) addRecord(stored *record) {
	if stored.isForeign(f.ownerID) {
		f.lastID.Store(stored.ID)
		f.count.Add(1)
	}
}

func (f *foreignRecords) checkAbsent() error {
	if f.count.Load() == 0 {
		return nil
	}
	return fmt.Errorf("%s: a former owner of the export has written it, so it may be outdated (such videos: %d); vodstore mirror --compare copies them again", f.lastID.Load(), f.count.Load())
}

// listConflicts returns the IDs that a former owner may have changed after the take-over.
func (a archive) listConflicts(ctx context.Context) (ids []string, _ error) {
	for file, err := range a.ListFiles(ctx, conflictsDirectory, true) {
		if err != nil {
			return nil, err
		} else if id := strings.TrimPrefix(file.Name, conflictsDirectory); video.ValidateID(id) == nil {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// repairConflicts copies each such video of the shard again.
func (e *exporter) repairConflicts(ctx context.Context) error {
	ids, err := e.archive.listConflicts(ctx)
	if err != nil {
		return err
	}
	return e.processIDs(ctx, ids, func(ctx context.Context, id string) (outcome, error) {
		result, err := e.retryExport(ctx, id, true)
		if err == nil {
			err = e.archive.RemoveObject(ctx, conflictsDirectory+id)
		}
		return result, err
	})
}
