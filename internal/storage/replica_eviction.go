package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

const (
	evictionInterval = time.Second
	// retirementTimeout lets a write that waits for space fail before its sender gives up on the node.
	retirementTimeout = 3 * time.Second
	homeCheckTimeout  = retirementTimeout / 3
)

// retireReplicas implements fragmentstore.Config.RetireReplicas. It needs no controller. It keeps a replica
// whose homes cannot restore it, because that may be the only readable instance of its objects.
func (s *server) retireReplicas(ctx context.Context, keys []video.CopyKey, isUrgent bool) (retired []video.CopyKey, err error) {
	client, err := catalog.Open(s.Credentials)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, retirementTimeout)
	defer cancel()
	nodes, err := client.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	addresses := map[video.NodeID]string{}
	for _, node := range nodes {
		addresses[node.ID] = node.Address
	}
	var mutex sync.Mutex
	var group errgroup.Group
	for _, key := range keys {
		group.Go(func() error {
			description, err := fragmentstore.RunOnCopy(ctx, s.store, key, func() (fragmentstore.Description, error) { return s.store.DescribeCopy(key) })
			if err != nil {
				return nil // It has been deleted, or is reported as damaged.
			}
			reference := video.Reference{ID: description.VideoID, Version: key.Version}
			replica := video.Copy{Node: s.store.GetNodeID(), Fragment: key.Fragment, ID: key.ID}
			placement, err := client.GetStoredVersion(ctx, reference)
			if err != nil && !errors.Is(err, kv.ErrNotFound) {
				return err
			} else if err == nil && slices.ContainsFunc(placement.Extras, replica.IsSameFile) {
				if isReadable, err := s.hasReadableHomes(ctx, placement, addresses); !isReadable {
					return err
				}
			}
			err = client.RetireReplica(ctx, reference, replica, isUrgent)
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

// hasReadableHomes reports whether video.DataFragments nodes confirm their homes of placement. They read no disk for that.
// Only a timeout is an error, so that a write does not wait for one with each replica.
func (s *server) hasReadableHomes(ctx context.Context, placement *video.Placement, addresses map[video.NodeID]string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, homeCheckTimeout)
	defer cancel()
	results := make(chan bool, video.TotalFragments)
	for _, home := range placement.Homes {
		go func() {
			request := &control.VerifyRequest{Key: home.Key(placement.Version), PresenceOnly: true, IndexOnly: true}
			result, err := control.VerifyCopy.CallNode(ctx, s.Client, home.Node, addresses[home.Node], request)
			results <- err == nil && !result.Missing && result.Problem == ""
		}()
	}
	readableCount := 0
	for remaining := video.TotalFragments; remaining > 0 && readableCount < video.DataFragments; remaining-- {
		if <-results {
			readableCount++
		}
	}
	if readableCount < video.DataFragments && ctx.Err() != nil {
		return false, fmt.Errorf("%d homes of version %s have answered, expected %d: %w", readableCount, placement.Version, video.DataFragments, ctx.Err())
	}
	return readableCount == video.DataFragments, nil
}
