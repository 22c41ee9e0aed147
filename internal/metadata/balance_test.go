package metadata

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/control"
)

// newStatus has one shard for each character of roles: L for leader, f for follower, - for loading.
func newStatus(roles string) (status Status) {
	for _, role := range roles {
		status.Shards = append(status.Shards, control.ShardStatus{HasLeader: role != '-', IsLeader: role == 'L'})
	}
	return status
}

func TestSelectTransferTarget(t *testing.T) {
	self, unreachable := newStatus("LLLf"), Status{Err: errors.New("timeout")}
	for name, test := range map[string]struct {
		others   []Status
		expected int // 0 for no transfer
	}{
		"fewest shards":       {[]Status{newStatus("fffL"), newStatus("ffff")}, 2},
		"loading member":      {[]Status{newStatus("fffL"), newStatus("fff-")}, 1},
		"unreachable member":  {[]Status{unreachable, newStatus("fff-")}, 0},
		"difference of 1 led": {[]Status{newStatus("ffLL"), unreachable}, 0},
	} {
		target, isFound := selectTransferTarget(append([]Status{self}, test.others...), 3)
		require.Equal(t, test.expected, target, name)
		require.Equal(t, test.expected != 0, isFound, name)
	}
}
