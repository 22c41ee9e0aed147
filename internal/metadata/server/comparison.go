package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// A replica's own checksums do not show damage from before they were computed, or in its memory. So
// the members also compare their replicas: periodically, and before one is copied.
const (
	comparisonInterval = 2 * time.Second
	checksumTimeout    = time.Second
	etcdHashTimeout    = 30 * time.Second
)

func (m *member) getShardChecksum(ctx context.Context, request *control.ShardChecksumRequest) (*control.ShardChecksum, error) {
	if request.ShardIndex >= 0 && request.ShardIndex < len(m.replicas) {
		if server := m.replicas[request.ShardIndex].server.Load(); server != nil {
			return server.GetChecksum(ctx, request.Revision)
		}
	}
	return nil, fmt.Errorf("no replica of shard %d is running", request.ShardIndex)
}

// checksumReader returns a member's checksum of the shard up to revision, or up to its last for 0.
type checksumReader func(ctx context.Context, member credentials.Member, revision int64) (*control.ShardChecksum, error)

func (r *replica) requestChecksum(ctx context.Context, member credentials.Member, revision int64) (*control.ShardChecksum, error) {
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	node := r.member.node
	return control.GetShardChecksum.Call(ctx, node.Client, member.Address, &control.ShardChecksumRequest{ShardIndex: r.shardIndex, Revision: revision})
}

func (r *replica) requestEtcdHash(ctx context.Context, member credentials.Member, revision int64) (*control.ShardChecksum, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdHashTimeout)
	defer cancel()
	identity := r.member.node.Credentials
	addresses, err := kv.GetShardAddresses(member.Address, r.shardIndex)
	if err != nil {
		return nil, err
	}
	return etcdadapter.RequestEtcdHash(ctx, addresses.Client, identity.NewTLSConfig(), revision)
}

// checksumVotes holds the members that have each checksum.
type checksumVotes map[control.ShardChecksum][]credentials.Member

// collectVotes asks the members concurrently. The error is that of the members without a vote.
func collectVotes(ctx context.Context, members []credentials.Member, revision int64, read checksumReader) (votes checksumVotes, failures error) {
	votes = checksumVotes{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, member := range members {
		group.Go(func() {
			checksum, err := read(ctx, member, revision)
			mutex.Lock()
			defer mutex.Unlock()
			if failures = errors.Join(failures, err); err == nil {
				votes[*checksum] = append(votes[*checksum], member)
			}
		})
	}
	group.Wait()
	return votes, failures
}

// findPlurality returns the checksum with more votes than any other, and its members. A tie gives none.
func (v checksumVotes) findPlurality() (checksum control.ShardChecksum, members []credentials.Member) {
	maxCount := 0
	for candidate, voters := range v {
		if len(voters) > maxCount {
			checksum, members, maxCount = candidate, voters, len(voters)
		} else if len(voters) == maxCount {
			members = nil
		}
	}
	return checksum, members
}

// hasConflict reports whether two checksums of the same revisions differ.
func (v checksumVotes) hasConflict() bool {
	ranges := map[[2]int64]bool{}
	for checksum := range v {
		ranges[[2]int64{checksum.CompactedRevision, checksum.Revision}] = true
	}
	return len(ranges) < len(v)
}

// compareWithMajority reports damage if a majority of the members agrees on another checksum.
func (r *replica) compareWithMajority(ctx context.Context, server *etcdadapter.Server) {
	own, err := server.GetChecksum(ctx, 0)
	if err != nil {
		return // There is no leader, or a compaction runs.
	}
	var others []credentials.Member
	allVoters := server.GetConfiguration().ListVoters()
	for _, voter := range allVoters {
		if voter.Name != r.member.config.Name {
			others = append(others, voter.Member)
		}
	}
	votes, _ := collectVotes(ctx, others, own.Revision, r.requestChecksum) // A member that fails has no vote.
	expected, voters := votes.findPlurality()
	if len(voters) > len(allVoters)/2 && expected.CompactedRevision == own.CompactedRevision && expected != *own {
		server.ReportDamage(fmt.Errorf("its checksum is %+v, and that of %s is %+v", *own, joinNames(voters), expected))
	}
}

// selectSources returns the members that may be copied: at least 2 that agree, unless only one is
// reachable. reference is a member that has a leader.
func (r *replica) selectSources(ctx context.Context, reports []report, reference credentials.Member) ([]credentials.Member, error) {
	var started []credentials.Member
	for _, other := range reports {
		if other.Name != r.member.config.Name && other.Started && (other.HasLeader || !other.IsNonVoter) {
			started = append(started, other.Member)
		}
	}
	if len(started) == 1 {
		return started, nil
	}
	var votes checksumVotes
	var err error
	for _, read := range []checksumReader{r.requestChecksum, r.requestEtcdHash} {
		var last *control.ShardChecksum
		if last, err = read(ctx, reference, 0); err == nil {
			votes, err = collectVotes(ctx, started, last.Revision, read)
		}
		if _, voters := votes.findPlurality(); len(voters) > 1 {
			return voters, nil
		}
	}
	if len(votes) < 2 {
		return nil, fmt.Errorf("compare the databases of %s: %w", joinNames(started), err)
	}
	if voters := r.breakTie(ctx, slices.Concat(slices.Collect(maps.Values(votes))...)); len(voters) > 0 {
		return voters, nil
	} else if !votes.hasConflict() {
		return nil, fmt.Errorf("compare the databases of %s: their checksums cover different revisions, as during a compaction", joinNames(started))
	}
	return nil, fmt.Errorf("the databases of %s differ, and this member's does not show which is intact: "+
		"stop the damaged member and run `vodstore catalog recover`, or restore a backup", joinNames(started))
}

// breakTie returns those of the members that agree with this stopped replica, if the others do not.
func (r *replica) breakTie(ctx context.Context, members []credentials.Member) []credentials.Member {
	if r.getStatus().Position.IsZero() {
		return nil
	}
	own, err := r.files.ComputeEtcdHash()
	if err != nil {
		r.logger.Warn("hash the database", "error", err)
		return nil
	}
	if votes, err := collectVotes(ctx, members, own.Revision, r.requestEtcdHash); err == nil && len(votes) > 1 {
		return votes[*own]
	}
	return nil
}

func joinNames(members []credentials.Member) string {
	var names []string
	for _, member := range members {
		names = append(names, member.Name)
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}
