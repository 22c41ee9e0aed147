package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// The catalog can lose a node's directories. So each of its disks has a copy of them, and for a node
// that starts without any of its disks, so do recordPeerCount other nodes.

const (
	recordPeerCount       = 2 * markers.MaxUnreadNodes
	recordCallTimeout     = 5 * time.Second
	maxConcurrentLookups  = 64
	recordRenewalInterval = time.Hour // A peer's disks may have been replaced.
)

func (s *server) writeDirectoryRecord(ctx context.Context, record *cluster.DirectoryRecord) (*control.Empty, error) {
	return &control.Empty{}, s.store.WriteDirectoryRecord(ctx, *record)
}

func (s *server) readDirectoryRecord(ctx context.Context, nodeName *string) (*cluster.DirectoryRecord, error) {
	byPath, err := s.store.ReadDirectoryRecord(ctx, *nodeName)
	return &cluster.DirectoryRecord{NodeName: *nodeName, ByPath: byPath}, err
}

func (s *server) newDirectoryRecord() cluster.DirectoryRecord {
	return cluster.DirectoryRecord{NodeName: s.Name, ByPath: s.store.ListDirectories()}
}

// listRecordPeers selects names from the roster by rendezvous hashing.
func (s *server) listRecordPeers() []string {
	names := slices.DeleteFunc(s.markers.ListRosterNames(), func(name string) bool { return name == s.Name })
	ranks := make(map[string]uint64, len(names))
	for _, name := range names {
		ranks[name] = xxh3.HashString(s.Name + "/" + name)
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	return names[:min(len(names), recordPeerCount)]
}

// replicateDirectories writes the node's record whenever it or its peers change, until ctx ends.
func (s *server) replicateDirectories(ctx context.Context) {
	var sent cluster.DirectoryRecord
	var sentPeers []string
	var sentAt time.Time
	var interval time.Duration
	for wait.Sleep(ctx, time.Second) {
		record, peers := s.newDirectoryRecord(), s.listRecordPeers()
		if !maps.Equal(record.ByPath, sent.ByPath) || !slices.Equal(peers, sentPeers) {
			interval = 0
		}
		if time.Since(sentAt) < interval {
			continue
		}
		if err := errors.Join(s.store.WriteDirectoryRecord(ctx, record), s.sendDirectoryRecord(ctx, record, peers)); err != nil {
			s.Logger.Debug("directory record not replicated", "error", err)
			interval = min(max(2*interval, directoryRecordInterval), recordRenewalInterval)
		} else {
			interval = recordRenewalInterval
		}
		sent, sentPeers, sentAt = record, peers, time.Now()
	}
}

func (s *server) sendDirectoryRecord(ctx context.Context, record cluster.DirectoryRecord, peers []string) error {
	if len(peers) == 0 {
		return nil
	}
	client, err := catalog.Open(s.Credentials)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, recordCallTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, name := range peers {
		calls.Go(func() error {
			peer, err := client.GetNode(ctx, name)
			if err == nil {
				_, err = control.WriteDirectoryRecord.CallNode(ctx, s.Client, peer.ID, peer.Address, &record)
			}
			return err
		})
	}
	return calls.Wait()
}

// recoverDirectories is for a node on empty directories that a rebuild has not read. Unless it is registered,
// it could not register before the end of the rebuild anyway. With mayLackMount, it also waits for the rebuild of a replaced catalog to begin.
func (s *server) recoverDirectories(ctx context.Context, isNeeded func() bool, mayLackMount bool) (byPath map[string]cluster.DataDirectory, err error) {
	err = s.retryOnCatalog(ctx, func(client *catalog.Catalog) error {
		if mayLackMount {
			if err := client.CheckNotReplaced(ctx); err != nil && isNeeded() {
				return fmt.Errorf("find the mount points of the empty data directories: %w", err)
			}
		}
		registered, err := client.GetNode(ctx, s.Name)
		isRegistered := err == nil
		if !isRegistered && !errors.Is(err, catalog.ErrNotFound) {
			return err
		}
		state, err := client.GetRebuildState(ctx)
		if err != nil {
			return err
		} else if !state.IsIncomplete && !slices.Contains(slices.Collect(maps.Values(state.UnreadNodes)), s.Name) || !isNeeded() {
			return nil // The node is new, its predecessor was removed, or it has recorded its directories since the rebuild.
		} else if state.IsIncomplete && !isRegistered {
			return fmt.Errorf("find the mount points of the empty data directories: %w", catalog.ErrRebuilding)
		}
		nodes, err := client.ListNodes(ctx)
		if err != nil {
			return err
		}
		namesByID := state.UnreadNodes
		if isRegistered {
			namesByID = map[video.NodeID]string{registered.ID: s.Name}
			// The other nodes that the rebuild has ended without may be waiting here too.
			nodes = slices.DeleteFunc(nodes, func(peer cluster.Node) bool {
				return peer.Name == s.Name || !state.IsIncomplete && state.UnreadNodes[peer.ID] != ""
			})
		}
		byPath, err = s.fetchDirectories(ctx, nodes, namesByID)
		return err
	})
	return byPath, err
}

// fetchDirectories asks all storage nodes, because the roster from which this one selected its peers is unknown.
// Without a record, it fails if more of them are unreadable than a rebuild tolerates.
func (s *server) fetchDirectories(ctx context.Context, nodes []cluster.Node, namesByID map[video.NodeID]string) (map[string]cluster.DataDirectory, error) {
	merged := map[string]cluster.DataDirectory{}
	var mutex sync.Mutex // guards merged
	var failureCount atomic.Int64
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentLookups)
	for _, peer := range nodes {
		if peer.Role != cluster.RoleStorage {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, recordCallTimeout)
			defer cancel()
			record, err := control.ReadDirectoryRecord.CallNode(ctx, s.Client, peer.ID, peer.Address, &s.Name)
			if err == nil {
				// A record with another ID is that of a removed node of this name.
				maps.DeleteFunc(record.ByPath, func(_ string, directory cluster.DataDirectory) bool { return namesByID[directory.NodeID] != s.Name })
				mutex.Lock()
				defer mutex.Unlock()
				fragmentstore.MergeDirectories(merged, record.ByPath)
			} else if connect.CodeOf(err) != connect.CodeUnimplemented && !peer.IsLeaving() {
				failureCount.Add(1)
				return err
			}
			return nil
		})
	}
	if err := calls.Wait(); len(merged) == 0 && failureCount.Load() > markers.MaxUnreadNodes {
		return nil, fmt.Errorf("find the mount points of the empty data directories: %d storage nodes do not answer, expected at most %d: %w", failureCount.Load(), markers.MaxUnreadNodes, err)
	}
	return merged, ctx.Err()
}
