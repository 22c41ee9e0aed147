//go:build linux

package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestCatalogStatusNamesAFullShard(t *testing.T) {
	member := control.MemberStatus{Name: "m0", Shards: []control.ShardStatus{{HasLeader: true, Detail: "follower"}, {HasLeader: true, Detail: "leader", IsOverQuota: true}}}
	var output strings.Builder
	require.NoError(t, new(catalogStatusCommand).printStatuses(&output, []catalog.MemberStatus{{MemberStatus: member}}))
	require.Contains(t, output.String(), "follower\n")
	require.Contains(t, output.String(), "leader; exceeds its quota")
}
