package metadata

import (
	"context"
	"reflect"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"
)

// confirmationTimeout is how long a read waits for the peers' states before it is left to etcd.
const confirmationTimeout = 100 * time.Millisecond

// raftState is what one replica knows about its shard's leader. It is zero unless etcd is running.
type raftState struct {
	Term, LeaderID uint64
	// CommitIndex is 0 except on a leader that has committed an entry in Term. Only such a leader
	// knows that its index covers the commits of earlier terms.
	CommitIndex uint64
}

// getRaftState does not wait for the disk.
func (r *replica) getRaftState() raftState {
	server := r.server.Load()
	if server == nil {
		return raftState{}
	}
	appliedTerm := server.Term() // before Status, whose commit index then includes that entry
	status := r.raftNode.Status()
	if status.Lead == raft.None {
		return raftState{}
	}
	state := raftState{Term: status.GetTerm(), LeaderID: status.Lead}
	if status.RaftState == raft.StateLeader && appliedTerm == state.Term {
		state.CommitIndex = status.GetCommit()
	}
	return state
}

// getRaftNode reads a private field, because etcd exports only the term of the last applied entry.
func getRaftNode(server *etcdserver.EtcdServer) raft.Node {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("Node")
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(raft.Node)
}

// findReadIndex takes the states of distinct members, all sampled after a read began. If a majority
// is still in the term of a leader among them, no later leader had been elected when the read
// began, so that leader's commit index covers every write that had been acknowledged or read.
func findReadIndex(states []raftState, majority int) (index uint64, isFound bool) {
	for _, leader := range states {
		followerCount := 0
		for _, state := range states {
			if state.Term == leader.Term && state.LeaderID == leader.LeaderID {
				followerCount++
			}
		}
		if leader.CommitIndex > 0 && followerCount >= majority {
			return leader.CommitIndex, true
		}
	}
	return 0, false
}

// collectReadIndex is Raft's ReadIndex, which uses no clock, outside etcd's Raft loop. That loop
// blocks during each fsync, and sends messages for each read (journal/catalog-tail-latency.md).
func (r *replica) collectReadIndex(ctx context.Context) (index uint64, isFound bool) {
	own := r.getRaftState()
	states, majority := []raftState{own}, len(r.files.members)/2+1
	answers, pendingCount := make(chan raftState, len(r.member.peers)), 0
	isLeaderSufficient := majority == 2 && own.LeaderID != uint64(r.files.self.ID)
	for _, peer := range r.member.peers {
		isNeeded := !isLeaderSufficient || own.LeaderID == uint64(r.files.members[peer.memberIndex].ID)
		if isNeeded && peer.enqueue(stateQuery{r.shardIndex, answers}) {
			pendingCount++
		}
	}
	timer := time.NewTimer(confirmationTimeout)
	defer timer.Stop()
	for ; ; pendingCount-- {
		if index, isFound := findReadIndex(states, majority); isFound || pendingCount == 0 {
			return index, isFound
		}
		select {
		case state := <-answers:
			states = append(states, state)
		case <-timer.C:
			return 0, false
		case <-ctx.Done():
			return 0, false
		}
	}
}

// interceptRead waits until the replica has applied a read's index, and then lets etcd answer from
// the replica alone. Without an index, as during an election, etcd confirms the read itself.
func (r *replica) interceptRead(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	server, ranges := r.server.Load(), listRanges(request)
	if server == nil || len(ranges) == 0 {
		return next(ctx, request)
	}
	if index, isFound := r.collectReadIndex(ctx); isFound {
		if server.AppliedIndex() < index {
			select {
			case <-server.ApplyWait(index):
			case <-ctx.Done():
			}
		}
		for _, read := range ranges {
			read.Serializable = true
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return next(ctx, request)
}

// listRanges returns the reads of a request that writes nothing, and nil for any other request.
func listRanges(request any) (ranges []*pb.RangeRequest) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return []*pb.RangeRequest{request}
	case *pb.TxnRequest:
		if txn.IsTxnReadonly(request) {
			for _, operation := range slices.Concat(request.Success, request.Failure) {
				ranges = append(ranges, operation.GetRequestRange())
			}
		}
	}
	return ranges
}
