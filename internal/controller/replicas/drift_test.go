package replicas

import (
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
)

// BenchmarkDrift simulates four weeks of random views without a limit on replacements. For the last two it reports
// their cost on a 10 TB disk, and the share of the possible saving that the replicas achieve at the true view rates.
func BenchmarkDrift(b *testing.B) {
	// Each video's view rate is a random walk, which changes by a factor of e^weeklyDrift in a typical week.
	const passesPerWeek, weeklyDrift, diskBytes = 21, 0.5, 10e12
	l, random := newLibrary(6000), rand.New(rand.NewPCG(1, 1))
	l.setZipfViews()
	l.maxCopyCount = 1
	var viewRates []float64
	for index := range l.versions {
		weeklyViews := 0.35 * l.versions[index].views // a mean of 15
		viewRates, l.versions[index].views = append(viewRates, weeklyViews/passesPerWeek), replica.PriorViews+weeklyViews
	}
	var written nodeUsage
	var savedSeconds, possibleSeconds float64
	isKnown := map[video.CopyID]bool{}
	for passIndex := range 4 * passesPerWeek {
		if passIndex == 2*passesPerWeek {
			written, savedSeconds, possibleSeconds = nodeUsage{}, 0, 0
		}
		l.runPass(0.05)
		for index := range l.versions {
			version := &l.versions[index]
			viewRates[index] *= math.Exp(weeklyDrift / math.Sqrt(passesPerWeek) * random.NormFloat64())
			version.views += distuv.Poisson{Lambda: viewRates[index], Src: random}.Rand() - (version.views-replica.PriorViews)/passesPerWeek
			for _, extra := range version.Extras {
				if !isKnown[extra.ID] {
					isKnown[extra.ID], written = true, written.add(nodeUsage{count: 1, bytes: version.EstimateCopyBytes(extra)}, 1)
				}
			}
			for _, part := range version.ranges {
				seconds := viewRates[index] * part.Gain * float64(part.Bytes)
				possibleSeconds, savedSeconds = possibleSeconds+seconds, savedSeconds+seconds*float64(countReplicas(version.Placement, part.Objects).primary)
			}
		}
	}
	diskCount := float64(l.sumTotals().storedBytes) / diskBytes
	b.ReportMetric(100*replica.EstimateCopySeconds(hardDisk, written.count, written.bytes)/diskCount/(2*viewLifetime.Seconds()), "disk-time-%")
	b.ReportMetric(100*float64(written.bytes)/(0.05*diskCount*diskBytes)/14, "bytes-%/day")
	b.ReportMetric(100*float64(written.count)/float64(len(l.versions))/14, "files/100-videos/day")
	b.ReportMetric(100*savedSeconds/possibleSeconds, "saving-%")
}
