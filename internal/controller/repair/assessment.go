package repair

import (
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// EndangeredMissingCount is the number of missing fragments at which repair no longer waits.
const EndangeredMissingCount = video.ParityFragments - 1

// replacement is a home that has to be replaced.
type replacement struct {
	fragment uint8
	purpose  mover.Purpose
}

// assessment is what one version needs.
type assessment struct {
	missingCount  int // homes that are bad or unavailable
	replacements  []replacement
	restoredHomes []video.Copy // displaced homes that have returned
	retiredExtras []video.Copy
	awaitsHome    bool // a displaced home is about to return
}

// versionState is a placement with what is known of its copies.
type versionState struct {
	*video.Placement
	view  *health.View
	known health.CopyStates
	// unreferenced lists other files of the version, which may serve as sources.
	unreferenced []video.Copy
}

func (v *versionState) getLevel(stored video.Copy) health.Level {
	return v.view.GetCopyLevel(v.Version, stored)
}

func (v *versionState) isReadable(stored video.Copy) bool {
	return v.getLevel(stored) >= health.Unknown && !v.known.IsBad(stored)
}

// canBecomeHome reports whether stored would restore zone tolerance, now or when it returns.
func (v *versionState) canBecomeHome(homes *homeSet, stored video.Copy) bool {
	return v.view.Get(stored.Node).Mode == cluster.ModeActive && !v.known.IsBad(stored) && restoresZoneTolerance(homes, stored, v.view)
}

// assess decides which copies to replace, restore or remove.
func (v *versionState) assess() (needs assessment) {
	homes := v.Homes
	for _, extra := range v.Extras {
		switch {
		case !mover.IsDisplacedHome(extra):
			if v.getLevel(extra) == health.Lost || v.view.Get(extra.Node).IsLeaving() || v.known.IsBad(extra) {
				needs.retiredExtras = append(needs.retiredExtras, extra)
			}
		case !v.canBecomeHome(&v.Homes, extra):
			needs.retiredExtras = append(needs.retiredExtras, extra)
		case v.getLevel(extra) == health.Up && v.canBecomeHome(&homes, extra):
			homes[extra.Fragment], needs.restoredHomes = extra, append(needs.restoredHomes, extra)
		default:
			needs.awaitsHome = needs.awaitsHome || v.view.IsZoneReturning(v.view.Get(extra.Node).Zone)
		}
	}
	v.assessHomes(&homes, &needs)
	if needs.missingCount > video.ParityFragments {
		needs.retiredExtras = nil // One of them may hold the only instance of some blocks.
	}
	return needs
}

func (v *versionState) assessHomes(homes *homeSet, needs *assessment) {
	sourceCount := 0
	for _, home := range homes {
		if !v.isReadable(home) {
			needs.missingCount++
		}
		// A corrupt copy still has intact blocks, which are checked one by one.
		if v.getLevel(home) >= health.Unknown && v.known.Get(home) != api.CopyMissing {
			sourceCount++
		}
	}
	isUrgent := v.isUrgent(homes, needs.missingCount)
	for _, home := range homes {
		server, next := v.view.Get(home.Node), replacement{home.Fragment, mover.PurposeRepair}
		switch {
		case v.isReadable(home) && server.IsLeaving():
			next.purpose = mover.PurposeDrain
		case v.isReadable(home):
			continue
		case v.getLevel(home) == health.Down && !server.IsLeaving() && (!isUrgent || v.view.IsDownForMaintenance(server)):
			continue
		}
		isWholeSource := func(other video.Copy) bool {
			return other.Fragment == home.Fragment && other.Range.IsWhole() && v.isReadable(other)
		}
		if v.isReadable(home) || sourceCount >= video.DataFragments || slices.ContainsFunc(slices.Concat(v.unreferenced, v.Extras), isWholeSource) {
			needs.replacements = append(needs.replacements, next)
		}
	}
}

// isUrgent reports whether the version cannot wait for the repair delay. The outage of a zone is one
// fault, however many nodes it has, so a version that keeps redundancy through it waits.
func (v *versionState) isUrgent(homes *homeSet, missingCount int) bool {
	if missingCount != EndangeredMissingCount || v.view.IsSettling {
		return missingCount > EndangeredMissingCount && !v.view.IsSettling
	}
	first := slices.IndexFunc(homes[:], func(home video.Copy) bool { return !v.isReadable(home) })
	zone := v.view.Get(homes[first].Node).Zone
	return zone == "" || !fitsZone(homes, homes[first], v.view, optimizer.MaxPerZone) ||
		slices.ContainsFunc(homes[:], func(home video.Copy) bool { return !v.isReadable(home) && v.view.Get(home.Node).Zone != zone })
}

func (a *assessment) getPriority() priority {
	switch {
	case a.missingCount > video.ParityFragments:
		return priorityRepair // likely to fail, so it must not delay the versions that can be saved
	case slices.ContainsFunc(a.replacements, func(next replacement) bool { return next.purpose == mover.PurposeRepair }):
		return getRepairPriority(a.missingCount)
	case len(a.replacements)+len(a.restoredHomes)+len(a.retiredExtras) > 0:
		return priorityDrain
	}
	return priorityRebalance
}

// isComplete reports whether the version's homes are all readable and need no change.
func (a *assessment) isComplete() bool {
	return a.missingCount+len(a.replacements)+len(a.restoredHomes) == 0 && !a.awaitsHome
}

func containsCopy(copies []video.Copy, target video.Copy) bool {
	return slices.ContainsFunc(copies, target.IsSameFile)
}
