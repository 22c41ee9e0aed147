package server

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// report is what one member says about its replica of a shard.
type report struct {
	credentials.Member
	isReachable bool
	// isSuperseded means that the replica has held an election on an old disk, so its log may outrank a later one.
	isSuperseded bool
	control.ShardStatus
}

func (r report) isOutdated(newest *control.ShardConfiguration) bool {
	return r.Configuration != nil && r.Configuration.CountSteps() < newest.CountSteps()
}

// getWrittenPosition returns the end of the log without the elections of an unconfirmed history.
func (r report) getWrittenPosition() control.LogPosition {
	if r.IsUnconfirmed && !r.Position.IsZero() {
		return cmp.Or(r.RestartPosition, r.Position)
	}
	return r.Position
}

// supersedes reports whether the log of r has entries that the restarted history of other lacks, and other has no write to lose.
func (r report) supersedes(other report) bool {
	if !other.IsUnconfirmed || other.RestartPosition.IsZero() || other.Position.IsZero() {
		return false
	} else if r.Incarnation != other.Incarnation {
		return other.HasOldDisks && r.Incarnation > other.Incarnation
	}
	// A stopped r may also be of the same history, and have been confirmed first. other is then copied needlessly.
	mayBeOtherHistory := other.HasOldDisks || !r.IsUnconfirmed && !r.Started
	return mayBeOtherHistory && r.getWrittenPosition().Compare(other.RestartPosition) > 0 && other.LastWrite.Compare(other.RestartPosition) <= 0
}

// canReplace reports whether other may start empty beside r.
func (r report) canReplace(other report) bool {
	return r.supersedes(other) || other.IsEmptied && !r.isSuperseded && r.getWrittenPosition().Compare(other.RestartPosition) >= 0
}

// supersededPosition ranks a superseded replica between the empty ones and all others.
var supersededPosition = control.LogPosition{Index: 1}

// discardFormerHistories discards the positions of the logs that may not take part in an election. It changes reports,
// which has one for each replica of the newest configuration.
func discardFormerHistories(configuration *control.ShardConfiguration, reports []report) {
	for index, member := range reports {
		isRemoved := member.ReplicaID != 0 && member.ReplicaID != configuration.Replicas[index].ID
		if isRemoved || member.IsUnconfirmed && member.isOutdated(configuration) { // The latter has held an election in a former configuration.
			reports[index].Position = control.LogPosition{}
		}
	}
	for index, member := range reports {
		if slices.ContainsFunc(reports, func(other report) bool { return configuration.HasVoter(other.Name) && other.supersedes(member) }) {
			reports[index].isSuperseded, reports[index].Position, reports[index].HasLeader = true, supersededPosition, false
		}
	}
}

func isSuperseded(name string, reports []report) bool {
	return slices.ContainsFunc(reports, func(member report) bool { return member.Name == name && member.isSuperseded })
}

// findNewestPosition returns the RestartPosition of a history that begins with reports.
func findNewestPosition(reports []report) (newest control.LogPosition) {
	for _, member := range discardOldIncarnations(reports) {
		newest = selectLaterPosition(newest, member.getWrittenPosition())
	}
	return newest
}

func selectLaterPosition(positions ...control.LogPosition) control.LogPosition {
	return slices.MaxFunc(positions, control.LogPosition.Compare)
}

type startAction int

const (
	actionWait startAction = iota
	// actionCopy: the other members commit a probe, which proves that a majority without this member
	// holds every earlier commit. The replica is replaced by a snapshot that includes the probe.
	actionCopy
	// actionUseDisk: there is no leader, and this replica belongs to the majority that restarts the
	// shard. That majority contains the newest log of all, which wins the election.
	actionUseDisk
	// actionStartEmpty: in a forced recovery or in place of a superseded log, this replica completes the majority with an empty log.
	actionStartEmpty
	// actionIdle: the member has no replica in the shard's configuration.
	actionIdle
)

// startDecision is the next step of a replica that has not started.
type startDecision struct {
	action startAction
	detail string // for the operator
}

