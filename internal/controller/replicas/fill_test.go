package replicas

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"gonum.org/v1/gonum/interp"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/sovira/vodstore/internal/format/video"
)

// The fill of BenchmarkFill has fillVideoCount ladders under Zipf 0.8 on fillDiskCount disks, which is 10 TB on each.
const fillVideoCount, fillDiskCount, fillBudgetFraction = 6.4e6, 1800, 0.5

// fillPolicy says how fast and in which order a fill copies.
type fillPolicy struct {
	// getByteRate returns the replica bytes per second of a disk that playback uses for the given fraction of its time.
	getByteRate func(utilization float64) float64
	// lentShare of an overloaded disk goes to the files that pay back within paybackFactor times the age of the overload.
	lentShare, paybackFactor       float64
	ordersByVideo, knowsPopularity bool
}

// weightedLibrary is a sample of a library. Version i stands for weights[i] videos, each with viewShares[i] of the views.
type weightedLibrary struct {
	*library
	weights, viewShares []float64
}

func newWeightedLibrary(knowsPopularity bool) weightedLibrary {
	const sampleSize = 900
	l := weightedLibrary{library: newLibrary(sampleSize)}
	l.maxCopyCount = 1
	for index := range l.versions {
		getRank := func(index int) float64 { return 1 + fillVideoCount*math.Pow(float64(index)/sampleSize, 3) }
		weight := getRank(index+1) - getRank(index)
		share := (math.Pow(getRank(index+1), 0.2) - math.Pow(getRank(index), 0.2)) / (math.Pow(fillVideoCount, 0.2) - 1) / weight
		if l.weights, l.viewShares = append(l.weights, weight), append(l.viewShares, share); knowsPopularity {
			l.versions[index].views = 15 * fillVideoCount * share
		}
	}
	return l
}

// measureViewSeconds returns the disk time of a mean view.
func (l weightedLibrary) measureViewSeconds() (seconds float64) {
	for index, version := range l.versions {
		for _, part := range version.ranges {
			gain := part.CacheGain + part.Gain*float64(1-min(1, countReplicas(version.Placement, part.Objects).primary))
			seconds += l.weights[index] * l.viewShares[index] * gain * float64(part.Bytes)
		}
	}
	return seconds
}

// copyFiles ranks the library, and adds up to maxBytes of files from minPriority up. It returns their bytes.
func (l weightedLibrary) copyFiles(maxBytes, minPriority float64, ordersByVideo bool) (copiedBytes float64) {
	var scores scoreHistogram
	var storedBytes, load float64
	for index, version := range l.versions {
		storedBytes += l.weights[index] * float64(video.TotalFragments*version.FragmentBytes)
		l.visitCandidates(version.Placement, version.ranges, version.views, func(next candidate) {
			scores.addBytes(next.score, int64(l.weights[index]*float64(next.Bytes)))
			load += l.weights[index] * version.views * next.CacheGain * float64(next.Bytes)
		})
	}
	l.threshold, l.diskLoad = scores.findThreshold(int64(fillBudgetFraction*storedBytes)), load/fillDiskCount
	type file struct {
		addition
		versionIndex int
	}
	var files []file
	for index, version := range l.versions {
		planned := l.planChanges(version.Placement, version.ranges, version.views)
		if planned.countAddedBytes(version.Placement) < 0 {
			continue
		}
		l.sortAdditions(version, planned.additions)
		for _, next := range planned.additions {
			if ordersByVideo {
				next.priority = version.views
			}
			files = append(files, file{next, index})
		}
	}
	slices.SortStableFunc(files, func(a, b file) int { return cmp.Compare(b.priority, a.priority) })
	for _, next := range files {
		if copiedBytes >= maxBytes || next.priority < minPriority {
			break
		}
		version := l.versions[next.versionIndex]
		next.target.ID = newID(next.target)
		version.Extras = append(version.omitReplica(next.replaced).Extras, next.target)
		copiedBytes += l.weights[next.versionIndex] * float64(version.EstimateCopyBytes(next.target))
	}
	return copiedBytes
}

