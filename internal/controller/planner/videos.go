package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

// Time constants of the moving averages, in seconds.
const (
	rateMemory = 4
	// slowMemory separates lasting popularity from drift.
	slowMemory = 30
	// playbackMemory is short because the playback rate has little noise.
	playbackMemory = 2
)

const (
	maxActiveVideos = 1 << 20
	// reportTimeout is the silence after which a gateway is assumed to be lost.
	reportTimeout = 3500 * time.Millisecond
	// gatewayLossDuration is the time in which its viewers play what they had buffered.
	gatewayLossDuration = time.Minute
	// minimumRate is the slow rate under which a video is inactive: about 100 s after one read.
	minimumRate = 0.001
	// maxMissing placements are requested in a step, each at most once in missingInterval.
	maxMissing      = 16384
	missingInterval = 10 * time.Second
	// A premiere is prepared from premiereLead before its start until premiereLinger after its ramp.
	premiereLead   = 30 * time.Minute
	premiereLinger = 30 * time.Second
)

// videoState is the demand for one version. Rates are object reads from storage per second.
type videoState struct {
	reference   video.Reference
	placement   *video.Placement // nil until the controller supplies it
	requestedAt time.Time
	// readRate counts objects when they are read, and playbackRate while they are played.
	readRate, playbackRate, slowRate float64
	// admittedRate is the load of recent starts that playbackRate does not reflect yet.
	admittedRate float64
	// growth is the rate that admitted starts add per second, and refusedGrowth that of refused ones.
	growth, refusedGrowth float64
	// lastOffered is their sum in the last step alone.
	lastOffered float64
	// positions is the read rate of each object. It is nil unless the video is hot.
	positions []float64
	premiere  *video.Premiere
	history   *videoHistory // nil until the first proposal
}

// videoHistory is the state that keeps a video's placement from oscillating.
type videoHistory struct {
	movedAt [video.TotalFragments]time.Time
	// vacated lists the servers that fragments were last moved from.
	vacated [video.TotalFragments]video.NodeID
	// neededAt is the last time at which each extra copy was needed.
	neededAt map[video.CopyID]time.Time
}

func (s *videoState) getHistory() *videoHistory {
	if s.history == nil {
		s.history = &videoHistory{}
	}
	return s.history
}

type receivedReport struct {
	model.Demand
	receivedAt time.Time
}

// videoTable holds the active videos.
type videoTable struct {
	states    []*videoState
	byVersion map[video.Version]*videoState
	// lastReports holds the latest report of each gateway.
	lastReports   map[uint64]receivedReport
	viewers       viewerProfile
	gatewayLostAt time.Time
	// playbackScale corrects the playback rates by the read rate.
	playbackScale                                     float64
	readRate, playbackRate, admittedRate, offeredRate float64 // of all videos
	// age is the time in seconds since the first report, for the averages' start-up correction.
	age float64
}

func (t *videoTable) add(reference video.Reference) *videoState {
	state := t.byVersion[reference.Version]
	if state == nil && len(t.states) < maxActiveVideos {
		state = &videoState{reference: reference}
		t.byVersion[reference.Version] = state
		t.states = append(t.states, state)
	}
	return state
}

// getCommittedRate returns the load that the admitted streams of a video will sustain.
func (t *videoTable) getCommittedRate(state *videoState) float64 {
	return state.playbackRate*t.playbackScale + state.admittedRate
}

func (t *videoTable) getTotalCommittedRate() float64 {
	return t.playbackRate*t.playbackScale + t.admittedRate
}

// computeGain returns the weight of the last elapsed seconds in an average with the given memory
// that started age seconds ago.
func computeGain(elapsed, age, memory float64) float64 {
	return math.Expm1(-elapsed/memory) / math.Expm1(-age/memory)
}

func (t *videoTable) update(input Input, elapsed float64) {
	if len(input.Demand) > 0 {
		// Without reports the demand is unknown, not zero, and the averages stay as they are.
		t.age += elapsed
		t.addReports(input.Demand, elapsed)
		t.addPlaybackRates(input, elapsed)
		t.viewers.addReports(input.Demand, elapsed)
	}
	for _, state := range t.states {
		state.premiere = nil
	}
	for _, premiere := range input.Premieres {
		if input.Now.Before(premiere.StartsAt.Add(-premiereLead)) || input.Now.After(premiere.StartsAt.Add(premiere.Ramp+premiereLinger)) {
			continue
		}
		if state := t.add(video.Reference{ID: premiere.VideoID, Version: premiere.Version}); state != nil {
			state.premiere = &premiere.Premiere
		}
	}
	var offered, lastOffered float64
	t.readRate, t.playbackRate, t.admittedRate = 0, 0, 0
	t.states = slices.DeleteFunc(t.states, func(state *videoState) bool {
		t.playbackRate += state.playbackRate
		t.readRate += state.readRate
		t.admittedRate += state.admittedRate
		offered += state.growth + state.refusedGrowth
		lastOffered += state.lastOffered
		hasExtras := state.placement != nil && len(state.placement.Extras) > 0
		if hasExtras || state.premiere != nil || state.slowRate+state.playbackRate+state.growth+state.refusedGrowth >= minimumRate {
			return false
		}
		delete(t.byVersion, state.reference.Version)
		return true
	})
	t.offeredRate = max(offered, lastOffered)
	t.updatePlaybackScale(input.Now)
}

