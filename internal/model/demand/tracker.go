// Package demand measures, in a gateway, the disk work that each video causes.
package demand

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const (
	maxVideos = 1 << 16
	// maxHotVideos videos of a report have positions, for at most maxPositions reads each.
	maxHotVideos = 64
	maxPositions = 1 << 13
	// maxUnpairedVideos videos of a report have Demand.UnpairedMisses.
	maxUnpairedVideos = 256
	// maxBuffer limits the buffer that is reported, because a longer one is not shared with others.
	maxBuffer = 30 * time.Second
	// maxRequestDuration is the time after which players have abandoned a request.
	maxRequestDuration = 20 * time.Second
	// timeConstant is that of the recent counts.
	timeConstant = 4 * time.Second
	// reportTimeout is the age at which counts that no controller collected are discarded.
	reportTimeout = 5 * time.Second
	// Viewers are stalling if more than maxLateFraction of the recent requests were late, and
	// more than chanceLateCount.
	maxLateFraction, chanceLateCount = 0.01, 3
)

// Tracker counts requests by video in bounded memory. It is safe for concurrent use.
type Tracker struct {
	now func() time.Time
	id  uint64

	// mutex guards the following fields, and all videoCounts.
	mutex         sync.Mutex
	videos        map[video.Version]*videoCounts
	intervalStart time.Time
	viewers       model.ViewerProfile
	viewing       *model.Viewing
	reads         model.ReadProfile
	streams       streamSet
	wheel         wheel
	recent        lateness
	// recentBytes is recent.requests, weighted by the videos' objectBytes.
	recentBytes float64
	// recentSeconds is the time before intervalStart that recent covers, with the same decay.
	recentSeconds float64
	// mostLate is the highest number of recent late requests of one video.
	mostLate float64
}

type videoCounts struct {
	report         model.VideoDemand
	objectBytes    float64 // EstimateObjectBytes
	positions      []uint32
	recent         lateness
	pendingCount   int // changes in the wheel, and requests in progress
	unpairedMisses float32
}

type lateness struct{ requests, late float64 }

func (l *lateness) isStalling() bool { return l.late > chanceLateCount+maxLateFraction*l.requests }

func (l *lateness) decay(factor float64) { l.requests, l.late = factor*l.requests, factor*l.late }

// NewTracker returns a Tracker that reads the time from now, normally time.Now.
func NewTracker(now func() time.Time) *Tracker {
	start := now()
	return &Tracker{now: now, id: rand.Uint64(), videos: map[video.Version]*videoCounts{}, streams: streamSet{}, intervalStart: start, wheel: wheel{origin: start}}
}

// Delivery is one object that a viewer has received, from any source.
type Delivery struct {
	ObjectIndex int
	Position    time.Duration // media time
	// Duration is the media time that the object adds, and Runs are those of its package, if any.
	Duration time.Duration
	Runs     []video.Run
	Work     model.DiskWork
	PlayedAt time.Time
	// IsAuxiliary marks a request that adds no media time: one that failed, for an init segment, or for the
	// audio of an object that holds the video too.
	IsAuxiliary bool
	// IsExcess marks a request that admission has not granted. It commits no capacity, and its reads are no foreground work.
	IsExcess bool
	// IsFirst marks a stream's first request that no CDN has served.
	IsFirst bool
}

func (d *Delivery) classifyRun() (class model.RunClass) {
	if index := slices.IndexFunc(d.Runs, func(run video.Run) bool { return run.Segments.Contains(d.ObjectIndex) }); index >= 0 {
		class = model.ClassifyRun(d.Runs, index)
	}
	return class
}

// getPairingSign returns 1 for the video of a package with auxiliary runs, -1 for those runs, and otherwise 0.
func (d *Delivery) getPairingSign() float32 {
	index := slices.IndexFunc(d.Runs, func(run video.Run) bool { return run.Segments.Contains(d.ObjectIndex) })
	switch {
	case index < 0 || !slices.ContainsFunc(d.Runs, func(run video.Run) bool { return run.IsAuxiliary }):
		return 0
	case d.Runs[index].IsAuxiliary:
		return -1
	}
	return 1
}

// getViewing requires the mutex.
func (t *Tracker) getViewing() *model.Viewing {
	if t.viewing == nil {
		t.viewing = &model.Viewing{Starts: map[string]uint32{}}
	}
	return t.viewing
}

