package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
	"github.com/sovira/vodstore/internal/platform/parallel"
)

// Time constants of the moving averages, in seconds.
const (
	rateTimeConstantSeconds = 4
	// slowTimeConstantSeconds separates lasting popularity from drift.
	slowTimeConstantSeconds = 30
	// settledTimeConstantSeconds is that with which the load of new viewers reaches its steady state.
	settledTimeConstantSeconds = 150
)

const (
	maxActiveVideos = 1 << 20
	// reportTimeout is the silence after which a gateway is assumed to be lost.
	reportTimeout = 3500 * time.Millisecond
	// minimumRate is the slow rate under which a video is inactive: about 100 s after one read.
	minimumRate = 0.001
	// A placement is requested at most once in missingInterval.
	missingInterval = 10 * time.Second
	// A premiere is prepared from premiereLead before its start until premiereLinger after its ramp.
	premiereLead   = 30 * time.Minute
	premiereLinger = 30 * time.Second
)

// videoState is the demand for one version.
type videoState struct {
	reference   video.Reference
	placement   *video.Placement // nil until the controller supplies it
	requestedAt time.Time
	// replicatedShare is the fraction of the bytes that have a read replica. placement omits those.
	replicatedShare float64
	// reportedObjectBytes is the last Demand.ObjectBytes, or 0.
	reportedObjectBytes float64
	// otherVideoCount is getWeight minus 1.
	otherVideoCount float64
	// playing, startingRate and waitingRate are the sums of the gateways' latest reports.
	playing                   model.Traffic
	startingRate, waitingRate float64
	// readRate and slowRate are moving averages of the reads per second as they are delivered.
	readRate, slowRate float64
	// admittedRate and offeredRate are the objects per second that the admitted and the attempted
	// starts of one second add, and lastOffered the latter in the last step alone.
	admittedRate, offeredRate, lastOffered float64
	// recentStarts is the objects per second of the viewers who have only just been admitted, and
	// lastAdmitted that of the last step's.
	recentStarts, lastAdmitted float64
	// present and steadyState are the demand now, and once the viewers have dispersed over the video.
	present, steadyState commitment
	// missCost is the reads for each object that disks read. Windows make it less than 1.
	missCost float64
	// positions is the miss rate of each object. It is nil unless the video is hot.
	positions []float64
	premiere  *video.Premiere
	history   *videoHistory // nil until the first proposal
}

func (s *videoState) getOfferedRate() float64 { return max(s.offeredRate, s.lastOffered) }

// estimateViewerRate returns the objects per second of one viewer.
func (s *videoState) estimateViewerRate() float64 {
	if s.placement == nil {
		return viewerRate
	}
	return demand.EstimateViewerRate(s.placement)
}

// estimateObjectBytes returns 0 if the size is unknown.
func (s *videoState) estimateObjectBytes() float64 {
	if s.reportedObjectBytes > 0 || s.placement == nil {
		return s.reportedObjectBytes
	}
	return demand.EstimateObjectBytes(s.placement)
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
	states     []*videoState // of each of Videos; nil if the video is not tracked
}

