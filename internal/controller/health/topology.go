package health

import (
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// Topology is what the zones of the storage nodes allow.
type Topology struct {
	// HasZones means that the nodes that are not being drained are in more than one zone.
	HasZones bool
	// RegisteredLimit is the most fragments of a version in one zone when all those nodes accept copies.
	RegisteredLimit int
	// CurrentLimit is the same for the nodes that accept copies now, and at least RegisteredLimit.
	CurrentLimit int
}

func computeTopology(view *View) Topology {
	registered, writable := optimizer.ZoneSizes{}, optimizer.ZoneSizes{}
	for _, server := range view.Registered {
		if !server.IsLeaving() {
			registered[server.Zone]++
		}
		if server.CanStore(0) {
			writable[server.Zone]++
		}
	}
	if len(registered) <= 1 {
		return Topology{false, video.TotalFragments, video.TotalFragments}
	}
	registeredLimit, _ := registered.GetLimit()
	currentLimit, _ := writable.GetLimit()
	if view.CountWritable() < video.TotalFragments {
		currentLimit = video.TotalFragments
	}
	return Topology{true, registeredLimit, max(registeredLimit, currentLimit)}
}
