package server

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// report is what one member says about its replica of a shard.
type report struct {
	name        string
	isReachable bool
	control.ShardStatus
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
	// actionStartEmpty: in a forced recovery, this replica completes the majority with an empty log.
	actionStartEmpty
)

// startDecision is the next step of a replica that has not started.
type startDecision struct {
	action  startAction
	sources []int  // for actionCopy: the members that have a leader
	detail  string // for the operator
}

// decideStart returns the next step of member self, given the reports of all members. It loses no
// commit as long as one disk that held the commit is intact. With isForced it ignores unreachable
// members and lets empty ones complete a majority, which may lose commits.
func decideStart(self int, reports []report, isForced bool) startDecision {
	reports = discardOldIncarnations(reports)
	discardInitializedDisks(reports)
	var sources []int
	var unreachable []string
	startedCount, isDataStarted, first := 0, false, -1
	for index, member := range reports {
		switch {
		case !member.isReachable:
			unreachable = append(unreachable, member.name)
		case member.Started:
			startedCount++
			isDataStarted = isDataStarted || !member.Position.IsZero()
			if member.HasLeader {
				sources = append(sources, index)
			}
		case first < 0 || member.Position.Compare(reports[first].Position) > 0:
			first = index
		}
	}
	switch {
	case len(sources) > 0:
		return startDecision{action: actionCopy, sources: sources, detail: "copying the shard from another member"}
	case len(unreachable) > 0 && !isForced:
		return startDecision{detail: "no leader; waiting for unreachable members: " + strings.Join(unreachable, ", ")}
	case startedCount > len(reports)/2:
		return startDecision{detail: "waiting for the started members to elect a leader"}
	case first != self:
		return startDecision{detail: fmt.Sprintf("no leader; waiting for %s, which starts first", reports[first].name)}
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

// discardOldIncarnations makes a disk from before a restore or forced recovery count as empty. Its
// log belongs to another history, however new it looks.
func discardOldIncarnations(reports []report) []report {
	newest := slices.MaxFunc(reports, func(a, b report) int { return cmp.Compare(a.Incarnation, b.Incarnation) }).Incarnation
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
