package planner

import "github.com/sovira/vodstore/internal/format/video"

// Each pause makes other disks read the rest of the paused server's windows. A pause that keeps moving therefore adds
// that server's load once for every rereadSeconds of a window (journal/bugs/rotating_pause.md).
const rereadSeconds, maxRereadReserve = 16, 0.26

// computeReserve returns the fraction of its limit that admission keeps free. It requires planShedding.
func (p *Planner) computeReserve() float64 { return p.statistics.Shedding.Reserve }

// computeUnshedReserve returns the reserve for viewers who cannot shed. The default covers a pause that keeps
// moving to another server, except in a small fleet with long windows, where the reserve grows in proportion.
func (p *Planner) computeUnshedReserve() float64 {
	// The limit already allows for the fallback from read replicas.
	fragmentShare := (p.videos.reads.countCopiesPerMiss() - 1) / (video.DataFragments - 1)
	rereadLoad := fragmentShare * p.pausedShare * p.totals.windowSeconds / rereadSeconds
	configured := p.config.AdmissionReserve
	return max(configured, min(configured/DefaultConfig.AdmissionReserve, 1)*min(rereadLoad/(1+rereadLoad), maxRereadReserve))
}