// RecordDelivery counts an object. Its disk work is spread over the time for which its window plays.
func (t *Tracker) RecordDelivery(placement *video.Placement, delivery Delivery) {
	if delivery.IsExcess {
		return
	}
	work, windowLength := delivery.Work, max(delivery.Work.WindowLength, 1)
	request, reads := model.Traffic{Requests: 1}, work.CountTraffic()
	position := float64(min(max(delivery.Position, 0), placement.Duration)) / float64(max(placement.Duration, 1))
	segmentDuration := placement.Duration / time.Duration(max(placement.SegmentCount, 1))
	t.update(placement, func(counts *videoCounts, now time.Time) {
		if delivery.IsFirst {
			t.getViewing().Starts[placement.ID]++
			t.viewing.Profile.AddStart(placement.Duration)
		}
		addTraffic := func(traffic model.Traffic, objectCount int) {
			counts.report.Delivered.Add(traffic, 1)
			duration := max((time.Duration(objectCount) * segmentDuration).Round(slotDuration), slotDuration)
			added := change{counts: counts, traffic: traffic, unpairedMisses: delivery.getPairingSign() * traffic.Misses, factor: float32(1 / duration.Seconds())}
			t.wheel.schedule(added, delivery.PlayedAt, duration)
		}
		if !delivery.IsAuxiliary {
			addTraffic(request, 1)
			t.getViewing().Profile.AddSegment(placement.Duration, delivery.classifyRun(), delivery.Position, delivery.Duration)
			counts.recent.requests++
			t.recent.requests++
			t.recentBytes += counts.objectBytes
			t.viewers.AddRead(min(max(delivery.PlayedAt.Sub(now), 0), maxBuffer).Seconds(), (placement.Duration - delivery.Position).Seconds())
		}
		t.reads.AddWork(work, position)
		if work.Operations > 0 {
			addTraffic(reads, windowLength)
			for offset := range min(windowLength, maxPositions-len(counts.positions)) {
				counts.positions = append(counts.positions, uint32(delivery.ObjectIndex+offset))
			}
		}
	})
}

// Request is a request that may outlast its viewer's buffer. The zero value is any other.
type Request struct {
	waiting             change
	arrivedAt, playedAt time.Time
}

// SegmentRequest describes the arrival of a request.
type SegmentRequest struct {
	StreamID uint64
	// IsFirst marks the first request after a start on this gateway.
	IsFirst bool
	// Remaining is the media time after the segment.
	Remaining time.Duration
	// PlayedAt is when the viewer's buffer runs out.
	ArrivedAt, PlayedAt time.Time
}

// BeginRequest notes a request. The caller must pass the result to EndRequest.
func (t *Tracker) BeginRequest(placement *video.Placement, arrived SegmentRequest) (request Request) {
	t.update(placement, func(counts *videoCounts, _ time.Time) {
		t.streams.recordRequest(arrived, placement.Duration, counts.report.Playing)
		if arrived.PlayedAt.Sub(arrived.ArrivedAt) < maxRequestDuration {
			request = Request{change{counts: counts, waitingRate: 1.0 / video.SegmentSeconds, factor: 1}, arrived.ArrivedAt, arrived.PlayedAt}
			t.wheel.insert(request.waiting, t.wheel.countSlotsUntil(arrived.PlayedAt))
			counts.pendingCount++
		}
	})
	return request
}

// EndRequest notes the end of a request, successful or not. It is late if the viewer's buffer has
// run out, and it has taken longer than a start may.
func (t *Tracker) EndRequest(request Request) {
	counts := request.waiting.counts
	if counts == nil {
		return
	}
	now := t.now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request.waiting.factor = -1
	t.wheel.insert(request.waiting, t.wheel.countSlotsUntil(request.playedAt))
	counts.pendingCount--
	if now.After(request.playedAt) && now.Sub(request.arrivedAt).Seconds() > model.StartupSeconds {
		counts.recent.late++
		t.recent.late++
		t.mostLate = max(t.mostLate, counts.recent.late)
	}
}

// RecordAttempt counts a start, whether or not it will be admitted.
func (t *Tracker) RecordAttempt(placement *video.Placement) {
	t.update(placement, func(counts *videoCounts, _ time.Time) {
		counts.report.OfferedRate += float32(EstimateViewerRate(placement))
	})
}

// RecordStart counts an admitted start.
func (t *Tracker) RecordStart(placement *video.Placement) {
	rate := float32(EstimateViewerRate(placement))
	t.update(placement, func(counts *videoCounts, now time.Time) {
		counts.report.AdmittedRate += rate
		t.wheel.schedule(change{counts: counts, startingRate: rate, factor: 1}, now, model.StartupSeconds*time.Second)
	})
}

// IsStalling reports whether the viewers of this video are stalling, or those of several others.
// The latter also covers the limits that are not disks, such as the network.
func (t *Tracker) IsStalling(placement *video.Placement) (isStalling bool) {
	t.update(placement, func(counts *videoCounts, _ time.Time) {
		isStalling = counts.recent.isStalling() || t.areSeveralStalling()
	})
	return isStalling
}

// AreSeveralVideosStalling reports whether IsStalling holds for every video.
func (t *Tracker) AreSeveralVideosStalling() bool {
	now := t.now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advance(now)
	return t.areSeveralStalling()
}

