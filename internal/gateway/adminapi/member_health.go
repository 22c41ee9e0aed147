package adminapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/membership"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// memberReport is the state of the metadata members.
type memberReport struct {
	statuses     []kv.MemberStatus
	isAvailable  bool
	catalogErr   error
	pendingSteps []string // of a change of members
	// isRebuildReported means that the leading controller has a condition for the rebuild.
	isRebuildReported bool
}

func (s *Server) loadMemberReport(ctx context.Context) (report memberReport) {
	survey := kv.SurveyCluster(ctx, s.Node.Client, s.Node.Credentials)
	report.statuses, report.isAvailable = survey.ListMemberStatuses(), survey.IsAvailable()
	if report.isAvailable {
		ctx, cancel := context.WithTimeout(ctx, RebuildCheckTimeout)
		defer cancel()
		report.catalogErr = s.Catalog.CheckComplete(ctx)
		if plan, _, err := membership.ReadPlan(ctx, s.Catalog.Store); err == nil && plan != nil {
			report.pendingSteps = membership.Describe(plan, survey).PendingSteps
		}
	}
	return report
}

func (r memberReport) listNodes() (nodes []api.Node) {
	for _, status := range r.statuses {
		node := api.Node{Name: status.Name, Role: string(cluster.RoleMetadata), Address: status.Address, State: api.NodeStarting, Detail: describeDamage(status)}
		switch {
		case status.Err != nil:
			node.State, node.Down = api.NodeDown, true
		case status.IsServing():
			node.State, node.Leader = api.NodeUp, status.Shards[0].IsLeader
		case status.IsDiskHung:
			node.State, node.Down, node.Detail = api.NodeDown, true, "its disk hangs"
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func describeDamage(status kv.MemberStatus) string {
	for index, shard := range status.Shards {
		if shard.Damage != "" {
			return fmt.Sprintf("found damage in the database of shard %d: %s", index, shard.Damage)
		}
	}
	return ""
}

func (r memberReport) listConditions() (conditions control.ConditionList) {
	var damaged []string
	byState := map[api.NodeState][]string{}
	for index, member := range r.listNodes() {
		if byState[member.State] = append(byState[member.State], member.Name); describeDamage(r.statuses[index]) != "" {
			damaged = append(damaged, member.Name)
		}
	}
	// A member that answers but does not serve usually waits for those that are down.
	state := api.NodeDown
	if len(byState[state]) == 0 {
		state = api.NodeStarting
	}
	if names := byState[state]; len(names) > 0 {
		condition := api.Condition{Level: api.HealthWarning, Nodes: names, Message: fmt.Sprintf("%d of %d metadata members %s", len(names), len(r.statuses), state)}
		if !r.isAvailable {
			condition.Level, condition.Message = api.HealthCritical, "uploads and deletes fail with "+condition.Message
		}
		conditions = append(conditions, condition)
	}
	if refusal := r.findRefusal(); refusal != "" {
		conditions = append(conditions, api.Condition{Level: api.HealthCritical, Message: refusal})
	}
	if len(r.pendingSteps) > 0 {
		conditions = append(conditions, api.Condition{Level: api.HealthWarning, Message: "the metadata members are being changed: " + r.pendingSteps[0]})
	}
	conditions.AddNodes(damaged, "metadata member has found damage on its disk", "metadata members have found damage on their disks")
	switch {
	case errors.Is(r.catalogErr, catalog.ErrShardLost), errors.Is(r.catalogErr, catalog.ErrCatalogReplaced):
		conditions = append(conditions, api.Condition{Level: api.HealthCritical, Message: r.catalogErr.Error()})
	case errors.Is(r.catalogErr, registry.ErrShardClosed):
		const message = "no video can be started until vodstore catalog restore or recover has succeeded: repeat the command if it was interrupted"
		conditions = append(conditions, api.Condition{Level: api.HealthCritical, Message: message})
	case errors.Is(r.catalogErr, registry.ErrRebuilding) && !r.isRebuildReported:
		conditions = append(conditions, api.Condition{Level: api.HealthCritical, Message: "no video can be started until a controller has rebuilt the catalog"})
	}
	for _, index := range r.listFullShards() {
		message := fmt.Sprintf("catalog shard %d has exceeded three quarters of its quota and refuses uploads, and at the quota all writes: see \"Changing shards or members\" in docs/recovery.md", index)
		conditions = append(conditions, api.Condition{Level: api.HealthCritical, Message: message})
	}
	return conditions
}

func (r memberReport) findRefusal() string {
	for _, status := range r.statuses {
		for _, shard := range status.Shards {
			if shard.Refusal != "" {
				return shard.Refusal
			}
		}
	}
	return ""
}

func (r memberReport) listFullShards() (indexes []int) {
	for _, status := range r.statuses {
		for index, shard := range status.Shards {
			if shard.IsOverQuota {
				indexes = append(indexes, index)
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

const (
	// RebuildCheckTimeout is below the time after which a proxy takes the gateway for down.
	RebuildCheckTimeout = time.Second
)
