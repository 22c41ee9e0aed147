package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Changing the hash would hide every stored video.
func TestShardHashIsStable(t *testing.T) {
	client := &Store{Shards: make([]*Shard, 16)}
	require.Equal(t, []int{5, 15, 13}, []int{client.GetShardIndex("pilot"), client.GetShardIndex("a"), client.GetShardIndex("episode-0001")})
}
