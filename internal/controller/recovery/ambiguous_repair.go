package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	concurrentAmbiguousRepairs = 4
	// unrecordedPullFormatLevel is that of control.PullRequest.UnrecordedSince.
	unrecordedPullFormatLevel = 5
	// minObjectBytes estimates the object count of a version without a record, for a timeout.
	minObjectBytes = 16 << 10
)

// AmbiguousRepairer runs in the leading controller. It keeps each fragment of an ambiguous version on an active
// node until the operator decides about it. It writes no record or marker, and deletes nothing.
type AmbiguousRepairer struct {
	Catalog *catalog.Catalog
	Fleet   *health.Fleet
	Logger  *slog.Logger
	// CountUnknownCopies returns the number of files without a record in the last audit.
	CountUnknownCopies func() int

	pacer loop.Pacer
	// repaired is the state of the nodes at the start of the last round without an error.
	repaired atomic.Pointer[map[video.NodeID]holderState]
}

// holderState changes whenever a node may have lost a file, or should give up its files.
type holderState struct {
	isLost, isLeaving, hasDamage bool
	session                      uint64
}

// Run repairs until ctx ends.
func (r *AmbiguousRepairer) Run(ctx context.Context) {
	wait.Repeat(ctx, checkInterval, func() {
		view, states, copyCount := r.Fleet.GetView(), map[video.NodeID]holderState{}, 0
		for _, server := range view.Registered {
			copyCount += server.Status.CopyCount
			states[server.ID] = holderState{server.Level == health.Lost, server.IsLeaving(), len(server.Status.Damaged) > 0, server.Session}
		}
		last := r.repaired.Load()
		if r.CountUnknownCopies() == 0 || last != nil && maps.Equal(*last, states) || !r.pacer.HasWaited(loop.BackgroundFactor) {
			return
		}
		r.pacer.Start(loop.Progress{})
		err := r.repairVersions(ctx, view)
		r.pacer.Finish(copyCount, len(states))
		if loop.LogFailure(ctx, r.Logger, "repairing ambiguous versions", err); err == nil {
			r.repaired.Store(&states)
		}
	})
}

// HasCopiedFilesOf reports whether a draining node's fragments of ambiguous versions are on active nodes too.
func (r *AmbiguousRepairer) HasCopiedFilesOf(server *health.Server) bool {
	last := r.repaired.Load()
	return last != nil && (*last)[server.ID].isLeaving
}

func (r *AmbiguousRepairer) repairVersions(ctx context.Context, view *health.View) error {
	// The files of retired nodes are left to a salvage.
	holders := slices.DeleteFunc(view.ListNodes(), func(node cluster.Node) bool { return node.IsRetired || !view.Get(node.ID).IsUp() })
	list, err := listAmbiguousVersions(ctx, r.Catalog, newNodeSet(r.Fleet.GetClient(), holders))
	if err != nil {
		return err
	} else if list.NodesErr != nil {
		return list.NodesErr
	}
	// A node that is down may return with the missing fragments before the repair delay ends.
	isRepairDue := !slices.ContainsFunc(view.Registered, func(server *health.Server) bool {
		return !server.IsUp() && server.Level > health.Lost && !server.IsLeaving()
	})
	var repairs errgroup.Group
	repairs.SetLimit(concurrentAmbiguousRepairs)
	for _, version := range list.Versions {
		repairs.Go(func() error { return r.repairVersion(ctx, view, version, isRepairDue) })
	}
	return repairs.Wait()
}

func (r *AmbiguousRepairer) repairVersion(ctx context.Context, view *health.View, version *AmbiguousVersion, isRepairDue bool) (err error) {
	intact := slices.DeleteFunc(slices.Clone(version.wholeCopies), func(stored video.Copy) bool {
		return slices.ContainsFunc(view.Get(stored.Node).Status.Damaged, func(damaged control.StoredCopy) bool { return damaged.Key == stored.Key(version.Version) })
	})
	// A fragment on a draining node is copied in any case, because the nodes of the others may return.
	isDecodable := countFragments(intact) >= video.DataFragments
	kept := chooseHomes(nil, slices.DeleteFunc(slices.Clone(intact), func(stored video.Copy) bool { return view.Get(stored.Node).IsLeaving() }))
	request := &control.PullRequest{Fence: r.Fleet.GetFence(), Placement: *version.newPlacement(intact), UnrecordedSince: version.ModifiedAt}
	for _, source := range intact {
		request.Sources = append(request.Sources, view.Get(source.Node).Node)
	}
	for fragment, home := range kept {
		isDraining := slices.ContainsFunc(intact, func(stored video.Copy) bool { return stored.Fragment == home.Fragment })
		target := selectTarget(view, &kept, version)
		if home.Node != 0 || !isDraining && (!isRepairDue || !isDecodable || target == 0) {
			continue
		} else if target == 0 {
			return errors.Join(err, fmt.Errorf("no storage node can take fragment %d of version %s of video %q", fragment, version.Version, version.ID))
		}
		request.Target = video.Copy{Node: target, Fragment: home.Fragment, ID: video.NewCopyID()}
		_, pullErr := health.Call(ctx, r.Fleet, target, health.GetTransferTimeout(int(version.FragmentBytes/minObjectBytes)), control.PullCopy, request)
		err, kept[fragment] = cmp.Or(err, pullErr), request.Target
	}
	if !isDecodable && isRepairDue && err != nil { // A damaged file of a version that cannot be adopted must not block a drain.
		loop.LogFailure(ctx, r.Logger, "copying an ambiguous version with too few fragments", err)
		return nil
	}
	return err
}

// selectTarget returns a random node without one of homes in a zone that has the fewest, or 0.
func selectTarget(view *health.View, homes *homeSet, version *AmbiguousVersion) video.NodeID {
	countsByZone := map[string]int{}
	for _, home := range homes {
		if home.Node != 0 {
			countsByZone[view.Get(home.Node).Zone]++
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(view.Registered), func(server *health.Server) bool {
		return !server.CanStore(version.FragmentBytes) || server.FormatLevel < unrecordedPullFormatLevel || findFragmentOnNode(homes, server.ID) >= 0
	})
	if len(candidates) == 0 {
		return 0
	}
	rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	return slices.MinFunc(candidates, func(a, b *health.Server) int { return countsByZone[a.Zone] - countsByZone[b.Zone] }).ID
}