// decideReplicaStart returns the next step of the member name, given the reports that discardFormerHistories has left.
func decideReplicaStart(name string, configuration *control.ShardConfiguration, reports []report, isForced bool) startDecision {
	if configuration.FindReplica(name) == nil {
		return startDecision{action: actionIdle, detail: "not on this member"}
	} else if slices.ContainsFunc(reports, func(member report) bool { return member.HasLeader }) {
		return copyDecision
	}
	var voters []report
	for index, member := range reports {
		if member.isSuperseded && (member.Started || !member.HasOldDisks) {
			return startDecision{detail: fmt.Sprintf("waiting for %s to leave its old disk", member.Name)}
		}
		if member.IsEmptied && !member.Started && etcdadapter.IsInitial(member.Position) && !isForced { // It has restarted before its copy.
			member.isSuperseded, member.Position, member.Incarnation = true, supersededPosition, findMaxIncarnation(reports)
		}
		if !configuration.Replicas[index].IsLearner {
			voters = append(voters, member)
		}
	}
	self := slices.IndexFunc(voters, func(member report) bool { return member.Name == name })
	if self < 0 {
		return startDecision{detail: "a learner; waiting for the voters to elect a leader"}
	}
	decision := decideStart(self, voters, isForced)
	// It completes the majority as it would have before its election, but without the entries of that.
	if decision.action == actionUseDisk && voters[self].isSuperseded {
		decision = startDecision{detail: "the disk is old; waiting for a voter with a later one"}
		if slices.ContainsFunc(voters, func(member report) bool { return member.Started && member.canReplace(voters[self]) }) {
			decision = startDecision{action: actionStartEmpty, detail: "starting empty beside a member with a later disk"}
		}
	}
	// A candidate with an older configuration might need fewer votes than all started members have.
	outdated := slices.IndexFunc(voters, func(member report) bool { return member.Started && member.isOutdated(configuration) })
	if decision.action != actionWait && outdated >= 0 {
		return startDecision{detail: fmt.Sprintf("no leader; waiting for %s to load the newest configuration", voters[outdated].Name)}
	}
	return decision
}

var copyDecision = startDecision{action: actionCopy, detail: "copying the shard from another member"}

// decideStart returns the next step of voter self, given the reports of all voters. It loses no
// commit as long as one disk that held the commit is intact. With isForced it ignores unreachable
// members and lets empty ones complete a majority, which may lose commits.
func decideStart(self int, reports []report, isForced bool) startDecision {
	reports = discardOldIncarnations(reports)
	discardInitializedDisks(reports)
	var unreachable []string
	startedCount, isDataStarted, hasLeader, first := 0, false, false, -1
	for index, member := range reports {
		switch {
		case !member.isReachable:
			unreachable = append(unreachable, member.Name)
		case member.Started:
			startedCount++
			isDataStarted = isDataStarted || !member.Position.IsZero()
			hasLeader = hasLeader || member.HasLeader
		case first < 0 || member.Position.Compare(reports[first].Position) > 0:
			first = index
		}
	}
	switch {
	case hasLeader:
		return copyDecision
	case len(unreachable) > 0 && !isForced:
		return startDecision{detail: "no leader; waiting for unreachable members: " + strings.Join(unreachable, ", ")}
	case startedCount > len(reports)/2:
		return startDecision{detail: "waiting for the started members to elect a leader"}
	case first != self:
		return startDecision{detail: fmt.Sprintf("no leader; waiting for %s, which starts first", reports[first].Name)}
	case !reports[self].Position.IsZero():
		return startDecision{action: actionUseDisk, detail: "starting from this member's disk"}
	case isForced && isDataStarted:
		return startDecision{action: actionStartEmpty, detail: "starting empty for a forced recovery"}
	case reports[self].Damage != "":
		return startDecision{detail: "the database is damaged, and no majority of the members is intact: restart this machine, in case the " +
			"fault was transient; then run `vodstore catalog recover` to continue from an intact member, or without one restore a backup on empty directories"}
	default:
		return startDecision{detail: "a majority of the members has no data: run `vodstore catalog init` for a new cluster, `vodstore catalog init --restore` before a restore or rebuild, " +
			"or `vodstore catalog recover` to continue from the remaining disks"}
	}
}

func findMaxIncarnation(reports []report) uint64 {
	return slices.MaxFunc(reports, func(a, b report) int { return cmp.Compare(a.Incarnation, b.Incarnation) }).Incarnation
}

// discardOldIncarnations makes a disk from before a restore or forced recovery count as empty. Its
// log belongs to another history, however new it looks.
func discardOldIncarnations(reports []report) []report {
	newest := findMaxIncarnation(reports)
	reports = slices.Clone(reports)
	for index := range reports {
		if reports[index].Incarnation < newest {
			reports[index].Position = control.LogPosition{}
		}
	}
	return reports
}

// discardInitializedDisks makes a disk that `catalog init` has prepared count as empty in a shard that
// has been in use. It may replace one that held commits.
func discardInitializedDisks(reports []report) {
	isUsed := slices.ContainsFunc(reports, func(member report) bool { return member.HasCommits })
	for index, member := range reports {
		if isUsed && !member.Started && etcdadapter.IsInitial(member.Position) {
			reports[index].Position = control.LogPosition{}
		}
	}
}
