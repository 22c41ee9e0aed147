package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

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
	return e.changeVideo(ctx, next.ID, func() error { return e.archive.writeJSON(ctx, formatRecordName(next.ID), next) })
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
