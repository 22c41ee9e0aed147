package controller

import (
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// endangeredMissingCount is the number of missing fragments at which repair no longer waits.
const endangeredMissingCount = video.ParityFragments - 1

// replacement is a home that has to be replaced.
type replacement struct {
	fragment uint8
	purpose  purpose
}

// assessment is what one version needs.
type assessment struct {
	missingCount  int // homes that are bad or on a node that is down
	replacements  []replacement
	retiredExtras []video.Copy
}

// assess decides which copies of a placement to replace or remove. strays lists the unreferenced
// copies that may serve as sources.
func assess(placement *video.Placement, view *fleetView, known verdicts, strays []video.Copy) assessment {
	var result assessment
	isReadable := func(candidate video.Copy) bool {
		return view.get(candidate.Node).isAvailable() && !known.isBad(candidate)
	}
	sourceCount := 0
	for _, home := range placement.Homes {
		if !isReadable(home) {
			result.missingCount++
		}
		// A corrupt copy still has intact blocks, which are checked one by one.
		if view.get(home.Node).isAvailable() && known.get(home) != api.CopyMissing {
			sourceCount++
		}
	}
	for _, home := range placement.Homes {
		server, next := view.get(home.Node), replacement{home.Fragment, purposeRepair}
		switch {
		case isReadable(home) && server.IsLeaving():
			next.purpose = purposeDrain
		case isReadable(home):
			continue
		case server.health == healthDown && !server.IsLeaving() && (result.missingCount < endangeredMissingCount || view.isSettling):
			continue
		}
		hasStray := slices.ContainsFunc(strays, func(stray video.Copy) bool { return stray.Fragment == home.Fragment && isReadable(stray) })
		if isReadable(home) || hasStray || sourceCount >= video.DataFragments {
			result.replacements = append(result.replacements, next)
		}
	}
	for _, extra := range placement.Extras {
		server := view.get(extra.Node)
		// While a version is unreadable, an extra copy may hold the only instance of some blocks.
		if (server.health == healthLost || server.IsLeaving() || known.isBad(extra)) && result.missingCount <= video.ParityFragments {
			result.retiredExtras = append(result.retiredExtras, extra)
		}
	}
	return result
}

func (a *assessment) getPriority() priority {
	switch {
	case a.missingCount > video.ParityFragments:
		return priorityRepair // likely to fail, so it must not delay the versions that can be saved
	case slices.ContainsFunc(a.replacements, func(next replacement) bool { return next.purpose == purposeRepair }):
		return getRepairPriority(a.missingCount)
	case len(a.replacements) > 0 || len(a.retiredExtras) > 0:
		return priorityDrain
	}
	return priorityRebalance
}

// isSameFile compares two copies of one version without their ranges, which inventories lack.
func isSameFile(a, b video.Copy) bool {
	return a.Node == b.Node && a.Fragment == b.Fragment && a.ID == b.ID
}

func containsCopy(copies []video.Copy, target video.Copy) bool {
	return slices.ContainsFunc(copies, func(other video.Copy) bool { return isSameFile(other, target) })
}
