// Package demand measures, in a gateway, the storage reads that each video causes.
package demand

import (
	"cmp"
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
	// Deadlines are kept in slots of slotDuration, up to slotCount slots ahead.
	slotDuration    = 250 * time.Millisecond
	slotCount       = 1 << 10
	maxPendingReads = 1 << 20
	// urgentSlack is the time to its deadline under which a read counts as urgent.
	urgentSlack = 5 * time.Second
	// maxBuffer limits the buffer that is reported, because a longer one is not shared with others.
	maxBuffer = 30 * time.Second
	// memory is the time constant of the recent counts.
	memory = 4 * time.Second
	// idleTimeout is the time after which a video without requests is forgotten.
	idleTimeout = 10 * time.Second
	// reportTimeout is the age at which counts that no controller collected are discarded.
	reportTimeout = 5 * time.Second
)

// Tracker counts requests by video in bounded memory. It is safe for concurrent use.
type Tracker struct {
	now func() time.Time
	id  uint64

	mutex         sync.Mutex
	videos        map[video.Version]*videoCounts
	intervalStart time.Time
	viewers       model.ViewerProfile
	// slots is a timing wheel of the times at which the objects that were read start and stop playing.
	slots                                    [slotCount]slot
	origin                                   time.Time
	nextSlot                                 int
	pendingReads                             int
	recentReads, recentUrgent, recentDelayed float64
}

type slot struct {
	starting, ending []*videoCounts
}

type videoCounts struct {
	report                      model.VideoDemand
	positions                   []uint32
	recentRequests, recentReads float64
	lastObject                  int
	lastUse                     time.Time
	// pendingReads counts the objects that have not finished playing, and playing those that have begun.
	pendingReads, playing int
	playSlots             int // for which one object plays
}

// NewTracker returns a Tracker that reads the time from now, normally time.Now.
func NewTracker(now func() time.Time) *Tracker {
	start := now()
	return &Tracker{now: now, id: rand.Uint64(), videos: map[video.Version]*videoCounts{}, intervalStart: start, origin: start}
}

// RecordRequest counts an object that a viewer requested, whether or not it was cached. An object
// that a player requests for both video and audio counts once.
func (t *Tracker) RecordRequest(placement *video.Placement) {
	t.update(placement, func(counts *videoCounts, _ time.Time) { counts.recentRequests++ })
}

// Playback identifies the slots in which an object that is being read will play.
type Playback struct {
	counts             *videoCounts
	firstSlot, endSlot int
}

// RecordRead counts an object that is about to be read from storage nodes. deadline is the time at
// which the viewer's buffer runs out; pass it under every policy.
func (t *Tracker) RecordRead(placement *video.Placement, objectIndex int, deadline time.Time) (playback Playback) {
	t.update(placement, func(counts *videoCounts, now time.Time) {
		counts.report.Reads++
		counts.recentReads++
		counts.lastObject = objectIndex
		if len(counts.positions) < maxPositions {
			counts.positions = append(counts.positions, uint32(objectIndex))
		}
		slack := max(0, deadline.Sub(now))
		remaining := placement.Duration.Seconds() * (1 - float64(objectIndex)/float64(max(placement.ObjectCount, 1)))
		t.viewers.AddRead(min(slack, maxBuffer).Seconds(), remaining)
		t.recentReads++
		if slack < urgentSlack {
			t.recentUrgent++
		}
		if t.pendingReads == maxPendingReads {
			return
		}
		first := t.nextSlot + min(int(slack/slotDuration), slotCount-1-counts.playSlots)
		playback = Playback{counts, first, first + counts.playSlots}
		start, end := &t.slots[playback.firstSlot%slotCount], &t.slots[playback.endSlot%slotCount]
		start.starting, end.ending = append(start.starting, counts), append(end.ending, counts)
		counts.pendingReads++
		t.pendingReads++
	})
	return playback
}

// CancelPlayback removes a failed read from the playback rate, where its retry would count again.
func (t *Tracker) CancelPlayback(playback Playback) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceSlots(t.now())
	if playback.counts == nil || playback.endSlot < t.nextSlot {
		return
	}
	removeOne := func(list *[]*videoCounts) {
		index := slices.Index(*list, playback.counts)
		*list = slices.Delete(*list, index, index+1)
	}
	if playback.firstSlot < t.nextSlot {
		playback.counts.playing--
	} else {
		removeOne(&t.slots[playback.firstSlot%slotCount].starting)
	}
	removeOne(&t.slots[playback.endSlot%slotCount].ending)
	playback.counts.pendingReads--
	t.pendingReads--
}

// RecordDelayedRead notes that a read which was passed to RecordRead succeeded, but only after its
// deadline and after more than model.StartupSeconds.
func (t *Tracker) RecordDelayedRead() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recentDelayed++
}

// RecordStart counts an admitted start that is expected to add readRate object reads per second.
// The admission controller calls it.
func (t *Tracker) RecordStart(placement *video.Placement, readRate float64) {
	t.update(placement, func(counts *videoCounts, _ time.Time) { counts.report.AdmittedRate += float32(readRate) })
}