// updatePlaybackScale handles the two cases in which the gateways' playback rates are wrong for as
// long as a buffer lasts. After many viewers have left, their unplayed reads still count. After a
// gateway's loss, the reads that its viewers are playing no longer do.
func (t *videoTable) updatePlaybackScale(now time.Time) {
	const noiseMargin = 1.15
	rate := min(t.playbackRate, noiseMargin*t.readRate)
	if now.Sub(t.gatewayLostAt) < gatewayLossDuration {
		rate = max(rate, t.readRate)
	}
	t.playbackScale = (rate + 1) / (t.playbackRate + 1)
}

// addPlaybackRates averages each gateway's latest report, so that a late report is not a dip.
func (t *videoTable) addPlaybackRates(input Input, elapsed float64) {
	for _, report := range input.Demand {
		t.lastReports[report.Source] = receivedReport{report, input.Now}
	}
	gain := computeGain(elapsed, t.age, playbackMemory)
	for source, report := range t.lastReports {
		if input.Now.Sub(report.receivedAt) > reportTimeout {
			delete(t.lastReports, source)
			t.gatewayLostAt = input.Now
			continue
		}
		for i := range report.Videos {
			if state := t.byVersion[report.Videos[i].Reference.Version]; state != nil {
				state.playbackRate += gain * float64(report.Videos[i].PlaybackRate)
			}
		}
	}
}

func (t *videoTable) addReports(reports []model.Demand, elapsed float64) {
	gain, slowGain := computeGain(elapsed, t.age, rateMemory), -math.Expm1(-elapsed/slowMemory)
	playbackGain := computeGain(elapsed, t.age, playbackMemory)
	for _, state := range t.states {
		state.readRate *= 1 - gain
		state.playbackRate *= 1 - playbackGain
		state.growth *= 1 - gain
		state.refusedGrowth *= 1 - gain
		state.lastOffered = 0
		state.slowRate *= 1 - slowGain
		state.admittedRate *= 1 - playbackGain
		for index := range state.positions {
			state.positions[index] *= 1 - gain
		}
	}
	for _, report := range reports {
		// A report that covers more than this step, as after an election, counts at its mean rate.
		seconds := elapsed
		if interval := report.Interval.Seconds(); t.age == elapsed || interval > elapsed+1.5 {
			seconds = max(interval, 0.1)
		}
		weight := gain / seconds
		for i := range report.Videos {
			demand := &report.Videos[i]
			state := t.add(demand.Reference)
			if state == nil {
				continue
			}
			state.readRate += weight * float64(demand.Reads)
			state.growth += weight * float64(demand.AdmittedRate)
			state.refusedGrowth += weight * float64(demand.RefusedRate)
			state.lastOffered += float64(demand.AdmittedRate+demand.RefusedRate) / seconds
			state.slowRate += slowGain / seconds * float64(demand.Reads)
			state.admittedRate += float64(demand.AdmittedRate)
			for _, position := range demand.Positions {
				if int(position.Index) < len(state.positions) {
					state.positions[position.Index] += weight * float64(position.Reads)
				}
			}
		}
	}
}

func (t *videoTable) listMissing(now time.Time) []video.Reference {
	var missing []*videoState
	for _, state := range t.states {
		if state.placement == nil && now.Sub(state.requestedAt) >= missingInterval {
			missing = append(missing, state)
		}
	}
	getPriority := func(state *videoState) float64 {
		if state.premiere != nil {
			return math.Inf(1)
		}
		return state.readRate + state.admittedRate
	}
	slices.SortFunc(missing, func(a, b *videoState) int { return cmp.Compare(getPriority(b), getPriority(a)) })
	references := make([]video.Reference, min(len(missing), maxMissing))
	for i := range references {
		references[i], missing[i].requestedAt = missing[i].reference, now
	}
	return references
}