// areSeveralStalling requires the mutex.
func (t *Tracker) areSeveralStalling() bool {
	others := lateness{requests: t.recent.requests, late: t.recent.late - t.mostLate}
	return others.isStalling()
}

// RequestRates are objects per second, of all videos of one gateway.
type RequestRates struct {
	// Committed adds the viewers who are starting or waiting to Playing.
	Playing, Committed float64
	// Missed is Committed without the objects that caches serve.
	Missed float64
	// Delivered is a recent average. It includes the filling of buffers.
	Delivered float64
	// These are Committed and Delivered in bytes per second, by EstimateObjectBytes.
	CommittedBytes, DeliveredBytes float64
}

// GetRequestRates returns the present rates.
func (t *Tracker) GetRequestRates() RequestRates {
	now := t.now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advance(now)
	seconds := max(t.recentSeconds+now.Sub(t.intervalStart).Seconds(), 1)
	return RequestRates{
		Playing: t.wheel.playingRate, Committed: t.wheel.playingRate + t.wheel.unservedRate, Missed: t.wheel.missRate + t.wheel.unservedRate,
		Delivered: t.recent.requests / seconds, CommittedBytes: t.wheel.byteRate, DeliveredBytes: t.recentBytes / seconds,
	}
}

// GetReportAge returns the time since the last report.
func (t *Tracker) GetReportAge() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.now().Sub(t.intervalStart)
}

// update calls edit under the mutex, unless the video is new and the tracker is full.
func (t *Tracker) update(placement *video.Placement, edit func(*videoCounts, time.Time)) {
	now := t.now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advance(now)
	counts := t.videos[placement.Version]
	if counts == nil {
		if len(t.videos) == maxVideos {
			return
		}
		counts = &videoCounts{report: model.VideoDemand{Reference: placement.Reference()}, objectBytes: EstimateObjectBytes(placement)}
		t.videos[placement.Version] = counts
	}
	edit(counts, now)
}

// advance requires the mutex.
func (t *Tracker) advance(now time.Time) {
	t.wheel.advance(now)
	if now.Sub(t.intervalStart) > reportTimeout {
		t.streams.takeCounts(now)
		t.endInterval(now)
	}
}

// TakeReport returns the demand since the previous report. The caller sets CacheBytes.
func (t *Tracker) TakeReport() model.Demand {
	now := t.now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.wheel.advance(now)
	active := slices.SortedFunc(maps.Values(t.videos), func(a, b *videoCounts) int {
		if order := cmp.Compare(b.report.Delivered.Misses+b.report.Playing.Misses, a.report.Delivered.Misses+a.report.Playing.Misses); order != 0 {
			return order
		}
		return cmp.Compare(a.report.Reference.ID, b.report.Reference.ID)
	})
	result := model.Demand{Source: t.id, Viewers: t.viewers, Viewing: t.viewing, Interval: now.Sub(t.intervalStart), Videos: make([]model.VideoDemand, len(active))}
	result.Streams, result.Reads = t.streams.takeCounts(now), t.reads
	result.ObjectBytes = make([]float32, len(active))
	for i, counts := range active {
		result.Videos[i], result.ObjectBytes[i] = counts.report, float32(counts.objectBytes)
		if i < maxHotVideos {
			result.Videos[i].Positions = countPositions(counts.positions)
		}
		if i < maxUnpairedVideos {
			result.UnpairedMisses = append(result.UnpairedMisses, counts.unpairedMisses)
		}
	}
	t.endInterval(now)
	return result
}

func (t *Tracker) endInterval(now time.Time) {
	decay := math.Exp(-now.Sub(t.intervalStart).Seconds() / timeConstant.Seconds())
	t.recentSeconds = decay * (t.recentSeconds + now.Sub(t.intervalStart).Seconds())
	t.intervalStart, t.viewers, t.viewing, t.reads = now, model.ViewerProfile{}, nil, model.ReadProfile{}
	t.recent.decay(decay)
	t.recentBytes *= decay
	t.mostLate *= decay
	for version, counts := range t.videos {
		counts.report.Delivered, counts.report.OfferedRate, counts.report.AdmittedRate = model.Traffic{}, 0, 0
		counts.positions = counts.positions[:0]
		counts.recent.decay(decay)
		if counts.pendingCount == 0 && counts.recent.late < 1 {
			delete(t.videos, version)
		}
	}
}

func countPositions(objectIndexes []uint32) []model.ObjectReads {
	slices.Sort(objectIndexes)
	var result []model.ObjectReads
	for i, index := range objectIndexes {
		if i == 0 || index != objectIndexes[i-1] {
			result = append(result, model.ObjectReads{Index: index})
		}
		result[len(result)-1].Reads++
	}
	return result
}