// videoTable holds the active videos.
type videoTable struct {
	states         []*videoState
	byVersion      map[video.Version]*videoState
	premiereStates []*videoState
	sample         videoSample
	// lastReports holds the latest report of each gateway.
	lastReports   []receivedReport
	viewers       viewerProfile
	reads         readProfile
	gatewayLostAt time.Time
	// lostPlaying is the playing traffic in the last reports of the recently lost gateways.
	lostPlaying model.Traffic
	// readRate and requestRate are moving averages of the delivered traffic of all videos.
	readRate, requestRate float64
	// slowRequestRate and settledRequestRate are slower moving averages of their playing requests.
	slowRequestRate, settledRequestRate float64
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

// computeGain returns the weight of the last elapsed seconds in a moving average.
func computeGain(elapsed, memory float64) float64 { return -math.Expm1(-elapsed / memory) }

func (t *videoTable) update(input Input, elapsed float64, unit readUnit) {
	// Without reports the demand is unknown, not zero, and the averages stay as they are.
	if len(input.Demand) > 0 {
		if t.age <= reportTimeout.Seconds() && slices.ContainsFunc(input.Demand, t.isFromNewGateway) {
			t.age = 0 // A new leader's averages so far lack this gateway, so they start again.
		}
		t.age += elapsed
		reports := t.findStates(input)
		t.averageCounts(reports, elapsed, unit)
		t.sumLatestReports(reports, input.Now)
		t.viewers.addReports(input.Demand, elapsed)
		t.reads.addReports(input.Demand, elapsed)
	}
	for _, state := range t.premiereStates {
		state.premiere = nil
	}
	t.premiereStates = nil
	for _, premiere := range input.Premieres {
		if input.Now.Before(premiere.StartsAt.Add(-premiereLead)) || input.Now.After(premiere.StartsAt.Add(premiere.Ramp+premiereLinger)) {
			continue
		}
		if state := t.add(video.Reference{ID: premiere.VideoID, Version: premiere.Version}); state != nil {
			state.premiere, t.premiereStates = &premiere.Premiere, append(t.premiereStates, state)
		}
	}
	inactive := parallel.Filter(t.states, func(state *videoState) bool {
		hasExtras := state.placement != nil && len(state.placement.Extras) > 0
		isActive := hasExtras || state.premiere != nil || state.slowRate+float64(state.playing.Requests)+state.waitingRate+state.offeredRate+state.recentStarts/slowTimeConstantSeconds >= minimumRate
		return !t.sample.updateWeight(state) || !isActive
	})
	t.states = slices.DeleteFunc(t.states, func(state *videoState) bool { // inactive has the same order.
		if len(inactive) == 0 || state != inactive[0] {
			return false
		}
		inactive = inactive[1:]
		delete(t.byVersion, state.reference.Version)
		return true
	})
}

// findStates adds the videos of the reports that the table lacks and should track.
func (t *videoTable) findStates(input Input) []receivedReport {
	reports, entries := make([]receivedReport, len(input.Demand)), []*model.VideoDemand(nil)
	for _, report := range input.Demand {
		for index := range report.Videos {
			entries = append(entries, &report.Videos[index])
		}
	}
	states := make([]*videoState, len(entries))
	parallel.MapChunks(entries, func(firstIndex int, chunk []*model.VideoDemand) (_ struct{}) {
		for offset, entry := range chunk {
			states[firstIndex+offset] = t.byVersion[entry.Reference.Version]
		}
		return
	})
	// A new leader knows only that each entry may be of another video.
	videoCount := len(t.states)
	if t.age <= reportTimeout.Seconds() {
		videoCount = max(videoCount, int((1-t.sample.omittedShare)*float64(len(entries))))
	}
	t.sample.resize(videoCount)
	isSelected := t.sample.newSelector(entries, states)
	for index, state := range states {
		if state == nil && isSelected(entries[index]) {
			states[index] = t.add(entries[index].Reference)
		}
	}
	for index, report := range input.Demand {
		reports[index], states = receivedReport{report, input.Now, states[:len(report.Videos)]}, states[len(report.Videos):]
	}
	return reports
}

func (t *videoTable) isFromNewGateway(report model.Demand) bool {
	return !slices.ContainsFunc(t.lastReports, func(other receivedReport) bool { return other.Source == report.Source })
}

// sumLatestReports uses each gateway's latest report, so that a late report is not a dip.
func (t *videoTable) sumLatestReports(reports []receivedReport, now time.Time) {
	for _, report := range reports {
		t.lastReports = slices.DeleteFunc(t.lastReports, func(other receivedReport) bool { return other.Source == report.Source })
		t.lastReports = append(t.lastReports, report)
	}
	for now.Sub(t.lastReports[0].receivedAt) > reportTimeout {
		if now.Sub(t.gatewayLostAt) > gatewayLossDuration {
			t.lostPlaying = model.Traffic{}
		}
		for _, lost := range t.lastReports[0].Videos {
			t.lostPlaying.Add(lost.Playing, 1)
		}
		t.lastReports, t.gatewayLostAt = t.lastReports[1:], now
	}
	for _, report := range t.lastReports {
		for i, state := range report.states {
			if state != nil {
				state.playing.Add(report.Videos[i].Playing, 1)
				state.startingRate += max(0, float64(report.Videos[i].StartingRate))
				state.waitingRate += max(0, float64(report.Videos[i].WaitingRate))
			}
		}
	}
}

// averageCounts also clears the sums of the latest reports.
func (t *videoTable) averageCounts(reports []receivedReport, elapsed float64, unit readUnit) {
	gain, slowGain := computeGain(elapsed, rateTimeConstantSeconds)/computeGain(t.age, rateTimeConstantSeconds), computeGain(elapsed, slowTimeConstantSeconds)
	t.readRate *= 1 - gain
	t.requestRate *= 1 - gain
	playingGain := slowGain / computeGain(t.age, slowTimeConstantSeconds)
	settledGain := computeGain(elapsed, settledTimeConstantSeconds)
	if t.age <= reportTimeout.Seconds() {
		playingGain, settledGain = 1, 1 // The viewers that a new leader finds are no surge.
	}
	t.slowRequestRate *= 1 - playingGain
	t.settledRequestRate *= 1 - settledGain
	requestRate := sum(parallel.MapChunks(t.states, func(_ int, states []*videoState) (requestRate float64) {
		for _, state := range states {
			requestRate += state.getWeight() * float64(state.playing.Requests)
			state.playing, state.startingRate, state.waitingRate = model.Traffic{}, 0, 0
			state.readRate *= 1 - gain
			state.admittedRate *= 1 - gain
			state.offeredRate *= 1 - gain
			state.lastOffered, state.lastAdmitted = 0, 0
			state.slowRate *= 1 - slowGain
			state.recentStarts *= 1 - slowGain
			if state.placement != nil {
				state.recentStarts /= 1 + elapsed/max(state.placement.Duration.Seconds(), 1)
			}
			for index := range state.positions {
				state.positions[index] *= 1 - gain
			}
		}
		return requestRate
	}))
	t.settledRequestRate += settledGain * requestRate
	t.slowRequestRate += playingGain * requestRate
	for _, report := range reports {
		// A report that covers more than this step, as after an election, counts at its mean rate.
		seconds := elapsed
		if interval := report.Interval.Seconds(); t.age == elapsed || interval > elapsed+1.5 {
			seconds = max(interval, 0.1)
		}
		weight := gain / seconds
		for i, state := range report.states {
			reported := &report.Videos[i]
			reads := unit.countReads(reported.Delivered)
			t.readRate += weight * reads
			t.requestRate += weight * float64(reported.Delivered.Requests)
			if state == nil {
				continue
			}
			if i < len(report.ObjectBytes) {
				state.reportedObjectBytes = float64(report.ObjectBytes[i])
			}
			state.readRate += weight * reads
			state.slowRate += slowGain / seconds * reads
			state.admittedRate += weight * float64(reported.AdmittedRate)
			state.offeredRate += weight * float64(reported.OfferedRate)
			state.lastOffered += float64(reported.OfferedRate) / seconds
			state.lastAdmitted += float64(reported.AdmittedRate)
			state.recentStarts += float64(reported.AdmittedRate)
			for _, position := range reported.Positions {
				if int(position.Index) < len(state.positions) {
					state.positions[position.Index] += weight * float64(position.Reads)
				}
			}
		}
	}
}

func (t *videoTable) listMissing(now time.Time) []video.Reference {
	missing := parallel.Filter(t.states, func(state *videoState) bool {
		return state.placement == nil && now.Sub(state.requestedAt) >= missingInterval
	})
	getPriority := func(state *videoState) float64 {
		if state.premiere != nil {
			return math.Inf(1)
		}
		return state.readRate + state.present.load
	}
	slices.SortFunc(missing, func(a, b *videoState) int { return cmp.Compare(getPriority(b), getPriority(a)) })
	references := make([]video.Reference, len(missing))
	for i := range references {
		references[i], missing[i].requestedAt = missing[i].reference, now
	}
	return references
}
