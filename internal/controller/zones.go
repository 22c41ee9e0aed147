package controller

import (
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// findZoneExcess returns the index of a home in a zone that has more than MaxPerZone, or -1.
func findZoneExcess(homes *[video.TotalFragments]video.Copy, view *fleetView) int {
	var zones [video.TotalFragments]string
	for index, home := range homes {
		zones[index] = view.get(home.Node).Zone
		earlierCount := 0
		for _, zone := range zones[:index] {
			if zone != "" && zone == zones[index] {
				earlierCount++
			}
		}
		if earlierCount >= optimizer.MaxPerZone {
			return index
		}
	}
	return -1
}

// fitsZone reports whether the home of target's fragment can move to target's node under the zone rule.
func fitsZone(homes *[video.TotalFragments]video.Copy, target video.Copy, view *fleetView) bool {
	zone, count := view.get(target.Node).Zone, 0
	for _, home := range homes {
		if home.Fragment != target.Fragment && view.get(home.Node).Zone == zone {
			count++
		}
	}
	return zone == "" || count < optimizer.MaxPerZone
}

// countPlaceable returns how many nodes can store byteCount bytes, and how many fragments of one
// version they can take under the zone rule.
func countPlaceable(view *fleetView, byteCount int64) (nodeCount, fragmentCount int) {
	zoneCounts := map[string]int{}
	for _, server := range view.registered {
		if server.canStore(byteCount) {
			nodeCount++
			if zoneCounts[server.Zone]++; server.Zone == "" || zoneCounts[server.Zone] <= optimizer.MaxPerZone {
				fragmentCount++
			}
		}
	}
	return nodeCount, fragmentCount
}
