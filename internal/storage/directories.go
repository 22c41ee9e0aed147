package storage

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// An unmounted disk cannot tell a starting node that it is missing, so the catalog keeps the identities
// and mount points of each node's data directories.

const directoryRecordInterval = 5 * time.Second

// directoryRecord is what the node has stored in one incarnation of the catalog.
type directoryRecord struct {
	incarnation uint64
	byPath      map[string]cluster.DataDirectory
}

// retryOnCatalog repeats operation until it succeeds or ctx ends.
func (s *server) retryOnCatalog(ctx context.Context, operation func(*catalog.Catalog) error) error {
	client, err := catalog.Open(s.Credentials)
	if err != nil {
		return err
	}
	defer client.Close()
	for err = operation(client); err != nil && wait.Sleep(ctx, time.Second); err = operation(client) {
		s.Logger.Warn("waiting for the catalog", "error", err)
	}
	return err
}

// loadDirectories lets a new node wait while the catalog is closed. Its registration would prevent a restore,
// and its ID may be that of another node.
func (s *server) loadDirectories(ctx context.Context, hasNodeID func() bool) (byPath map[string]cluster.DataDirectory, err error) {
	err = s.retryOnCatalog(ctx, func(client *catalog.Catalog) (err error) {
		if !hasNodeID() {
			if err := client.CheckNotReplaced(ctx); err != nil {
				return err
			}
		}
		if byPath, err = client.GetDataDirectories(ctx, s.Name); len(byPath) > 0 || err != nil {
			return err
		}
		fence, err := client.GetFence(ctx)
		if err == nil {
			byPath = s.readMountFile(fence.Incarnation)
		}
		return err
	})
	return byPath, err
}

// recordDirectories stores the directories if they have changed, or the catalog has been restored.
// A retired node stores none, because its name may be that of its replacement.
func (s *server) recordDirectories(ctx context.Context) error {
	s.mutex.Lock()
	incarnation, isRetired := s.fence.Incarnation, s.registration.IsRetired
	s.mutex.Unlock()
	if isRetired || incarnation == s.recordedDirectories.incarnation && maps.Equal(s.store.ListDirectories(), s.recordedDirectories.byPath) {
		return nil
	}
	return s.retryOnCatalog(ctx, func(client *catalog.Catalog) error {
		byPath := s.store.ListDirectories()
		err := client.SetDataDirectories(ctx, s.Name, s.store.GetNodeID(), byPath)
		if err == nil {
			s.recordedDirectories = directoryRecord{incarnation, byPath}
			if err := s.writeMountFile(s.recordedDirectories); err != nil {
				s.Logger.Warn("an unmounted disk may pass for a new one after a loss of the catalog: set STATE_DIRECTORY to a writable directory", "error", err)
			}
		} else if errors.Is(err, kv.ErrNotFound) {
			return nil // A later call succeeds if the node registers again.
		}
		return err
	})
}
