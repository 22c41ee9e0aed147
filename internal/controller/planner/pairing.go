package planner

import "github.com/sovira/vodstore/internal/model"

// maxAuxiliaryCostRatio bounds the disk time of an audio segment over that of its video segment.
const maxAuxiliaryCostRatio = 0.2

// sumUnpairedMisses returns the sum of the gateways' latest Demand.UnpairedMisses for each video.
func (t *videoTable) sumUnpairedMisses() map[*videoState]float64 {
	sums := map[*videoState]float64{}
	for _, report := range t.lastReports {
		for index, misses := range report.UnpairedMisses[:min(len(report.UnpairedMisses), len(report.states))] {
			if misses != 0 {
				sums[report.states[index]] += float64(misses)
			}
		}
	}
	return sums
}

// computePairingFactor returns the cost of a miss of any request over that of the present misses. A cache prefers
// a ladder's audio, which all its viewers request, and so leaves the disks the expensive half of the objects.
func computePairingFactor(playing model.Traffic, unpairedMisses float64) float64 {
	misses := max(0, float64(playing.Misses))
	cachedAudio := max(0, min(unpairedMisses, misses, float64(playing.Requests)-misses))
	return (misses + maxAuxiliaryCostRatio*cachedAudio + viewerRate) / (misses + cachedAudio + viewerRate)
}
