package prediction

import (
	"cmp"
	"math"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// These describe a cluster near its capacity (journal/capacity-prediction.md).
const (
	// pacedBuffer is the mean buffer of a player that would fill a longer one. Pacing slows the
	// player of a ladder less.
	pacedBuffer, pacedLadderBuffer = 36 * time.Second, 60 * time.Second
	// savedSeekFraction of the seek time is saved by seek order.
	savedSeekFraction = 0.8
	// usableFraction of the disk time is left by hedges, truncated windows and fluctuations of the load.
	usableFraction = 0.92
	// startOperations read the manifest and the headers, and hedge the first segment.
	startOperations  = 4
	leaveProbability = 0.03
)

const sampledSessionCount = 4000

// run is consecutive objects of one rendition that a viewer fetches.
type run struct {
	blockBytes                   int
	fetchedCount, remainingCount int
}

// audienceSample is what a sample of sessions fetches.
type audienceSample struct {
	runs                       []run
	watchSeconds, fetchedBytes float64
	sessionCount               int
}

func sampleAudience(s *scenario.Scenario) (sample audienceSample) {
	reduced := *s
	reduced.Premieres, reduced.LoadChanges, reduced.Warmup, reduced.Ramp = nil, nil, 0, 0
	generated := workload.New(&reduced)
	generated.Population, generated.ArrivalRate = 0, sampledSessionCount
	for _, session := range generated.ListSessions(workload.Shard{Count: 1}, time.Second) {
		source, buffer := session.Video, session.ComputeBuffer(s.ByteScale, session.Rung)
		sample.sessionCount++
		for _, span := range session.Spans {
			sample.watchSeconds += span.Watch.Seconds()
			remainingCount := source.SegmentCount - span.FirstSegment
			if !source.IsLadder() {
				sample.addRun(source.Renditions[0], span.CountFetched(source, min(buffer, pacedBuffer), span.Watch), remainingCount)
				continue
			}
			count := span.CountFetched(source, min(buffer, pacedLadderBuffer), span.Watch)
			sample.addRun(source.Renditions[len(source.Renditions)-1], count, remainingCount)
			rungLength := cmp.Or(scenario.CountSegments(s.Catalog.Ladder.SwitchInterval), count)
			for offset := 0; offset < count; offset += rungLength {
				sample.addRun(source.Renditions[session.Rung], min(rungLength, count-offset), remainingCount-offset)
			}
		}
		if source.IsLadder() { // A player begins on a lower rung.
			sample.addRun(source.Renditions[max(session.Rung-1, 0)], 1, source.SegmentCount)
		}
	}
	return sample
}

func (a *audienceSample) addRun(rendition workload.Rendition, fetchedCount, remainingCount int) {
	a.runs = append(a.runs, run{max(1, rendition.SegmentBytes/video.DataFragments), fetchedCount, remainingCount})
	a.fetchedBytes += float64(fetchedCount * rendition.SegmentBytes)
}

// computeUsage returns the disk time per second and the window memory of one uncached viewer.
func (a *audienceSample) computeUsage(disk selection.BlockReport) (diskSeconds, memoryBytes float64) {
	operationCount, byteCount := float64(startOperations*a.sessionCount), 0.0
	lengths := map[int]int{}
	for _, fetched := range a.runs {
		if lengths[fetched.blockBytes] == 0 {
			offsets := make([]int64, 4096)
			for index := range offsets {
				offsets[index] = int64(index * fetched.blockBytes)
			}
			lengths[fetched.blockBytes] = selection.ComputeWindowLength(disk, selection.Run{Offsets: offsets})
		}
		length, objectBytes := min(lengths[fetched.blockBytes], fetched.remainingCount), float64(video.DataFragments*fetched.blockBytes)
		windowCount := (fetched.fetchedCount + length - 1) / length
		operationCount += float64(video.DataFragments * windowCount)
		byteCount += objectBytes * float64(min(windowCount*length, fetched.remainingCount))
		// The objects that fill the buffer are requested at once.
		memoryBytes += objectBytes * float64((length-1)*max(1, fetched.fetchedCount-scenario.CountSegments(scenario.PacedBuffer))) / 2
	}
	return (operationCount*disk.Positioning.Seconds() + byteCount*disk.SecondsPerByte) / a.watchSeconds, memoryBytes * video.SegmentSeconds / a.watchSeconds
}

// countUncachedViewers returns the viewers that the fleet's disks carry with memoryBytes for windows.
func (a *audienceSample) countUncachedViewers(s *scenario.Scenario, memoryBytes float64) (viewers, usedBytes float64) {
	evaluate := func(logSizeFactor float64) float64 {
		viewers, usedBytes = 0, 0
		for _, group := range s.Fleet {
			positioning := (group.Fastest+group.Slowest)/2 + time.Duration(group.HiccupProbability*float64(group.Hiccup)-savedSeekFraction*float64(group.Seek))
			diskSeconds, viewerBytes := a.computeUsage(selection.BlockReport{
				Positioning: positioning, SecondsPerByte: 1 / float64(s.ScaleBytes(group.BytesPerSecond)),
				WindowLimits: selection.WindowLimits{SizeFactor: math.Exp(logSizeFactor), LeaveProbability: leaveProbability},
			})
			groupViewers := usableFraction * float64(group.Servers*group.Channels) / diskSeconds
			viewers, usedBytes = viewers+groupViewers, usedBytes+groupViewers*viewerBytes
		}
		return usedBytes - memoryBytes
	}
	evaluate(model.FindRoot(0, 15, evaluate))
	return viewers, usedBytes
}