// RecordRefusal counts a refused start that would have added readRate. The admission controller calls it.
func (t *Tracker) RecordRefusal(placement *video.Placement, readRate float64) {
	t.update(placement, func(counts *videoCounts, _ time.Time) { counts.report.RefusedRate += float32(readRate) })
}

// Activity describes the last seconds of one video on this gateway.
type Activity struct {
	// MissRatio is its reads from storage per requested object; 1 if there were few. Without a cache
	// it reaches 2, when players request the video and the audio of an object separately.
	MissRatio float64
	// LastObject is the index of the object that was read last.
	LastObject int
	// UrgentFraction is the fraction of the reads of all videos that had a near deadline.
	UrgentFraction float64
	// DelayedFraction is the fraction of them that were delayed; 0 if only a few were.
	DelayedFraction float64
}

// GetReportAge returns the time since the last report.
func (t *Tracker) GetReportAge() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.now().Sub(t.intervalStart)
}

// GetActivity returns the recent activity of a video.
func (t *Tracker) GetActivity(placement *video.Placement) Activity {
	activity := Activity{MissRatio: 1, UrgentFraction: 1}
	t.update(placement, func(counts *videoCounts, _ time.Time) {
		const priorMisses, chanceDelays = 2, 5
		activity = Activity{
			MissRatio:       min(2, (counts.recentReads+priorMisses)/(counts.recentRequests+priorMisses)),
			LastObject:      counts.lastObject,
			UrgentFraction:  (t.recentUrgent + 1) / (t.recentReads + 1),
			DelayedFraction: max(0, t.recentDelayed-chanceDelays) / (t.recentReads + 1),
		}
	})
	return activity
}

// update calls change under the mutex, unless the video is new and the tracker is full.
func (t *Tracker) update(placement *video.Placement, change func(*videoCounts, time.Time)) {
	now := t.now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceSlots(now)
	if now.Sub(t.intervalStart) > reportTimeout {
		t.endInterval(now)
	}
	counts := t.videos[placement.Version]
	if counts == nil {
		if len(t.videos) == maxVideos {
			return
		}
		segmentDuration := placement.Duration / time.Duration(max(placement.SegmentCount, 1))
		counts = &videoCounts{
			report:    model.VideoDemand{Reference: placement.Reference()},
			playSlots: min(max(int(segmentDuration.Round(slotDuration)/slotDuration), 1), slotCount/8),
		}
		t.videos[placement.Version] = counts
	}
	counts.lastUse = now
	change(counts, now)
}

// advanceSlots applies the slots that have passed.
func (t *Tracker) advanceSlots(now time.Time) {
	current := int(now.Sub(t.origin) / slotDuration)
	for t.nextSlot = max(t.nextSlot, current-slotCount); t.nextSlot < current; t.nextSlot++ {
		passed := &t.slots[t.nextSlot%slotCount]
		for _, counts := range passed.starting {
			counts.playing++
		}
		for _, counts := range passed.ending {
			counts.playing--
			counts.pendingReads--
		}
		t.pendingReads -= len(passed.ending)
		*passed = slot{}
	}
}

// TakeReport returns the demand since the previous report.
func (t *Tracker) TakeReport() model.Demand {
	now := t.now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceSlots(now)
	var active []*videoCounts
	for _, counts := range t.videos {
		report := &counts.report
		report.PlaybackRate = float32(float64(counts.playing) / (float64(counts.playSlots) * slotDuration.Seconds()))
		if report.Reads > 0 || report.PlaybackRate+report.AdmittedRate+report.RefusedRate > 0 {
			active = append(active, counts)
		}
	}
	slices.SortFunc(active, func(a, b *videoCounts) int {
		return cmp.Or(cmp.Compare(b.recentReads, a.recentReads), cmp.Compare(a.report.Reference.ID, b.report.Reference.ID))
	})
	result := model.Demand{Source: t.id, Viewers: t.viewers, Interval: now.Sub(t.intervalStart), Videos: make([]model.VideoDemand, len(active))}
	for i, counts := range active {
		result.Videos[i] = counts.report
		if i < maxHotVideos {
			result.Videos[i].Positions = countPositions(counts.positions)
		}
	}
	t.endInterval(now)
	return result
}

func (t *Tracker) endInterval(now time.Time) {
	decay := math.Exp(-now.Sub(t.intervalStart).Seconds() / memory.Seconds())
	t.intervalStart, t.viewers = now, model.ViewerProfile{}
	t.recentReads *= decay
	t.recentUrgent *= decay
	t.recentDelayed *= decay
	for version, counts := range t.videos {
		counts.report = model.VideoDemand{Reference: counts.report.Reference}
		counts.positions = counts.positions[:0]
		counts.recentReads *= decay
		counts.recentRequests *= decay
		if counts.pendingReads == 0 && now.Sub(counts.lastUse) > idleTimeout {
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
