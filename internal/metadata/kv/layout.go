package kv

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	// A client reads the layout after a failed call, but at most every minLayoutInterval. Otherwise it does so
	// within busyLayoutInterval if it has called a shard, and within idleLayoutInterval if not.
	minLayoutInterval, busyLayoutInterval, idleLayoutInterval = 250 * time.Millisecond, 2 * time.Second, 10 * time.Second
	layoutTimeout                                             = 500 * time.Millisecond
)

// layoutFollower keeps a Store connected to the voters of each shard.
type layoutFollower struct {
	failures chan struct{}
	hasCalls atomic.Bool
	cancel   context.CancelFunc
	running  sync.WaitGroup
	// Only the goroutine of FollowLayout uses the rest.
	shards       []control.ShardLayout
	contactIndex int
}

func (f *layoutFollower) observeCall(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if !f.hasCalls.Load() {
		f.hasCalls.Store(true)
	}
	err := invoke(ctx, method, request, reply, connection, options...)
	if err != nil && ctx.Err() != context.Canceled && isTransient(err) {
		select {
		case f.failures <- struct{}{}:
		default:
		}
	}
	return err
}

func (f *layoutFollower) stop() {
	if f.cancel != nil {
		f.cancel()
		f.running.Wait()
	}
}

// FollowLayout makes the store and cluster.ReloadIdentity follow the changes of members and addresses, until Close.
func (s *Store) FollowLayout(client *http.Client, cluster *credentials.Credentials) {
	ctx, cancel := context.WithCancel(context.Background())
	f := &s.layout
	f.cancel, f.shards, f.contactIndex = cancel, make([]control.ShardLayout, len(s.Shards)), rand.N(1<<20)
	f.running.Go(func() {
		for isRunning := true; isRunning && f.waitUntilDue(ctx); isRunning = wait.Sleep(ctx, minLayoutInterval) {
			s.connectVoters(cluster.ReloadIdentity().Members) // An edited address needs no answer.
			if f.readLayout(ctx, client, cluster) {
				s.connectVoters(cluster.ReloadIdentity().Members)
			}
		}
	})
}

// waitUntilDue returns false if ctx ends first.
func (f *layoutFollower) waitUntilDue(ctx context.Context) bool {
	for startedAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return false
		case <-f.failures:
			return true
		case <-time.After(busyLayoutInterval/2 + rand.N(busyLayoutInterval/2-minLayoutInterval)):
			if f.hasCalls.Swap(false) || time.Since(startedAt) > idleLayoutInterval-busyLayoutInterval {
				return true
			}
		}
	}
}

// readLayout asks one member after the other until one answers. The next call begins with that one, if it knows a leader of each shard.
func (f *layoutFollower) readLayout(ctx context.Context, client *http.Client, cluster *credentials.Credentials) bool {
	known := cluster.ReloadIdentity().Members
	contacts := credentials.MergeMembers(known, cluster.ReadStoredIdentity().Members)
	for range contacts {
		callContext, cancel := context.WithTimeout(ctx, layoutTimeout)
		layout, err := control.GetCatalogLayout.Call(callContext, client, contacts[f.contactIndex%len(contacts)].Address, &control.Empty{})
		cancel()
		if err != nil || len(layout.Shards) != len(f.shards) {
			f.contactIndex++
			continue
		}
		for index, shard := range layout.Shards {
			if shard.HasLeader || !f.shards[index].HasLeader { // A member that is cut off may know only an old layout.
				f.shards[index] = shard
			}
		}
		if slices.ContainsFunc(layout.Shards, func(shard control.ShardLayout) bool { return !shard.HasLeader }) {
			layout.Members = credentials.MergeMembers(layout.Members, known)
			f.contactIndex++
		}
		cluster.SetMembers(layout.Members)
		return true
	}
	return false
}

func (s *Store) connectVoters(members []credentials.Member) {
	for index, shard := range s.Shards {
		names := s.layout.shards[index].VoterNames
		voters := slices.DeleteFunc(slices.Clone(members), func(member credentials.Member) bool { return names != nil && !slices.Contains(names, member.Name) })
		if addresses, err := listClientAddresses(voters, index); err == nil && len(voters) >= len(names) {
			_ = shard.members.setAddresses(addresses) // After an error it keeps its connections.
		}
	}
}
