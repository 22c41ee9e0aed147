package repair

import (
	"slices"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// homeSet is the homes of one version, by fragment index.
type homeSet = [video.TotalFragments]video.Copy

// countOthersInZone returns how many homes of other fragments are in the zone of stored's node.
func countOthersInZone(homes *homeSet, stored video.Copy, view *health.View) (count int) {
	zone := view.Get(stored.Node).Zone
	if zone == "" {
		return 0
	}
	for _, home := range homes {
		if home.Fragment != stored.Fragment && view.Get(home.Node).Zone == zone {
			count++
		}
	}
	return count
}

// fitsZone reports whether stored's zone has at most limit homes if stored is its fragment's home.
func fitsZone(homes *homeSet, stored video.Copy, view *health.View, limit int) bool {
	return countOthersInZone(homes, stored, view) < limit
}

// findFullestZone returns the most homes in one zone, and the fragment index of one of them.
func findFullestZone(homes *homeSet, view *health.View) (homeCount int, fragment uint8) {
	var zones [video.TotalFragments]string
	for index, home := range homes {
		zones[index] = view.Get(home.Node).Zone
		count := 1
		for _, zone := range zones[:index] {
			if zone != "" && zone == zones[index] {
				count++
			}
		}
		if count > homeCount {
			homeCount, fragment = count, home.Fragment
		}
	}
	return homeCount, fragment
}

// countZoneExcess returns by how many homes a zone of homeCount exceeds what a version can lose.
func countZoneExcess(homeCount int, view *health.View) int {
	if !view.Topology.HasZones {
		return 0
	}
	return max(0, homeCount-optimizer.MaxPerZone)
}

// restoresZoneTolerance reports whether candidate would keep the zone rule as a home, and its
// fragment's present home does not.
func restoresZoneTolerance(homes *homeSet, candidate video.Copy, view *health.View) bool {
	return !slices.ContainsFunc(homes[:], func(home video.Copy) bool { return home.Node == candidate.Node }) &&
		fitsZone(homes, candidate, view, optimizer.MaxPerZone) && !fitsZone(homes, homes[candidate.Fragment], view, optimizer.MaxPerZone)
}
