package storage

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

const (
	evictionInterval = time.Second
	// retirementTimeout lets a write that waits for space fail before its sender gives up on the node.
	retirementTimeout = 3 * time.Second
)

// retireReplicas implements fragmentstore.Config.RetireReplicas. It needs no controller.
func (s *server) retireReplicas(ctx context.Context, keys []video.CopyKey, isUrgent bool) (retired []video.CopyKey, err error) {
	client, err := catalog.Open(s.Credentials)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, retirementTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group errgroup.Group
	for _, key := range keys {
		group.Go(func() error {
			description, err := fragmentstore.RunOnCopy(ctx, s.store, key, func() (fragmentstore.Description, error) { return s.store.DescribeCopy(key) })
			if err != nil {
				return nil // It has been deleted, or is reported as damaged.
			}
			reference := video.Reference{ID: description.VideoID, Version: key.Version}
			err = client.RetireReplica(ctx, reference, video.Copy{Node: s.store.GetNodeID(), Fragment: key.Fragment, ID: key.ID}, isUrgent)
			if errors.Is(err, catalog.ErrEditConflict) {
				return nil
			} else if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				retired = append(retired, key)
			}
			return err
		})
	}
	err = group.Wait()
	return retired, err
}