// simulateFill returns the hours and the bytes for each disk until the disks can carry 90% of the views that they can with
// all replicas, and the mean fraction of those views that was played meanwhile. getDemand is such a fraction too.
func simulateFill(policy fillPolicy, getDemand func(hours float64) float64) (hours, diskBytes, playedFraction float64) {
	const fullUtilization, tickSeconds, stepBytes = 0.97, 300, 50e9
	full := newWeightedLibrary(true)
	full.copyFiles(math.Inf(1), 0, false)
	fullViewSeconds := full.measureViewSeconds()
	l, random := newWeightedLibrary(policy.knowsPopularity), rand.New(rand.NewPCG(1, 1))
	var overloadSeconds, surplusBytes float64
	lentShare := policy.lentShare
	for viewSeconds := l.measureViewSeconds(); viewSeconds > fullViewSeconds/0.9; viewSeconds = l.measureViewSeconds() {
		var viewCount, idleBytes, lentBytes float64
		for startHours := hours; idleBytes+lentBytes < stepBytes && hours-startHours <= hours/4; hours += tickSeconds / time.Hour.Seconds() {
			demand := getDemand(hours) * viewSeconds / fullViewSeconds
			usage := min(demand, 1)
			if idleBytes += tickSeconds * policy.getByteRate(fullUtilization*usage); demand > 1 {
				overloadSeconds, usage = overloadSeconds+tickSeconds, 1-min(lentShare, demand-1)
				lentBytes += tickSeconds * (policy.getByteRate(fullUtilization*usage) - policy.getByteRate(fullUtilization))
			} else {
				overloadSeconds = max(0, overloadSeconds-tickSeconds*(1-usage))
			}
			viewCount += tickSeconds * fillDiskCount * fullUtilization * usage / viewSeconds
		}
		playedFraction += viewCount * fullViewSeconds / fillDiskCount / fullUtilization / time.Hour.Seconds()
		for index := range l.versions {
			if !policy.knowsPopularity {
				l.versions[index].views += distuv.Poisson{Lambda: viewCount*l.viewShares[index] + 1e-9, Src: random}.Rand()
			}
		}
		// A file stands for many, so a step may copy more than it has time for.
		copiedBytes := l.copyFiles(fillDiskCount*(idleBytes-surplusBytes), 0, policy.ordersByVideo) / fillDiskCount
		if surplusBytes += copiedBytes - idleBytes; lentBytes > 0 {
			lentCopyBytes := l.copyFiles(fillDiskCount*(lentBytes-surplusBytes), l.diskLoad/(policy.paybackFactor*overloadSeconds), false) / fillDiskCount
			copiedBytes, surplusBytes = copiedBytes+lentCopyBytes, max(0, surplusBytes+lentCopyBytes-lentBytes)
			// The lent time that no file has used went to viewers.
			playedFraction += max(0, lentBytes-lentCopyBytes) / policy.getByteRate(0) * fullViewSeconds / viewSeconds / time.Hour.Seconds()
		}
		diskBytes += copiedBytes
	}
	return hours, diskBytes, playedFraction / hours
}

func interpolateRates(utilizations, byteRates []float64) func(float64) float64 {
	var curve interp.PiecewiseLinear
	_ = curve.Fit(utilizations, byteRates) // It returns no error, and panics on invalid arguments.
	return curve.Predict
}

// BenchmarkFill calculates how long a full-size cluster without replicas or view counts takes to reach 90% of its capacity.
// The byte rates are measured ones (journal/replica-build-rate.md). Run it with -benchtime 1x.
func BenchmarkFill(b *testing.B) {
	ideal := interpolateRates([]float64{0, 1}, []float64{98e6, 0})
	previous := interpolateRates([]float64{0, 0.63, 0.79, 0.97}, []float64{41e6, 5.5e6, 2.3e6, 0.5e6})
	present := interpolateRates([]float64{0, 0.4, 0.7, 0.8, 0.97}, []float64{60e6, 40e6, 17e6, 10e6, 1e6})
	for demandName, getDemand := range map[string]func(hours float64) float64{
		"overload": func(float64) float64 { return 2 },
		"daily":    func(hours float64) float64 { return 0.55 + 0.35*math.Sin(2*math.Pi*hours/24) },
	} {
		for name, policy := range map[string]fillPolicy{
			"limit-without-viewers":  {getByteRate: func(float64) float64 { return ideal(0) }, knowsPopularity: true},
			"limit-without-refusals": {getByteRate: ideal, knowsPopularity: true},
			"v0.8.0":                 {getByteRate: previous, ordersByVideo: true},
			"more-tasks":             {getByteRate: present, ordersByVideo: true},
			"order-by-file":          {getByteRate: present},
			"lending-1":              {getByteRate: present, lentShare: 0.5, paybackFactor: 1},
			"lending-3":              {getByteRate: present, lentShare: 0.5, paybackFactor: 3},
			"lending-all":            {getByteRate: present, lentShare: 0.5, paybackFactor: 1e6},
		} {
			b.Run(demandName+"/"+name, func(b *testing.B) {
				hours, diskBytes, playedFraction := simulateFill(policy, getDemand)
				b.ReportMetric(hours, "hours")
				b.ReportMetric(diskBytes/1e9, "GB/disk")
				b.ReportMetric(100*playedFraction, "played-%")
			})
		}
	}
}
