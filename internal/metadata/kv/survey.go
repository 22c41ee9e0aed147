package kv

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// Survey has the statuses of the members that its caller knew, and of all that those know.
type Survey struct {
	Statuses []MemberStatus
	identity credentials.Identity
}

// NewSurvey begins with the statuses that the caller has. It prefers the addresses of identity.
func NewSurvey(identity credentials.Identity, statuses ...MemberStatus) *Survey {
	return &Survey{Statuses: statuses, identity: identity}
}

// Extend asks contacts, and then the further members that the answers name.
func (s *Survey) Extend(ctx context.Context, client *http.Client, contacts []credentials.Member) {
	for {
		for _, status := range s.Statuses {
			contacts = slices.Concat(contacts, status.Contacts)
			for _, shard := range status.Shards {
				for _, replica := range cmp.Or(shard.Configuration, &control.ShardConfiguration{}).Replicas {
					contacts = append(contacts, replica.Member)
				}
			}
		}
		contacts = credentials.MergeMembers(contacts)
		round := credentials.Identity{ShardCount: s.identity.ShardCount}
		for _, member := range contacts {
			if s.findStatus(member.Name) < 0 {
				round.Members = append(round.Members, s.identity.ResolveMember(member))
			}
		}
		if len(round.Members) > 0 {
			s.Statuses = append(s.Statuses, GetMemberStatuses(ctx, client, round)...)
		} else if contacts = s.ListMembers(); !slices.ContainsFunc(contacts, func(member credentials.Member) bool { return s.findStatus(member.Name) < 0 }) {
			return
		}
	}
}

// SurveyCluster begins with the members that cluster knows, and updates them.
func SurveyCluster(ctx context.Context, client *http.Client, cluster *credentials.Credentials) *Survey {
	identity := cluster.Identity
	identity.Members = cluster.ReadStoredIdentity().Members
	survey := NewSurvey(identity)
	survey.Extend(ctx, client, cluster.ReloadIdentity().Members)
	if survey.IsAvailable() {
		cluster.SetMembers(survey.ListMembers())
	}
	return survey
}

func (s *Survey) findStatus(name string) int {
	return slices.IndexFunc(s.Statuses, func(status MemberStatus) bool { return status.Name == name })
}

// GetStatus returns that of the member name.
func (s *Survey) GetStatus(name string) MemberStatus {
	if index := s.findStatus(name); index >= 0 {
		return s.Statuses[index]
	}
	return MemberStatus{MemberStatus: control.MemberStatus{Name: name}, Err: errors.New("its address is unknown")}
}

// FindConfiguration returns the shard's newest, or nil if all disks are empty or the members are of a release that reports none.
func (s *Survey) FindConfiguration(shardIndex int) (newest *control.ShardConfiguration) {
	var newestRank []uint64
	for _, status := range s.Statuses {
		if status.Err != nil || status.Shards[shardIndex].Configuration == nil {
			continue
		}
		shard := status.Shards[shardIndex]
		rank := []uint64{shard.Incarnation, rankBool(shard.HasCommits), uint64(shard.Configuration.CountSteps())}
		if slices.Compare(rank, newestRank) > 0 {
			newest, newestRank = shard.Configuration, rank
		}
	}
	return newest
}

func rankBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// ListReplicas returns those of FindConfiguration, or else one without an ID for each member of the identity.
func (s *Survey) ListReplicas(shardIndex int) (replicas []control.Replica) {
	if configuration := s.FindConfiguration(shardIndex); configuration != nil {
		return configuration.Replicas
	}
	for _, member := range s.identity.Members {
		replicas = append(replicas, control.Replica{Member: member})
	}
	return replicas
}

// ListVoters returns the statuses of the shard's voters.
func (s *Survey) ListVoters(shardIndex int) (voters []MemberStatus) {
	for _, replica := range s.ListReplicas(shardIndex) {
		if !replica.IsLearner {
			voters = append(voters, s.GetStatus(replica.Name))
		}
	}
	return voters
}

// CountServingVoters also returns the number of all voters.
func (s *Survey) CountServingVoters(shardIndex int) (servingCount, voterCount int) {
	voters := s.ListVoters(shardIndex)
	for _, voter := range voters {
		if voter.Err == nil && voter.Shards[shardIndex].HasLeader {
			servingCount++
		}
	}
	return servingCount, len(voters)
}

// ListMembers returns the members that have a replica, those of the identity first.
func (s *Survey) ListMembers() []credentials.Member {
	var members []credentials.Member
	for shardIndex := range s.identity.ShardCount {
		for _, replica := range s.ListReplicas(shardIndex) {
			members = append(members, replica.Member)
		}
	}
	members = credentials.MergeMembers(members)
	listed := slices.DeleteFunc(slices.Clone(s.identity.Members), func(member credentials.Member) bool { return credentials.FindMember(members, member.Name) < 0 })
	return credentials.MergeMembers(listed, members)
}

// ListMemberStatuses returns the statuses of ListMembers.
func (s *Survey) ListMemberStatuses() (statuses []MemberStatus) {
	for _, member := range s.ListMembers() {
		statuses = append(statuses, s.GetStatus(member.Name))
	}
	return statuses
}

// IsAvailable reports whether a majority of each shard's voters serves.
func (s *Survey) IsAvailable() bool {
	for shardIndex := range s.identity.ShardCount {
		if servingCount, voterCount := s.CountServingVoters(shardIndex); servingCount <= voterCount/2 {
			return false
		}
	}
	return true
}

// GetLayout returns the answer to control.GetCatalogLayout.
func (s *Survey) GetLayout() *control.CatalogLayout {
	layout := &control.CatalogLayout{Members: s.ListMembers(), Shards: make([]control.ShardLayout, s.identity.ShardCount)}
	for index := range layout.Shards {
		servingCount, _ := s.CountServingVoters(index)
		layout.Shards[index].HasLeader = servingCount > 0
		for _, voter := range s.ListVoters(index) {
			layout.Shards[index].VoterNames = append(layout.Shards[index].VoterNames, voter.Name)
		}
	}
	return layout
}

// ResolveMember returns member with the address at which the survey asks it.
func (s *Survey) ResolveMember(member credentials.Member) credentials.Member {
	return s.identity.ResolveMember(member)
}
