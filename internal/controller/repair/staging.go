package repair

import (
	"context"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
)

// staging lets one target decode all lost fragments of a version. The other targets then copy theirs
// from it, which costs each of them 3 transfers of a fragment instead of 9 (journal/staged-repair.md).
type staging struct {
	// jobIndexes has the decoding job, and then those that wait for it. It is empty without staging.
	jobIndexes []int
	decoded    chan struct{}
	release    func()
}

// beginStaging modifies jobs. The caller must call release once all have ended.
func (r *Repairer) beginStaging(ctx context.Context, state *versionState, jobs []mover.Job) staging {
	var indexes []int
	for index, job := range jobs {
		if job.Purpose == mover.PurposeRepair && state.needsDecoding(job.Target.Fragment) && len(indexes) < video.ParityFragments {
			indexes = append(indexes, index)
		}
	}
	// The margin keeps temporary copies from evicting read replicas.
	if len(indexes) < 2 || !state.view.Get(jobs[indexes[0]].Target.Node).CanStore(2*int64(len(indexes))*state.FragmentBytes) {
		return staging{release: func() {}}
	}
	decoder := &jobs[indexes[0]]
	var staged []video.Copy
	for _, index := range indexes[1:] {
		staged = append(staged, video.Copy{Node: decoder.Target.Node, Fragment: jobs[index].Target.Fragment, ID: video.NewCopyID()})
	}
	release, err := r.config.Mover.BeginStaging(ctx, state.Reference(), staged)
	if err != nil { // The jobs report it, if it lasts.
		return staging{release: release}
	}
	decoder.Staged = staged
	for position, index := range indexes[1:] {
		jobs[index].UnreferencedCopies = append(slices.Clip(jobs[index].UnreferencedCopies), staged[position])
	}
	return staging{jobIndexes: indexes, decoded: make(chan struct{}), release: release}
}

// enter waits until a job may begin. If the decoding job has failed, the others decode by themselves.
func (s staging) enter(jobIndex int) (leave func()) {
	switch position := slices.Index(s.jobIndexes, jobIndex); {
	case position == 0:
		return func() { close(s.decoded) }
	case position > 0:
		<-s.decoded
	}
	return func() {}
}

// needsDecoding reports whether no file has most blocks of fragment. A corrupt one does.
func (v *versionState) needsDecoding(fragment uint8) bool {
	return !slices.ContainsFunc(slices.Concat(v.ListCopies(), v.unreferenced), func(stored video.Copy) bool {
		return stored.Fragment == fragment && stored.Range.IsWhole() && v.getLevel(stored) >= health.Unknown && v.known.Get(stored) != api.CopyMissing
	})
}
