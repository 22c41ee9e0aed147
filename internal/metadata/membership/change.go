package membership

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	// formatLevel is that from which a node follows the layout.
	formatLevel     = 5
	minReplicaCount = 3
)

// Editor shows and changes the members of one cluster.
type Editor struct {
	Catalog     *catalog.Catalog
	Client      *http.Client
	Credentials *credentials.Credentials
}

// GetMembers returns the plan and its progress.
func (e Editor) GetMembers(ctx context.Context) (*api.CatalogMembers, error) {
	survey := kv.SurveyCluster(ctx, e.Client, e.Credentials)
	plan, _, err := ReadPlanOrLayout(ctx, e.Catalog.Store, survey)
	if err != nil {
		return nil, err
	}
	survey.Extend(ctx, e.Client, plan.LastRemoved)
	return Describe(plan, survey), nil
}

// ChangeMembers stores the next plan, also while another is in progress. A repetition has no effect. A refusal is an *api.Problem.
func (e Editor) ChangeMembers(ctx context.Context, change api.CatalogMembersChange) (description *api.CatalogMembers, err error) {
	nodes, err := e.Catalog.ListNodes(ctx)
	if err != nil {
		return nil, err
	} else if cluster.GetLowestFormatLevel(nodes) < formatLevel {
		return nil, api.NewProblem(http.StatusConflict, "the metadata members can be changed only once all nodes are upgraded")
	}
	survey := kv.SurveyCluster(ctx, e.Client, e.Credentials)
	for shardIndex := range e.Catalog.ShardCount() {
		if servingCount, _ := survey.CountServingVoters(shardIndex); servingCount == 0 {
			return nil, fmt.Errorf("%w: shard %d has no leader", kv.ErrUnavailable, shardIndex)
		}
	}
	err = e.Catalog.UpdateSettings(ctx, func(ctx context.Context) (*kv.Change, error) {
		plan, revision, err := ReadPlanOrLayout(ctx, e.Catalog.Store, survey)
		if err != nil {
			return nil, err
		}
		survey.Extend(ctx, e.Client, plan.LastRemoved)
		previous := schema.EncodeValue(plan)
		added, err := plan.applyChange(change, survey)
		if err != nil {
			return nil, err
		} else if description = Describe(plan, survey); schema.EncodeValue(plan) == previous {
			return nil, nil
		} else if err := e.checkMembers(ctx, plan, added, survey); err != nil {
			return nil, err
		}
		plan.IsUnrecorded = true
		return &kv.Change{
			Conditions: []clientv3.Cmp{kv.HasRevision(schema.MemberPlanKey, revision)},
			Operations: []clientv3.Op{clientv3.OpPut(schema.MemberPlanKey, schema.EncodeValue(plan))},
		}, nil
	})
	return description, err
}

// applyChange returns the members that were not in the plan.
func (p *Plan) applyChange(change api.CatalogMembersChange, survey *kv.Survey) (added []credentials.Member, err error) {
	holders := credentials.MergeMembers(p.Members, survey.ListMembers())
	var removed []credentials.Member
	for _, name := range change.Remove {
		if index := credentials.FindMember(p.Members, name); index >= 0 {
			removed = append(removed, p.Members[index])
			p.LastRemoved = removed
			p.Members, p.RemovedNames = slices.Delete(p.Members, index, index+1), append(p.RemovedNames, name)
		} else if !slices.Contains(p.RemovedNames, name) {
			return nil, api.NewProblem(http.StatusNotFound, "%.80q is no metadata member", name)
		}
	}
	for _, requested := range change.Add {
		member := credentials.Member(requested)
		known := survey.ResolveMember(credentials.Identity{Members: holders}.ResolveMember(member))
		switch {
		case slices.Contains(change.Remove, member.Name):
			return nil, api.NewProblem(http.StatusBadRequest, "%.80q is both added and removed", member.Name)
		case known != member:
			return nil, api.NewProblem(http.StatusConflict, "%s has the address %s in the catalog or in %s, not %.200q: choose another name", member.Name, known.Address, credentials.IdentityFile, member.Address)
		case credentials.FindMember(p.Members, member.Name) < 0:
			p.Members, holders, added = append(p.Members, member), credentials.MergeMembers(holders, []credentials.Member{member}), append(added, member)
			p.RemovedNames = slices.DeleteFunc(p.RemovedNames, func(name string) bool { return name == member.Name })
		}
	}
	if change.ReplicasPerShard != nil {
		p.ReplicaCount = *change.ReplicasPerShard
	}
	for index, member := range holders {
		holders[index] = survey.ResolveMember(member)
	}
	if len(p.Members) < minReplicaCount {
		return nil, api.NewProblem(http.StatusBadRequest, "the change leaves %d metadata members, expected at least %d", len(p.Members), minReplicaCount)
	} else if p.ReplicaCount != 0 && (p.ReplicaCount < minReplicaCount || p.ReplicaCount > len(p.Members)) {
		return nil, api.NewProblem(http.StatusBadRequest, "replicas_per_shard is %d, expected 0 for all members, or %d to the %d members", p.ReplicaCount, minReplicaCount, len(p.Members))
	} else if err := CheckAddresses(holders, len(p.Shards)); err != nil {
		return nil, api.NewProblem(http.StatusBadRequest, "%v", err)
	}
	p.assignShards()
	return added, nil
}

// checkMembers refuses a plan that would wait for a member, or that the processes with these credentials could not find after a restart.
func (e Editor) checkMembers(ctx context.Context, plan *Plan, added []credentials.Member, survey *kv.Survey) error {
	statuses := kv.GetMemberStatuses(ctx, e.Client, credentials.Identity{ShardCount: len(plan.Shards), Members: added})
	for _, status := range statuses {
		if status.Err != nil {
			return api.NewProblem(http.StatusConflict, "start %s with --join on an empty data directory before adding it: %v", status.Name, status.Err)
		}
	}
	for _, status := range slices.Concat(statuses, survey.ListMemberStatuses()) {
		if status.Err == nil && len(status.Contacts) == 0 {
			return api.NewProblem(http.StatusConflict, "the metadata members can be changed only once %s is upgraded", status.Name)
		}
	}
	listed := e.Credentials.ReadStoredIdentity().Members
	if !slices.ContainsFunc(listed, func(member credentials.Member) bool { return credentials.FindMember(plan.Members, member.Name) >= 0 }) {
		return api.NewProblem(http.StatusConflict, "the change leaves none of the members in %s: first list the new ones there, on every machine", credentials.IdentityFile)
	}
	return nil
}

// CheckAddresses returns an error if an address is invalid, or the ports of two members overlap.
func CheckAddresses(members []credentials.Member, shardCount int) error {
	nameByAddress := map[string]string{}
	for _, member := range members {
		addresses := []string{member.Address}
		for shardIndex := range shardCount {
			shard, err := kv.GetShardAddresses(member.Address, shardIndex)
			if err != nil {
				return err
			}
			addresses = append(addresses, shard.Client, shard.Peer)
		}
		for _, used := range addresses {
			if other := nameByAddress[used]; other != "" {
				return fmt.Errorf("%s and %s would both listen on %s: each member uses its port and the next %d", other, member.Name, used, 2*shardCount)
			}
			nameByAddress[used] = member.Name
		}
	}
	return nil
}
