package metadata

import (
	"testing"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestFindReadIndex(t *testing.T) {
	const none = 0
	leader, follower := raftState{Term: 5, LeaderID: 1, CommitIndex: 70}, raftState{Term: 5, LeaderID: 1}
	for name, test := range map[string]struct {
		states        []raftState
		majority      int
		expectedIndex uint64
	}{
		"single member":                       {[]raftState{leader}, 1, 70},
		"leader and follower":                 {[]raftState{follower, leader}, 2, 70},
		"leader alone":                        {[]raftState{leader}, 2, none},
		"followers alone":                     {[]raftState{follower, follower}, 2, none},
		"stopped replicas":                    {[]raftState{leader, {}, {}}, 2, none},
		"2 of 5":                              {[]raftState{leader, follower, {Term: 6, LeaderID: 2}}, 3, none},
		"same leader in a later term":         {[]raftState{leader, {Term: 7, LeaderID: 1}}, 2, none},
		"follower in an earlier term":         {[]raftState{leader, {Term: 4, LeaderID: 1}}, 2, none},
		"deposed leader beside its successor": {[]raftState{leader, {Term: 6, LeaderID: 2}, {Term: 6, LeaderID: 2, CommitIndex: 90}}, 2, 90},
	} {
		index, isFound := findReadIndex(test.states, test.majority)
		assert.Equal(t, test.expectedIndex, index, name)
		assert.Equal(t, test.expectedIndex != none, isFound, name)
	}
}

func TestListRangesExcludesWrites(t *testing.T) {
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{}}}
	write := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{}}}
	assert.Len(t, listRanges(&pb.TxnRequest{Success: []*pb.RequestOp{read}, Failure: []*pb.RequestOp{read}}), 2)
	assert.Empty(t, listRanges(&pb.TxnRequest{Success: []*pb.RequestOp{read}, Failure: []*pb.RequestOp{write}}))
	assert.Empty(t, listRanges(&pb.PutRequest{}))
}
