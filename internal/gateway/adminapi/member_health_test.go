package adminapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func newMemberStatus(name string, isDiskHung bool, shard control.ShardStatus) kv.MemberStatus {
	return kv.MemberStatus{MemberStatus: control.MemberStatus{Name: name, IsDiskHung: isDiskHung, Shards: []control.ShardStatus{shard}}}
}

func TestHealthNamesReplacedMember(t *testing.T) {
	report := memberReport{isAvailable: true, statuses: []kv.MemberStatus{
		newMemberStatus("a", false, control.ShardStatus{HasLeader: true}), newMemberStatus("b", false, control.ShardStatus{HasLeader: true, Damage: "page 7"}),
	}}
	expected := api.Condition{Level: api.HealthWarning, Message: "1 metadata member has found damage on its disk", Nodes: []string{"b"}}
	require.Equal(t, control.ConditionList{expected}, report.listConditions())
}

func TestHealthNamesOnlyMembersWithHungDisks(t *testing.T) {
	var stalled control.ShardStatus
	report := memberReport{statuses: []kv.MemberStatus{newMemberStatus("a", true, stalled), newMemberStatus("b", false, stalled), newMemberStatus("c", true, stalled)}}
	expected := api.Condition{Level: api.HealthCritical, Message: "uploads and deletes fail with 2 of 3 metadata members down", Nodes: []string{"a", "c"}}
	require.Equal(t, control.ConditionList{expected}, report.listConditions())
}

func TestHealthIsCriticalWithAFullShard(t *testing.T) {
	full := control.ShardStatus{HasLeader: true, IsOverQuota: true}
	conditions := memberReport{isAvailable: true, statuses: []kv.MemberStatus{newMemberStatus("a", false, full), newMemberStatus("b", false, full)}}.listConditions()
	require.Len(t, conditions, 1)
	require.Equal(t, api.HealthCritical, conditions[0].Level)
	require.Contains(t, conditions[0].Message, "shard 0 has exceeded three quarters of its quota")
}

func TestHealthIsCriticalOnlyWithALostShard(t *testing.T) {
	require.Empty(t, memberReport{isAvailable: true, catalogErr: registry.ErrTooFewNodes}.listConditions())
	conditions := memberReport{isAvailable: true, catalogErr: catalog.ErrShardLost}.listConditions()
	require.Len(t, conditions, 1)
	require.Equal(t, api.HealthCritical, conditions[0].Level)
}

func TestHealthIsCriticalWhileTheCatalogRefusesRequests(t *testing.T) {
	for expected, err := range map[string]error{"a controller": registry.ErrRebuilding, "repeat the command": registry.ErrShardClosed} {
		conditions := memberReport{isAvailable: true, catalogErr: err}.listConditions()
		require.Len(t, conditions, 1)
		require.Equal(t, api.HealthCritical, conditions[0].Level)
		require.Contains(t, conditions[0].Message, expected)
	}
}

func TestHealthIsCriticalWithAReplacedCatalog(t *testing.T) {
	conditions := memberReport{isAvailable: true, catalogErr: catalog.ErrCatalogReplaced}.listConditions()
	require.Len(t, conditions, 1)
	require.Equal(t, api.HealthCritical, conditions[0].Level)
}
