package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	recoveryPollInterval = 200 * time.Millisecond
	recoveryCallTimeout  = time.Second
	// addressCheckDelay lets a recovery succeed whose members reach each other under different addresses.
	addressCheckDelay = 15 * time.Second
	// minFormatLevel is that of v0.8.0, the earliest release that may run beside this one.
	minFormatLevel = 5
)

// Recover restarts the shards that wait for members that are lost or empty, from the newest log
// among the reachable members, and begins a new incarnation. Commits that only the other members
// held are lost. It needs a majority of reachable members, which may be empty replacements.
func Recover(ctx context.Context, identity *credentials.Credentials) error {
	store, err := catalog.Open(identity)
	if err != nil {
		return err
	}
	defer store.Close()
	client := control.NewHTTPClient(identity.NewTLSConfig())
	defer client.CloseIdleConnections()
	for startedAt := time.Now(); ; {
		survey := kv.SurveyCluster(ctx, client, identity)
		statuses, isServing := survey.ListMemberStatuses(), true
		for shardIndex := range identity.ShardCount {
			isShardServing, err := checkRecoverable(survey.ListVoters(shardIndex), shardIndex)
			if err != nil {
				return err
			}
			isServing = isServing && isShardServing
		}
		if isServing {
			return beginRecoveredIncarnation(ctx, store)
		}
		if err := checkMemberAddresses(statuses, listMemberAddresses(identity.Members)); err != nil && time.Since(startedAt) > addressCheckDelay {
			return err
		}
		for _, isPreparation := range []bool{true, false} {
			request := &control.ForceRecoveryRequest{IsPreparation: isPreparation, Incarnation: findNewestIncarnation(statuses)}
			for _, status := range statuses {
				if status.Err == nil {
					callContext, cancel := context.WithTimeout(ctx, recoveryCallTimeout)
					_, err = control.ForceRecovery.Call(callContext, client, status.Address, request)
					cancel()
				}
				if err != nil {
					return fmt.Errorf("force recovery of %s: %w", status.Name, err)
				}
			}
		}
		if !wait.Sleep(ctx, recoveryPollInterval) {
			return ctx.Err()
		}
	}
}

// beginRecoveredIncarnation also discards the format levels of disks from before an upgrade. A node that runs registers its own again.
func beginRecoveredIncarnation(ctx context.Context, store *catalog.Catalog) error {
	if err := checkDiskAge(ctx, store); err != nil {
		return err
	} else if err := store.BeginIncarnation(ctx); err != nil {
		return err
	}
	nodes, err := store.ListNodes(ctx)
	for _, node := range nodes {
		if err == nil && node.FormatLevel < minFormatLevel {
			_, err = store.UpdateNode(ctx, node.Name, func(stored *cluster.Node) error {
				stored.FormatLevel = max(stored.FormatLevel, minFormatLevel)
				return nil
			})
		}
	}
	return err
}

// checkDiskAge refuses what a restore refuses: the markers of the deletes that followed such a state may have expired.
func checkDiskAge(ctx context.Context, store *catalog.Catalog) error {
	last, err := store.GetLastActivity(ctx)
	if age := store.Now().Sub(last); err == nil && !last.IsZero() && age > catalog.DeletionRetention {
		return fmt.Errorf("the remaining disks are from %s, expected an age of at most %d days, so they would list deleted videos again: "+
			"initialize empty data directories, and restore a recent backup or run vodstore catalog rebuild", last.UTC().Format(time.DateOnly), catalog.DeletionRetention/(24*time.Hour))
	}
	return err
}

func listMemberAddresses(members []credentials.Member) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

func checkMemberAddresses(statuses []kv.MemberStatus, expected []string) (err error) {
	for _, status := range statuses {
		if actual := status.MemberAddresses; len(actual) == len(expected) && !slices.Equal(actual, expected) {
			err = errors.Join(err, fmt.Errorf("%s uses the member addresses %v, expected %v: restart %[1]s with this identity.json, and repeat the command", status.Name, actual, expected))
		}
	}
	return err
}

func findNewestIncarnation(statuses []kv.MemberStatus) (newest uint64) {
	for _, status := range statuses {
		for _, shard := range status.Shards {
			newest = max(newest, shard.Incarnation)
		}
	}
	return newest
}

// checkRecoverable returns an error unless a majority of the shard's voters is reachable, and one has data.
// isServing is true once all reachable voters serve.
func checkRecoverable(voters []kv.MemberStatus, shardIndex int) (isServing bool, err error) {
	var failures []error
	hasData, isServing := false, true
	for _, status := range voters {
		if status.Err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", status.Name, status.Err))
			continue
		}
		shard := status.Shards[shardIndex]
		isServing, hasData = isServing && shard.HasLeader && !shard.IsUnconfirmed, hasData || !shard.Position.IsZero()
	}
	if reachableCount := len(voters) - len(failures); reachableCount <= len(voters)/2 {
		return false, fmt.Errorf("shard %d: %d of %d members are reachable, expected a majority; start replacements on empty data directories: %w",
			shardIndex, reachableCount, len(voters), errors.Join(failures...))
	} else if !hasData {
		return false, fmt.Errorf("no reachable member has data for shard %d; restore a backup", shardIndex)
	}
	return isServing, nil
}
