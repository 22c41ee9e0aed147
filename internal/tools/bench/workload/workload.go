package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

const calibrationSessionCount = 50_000

// Shard selects one of Count equal parts of the audience. Index counts from 0.
type Shard struct{ Index, Count int }

// UnmarshalText reads "index/count".
func (s *Shard) UnmarshalText(text []byte) error {
	*s = Shard{}
	_, _ = fmt.Sscanf(string(text), "%d/%d", &s.Index, &s.Count) // The comparison below detects errors.
	if s.Index < 0 || s.Index >= s.Count || s.String() != string(text) {
		return fmt.Errorf("shard is %q, expected INDEX/COUNT with INDEX from 0 to COUNT-1", text)
	}
	return nil
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// divide returns this shard's part of total.
func (s Shard) divide(total float64) int {
	return (int(math.Round(total)) + s.Count - 1 - s.Index) / s.Count
}

// SelectVideos returns this shard's part of videos.
func (s Shard) SelectVideos(videos []*Video) (selected []*Video) {
	for index := s.Index; index < len(videos); index += s.Count {
		selected = append(selected, videos[index])
	}
	return selected
}

// Workload is the catalog and the audience of a scenario.
type Workload struct {
	// Videos is the whole catalog, and PremiereVideos the part that belongs to the premieres.
	Videos, PremiereVideos []*Video
	// ArrivalRate is the ordinary viewers' starts per second, and Population their mean number.
	ArrivalRate, Population float64

	scenario                  *scenario.Scenario
	groupVideos               [][]*Video
	groups, players, bitrates distribution
	popularity                []distribution
	longestSession            time.Duration
}

// New builds the catalog, and chooses the arrival rate at which the segment demand, with every
// buffer that a seek or an early exit discards, equals the scenario's load. On physical disks, the
// played segments do.
func New(s *scenario.Scenario) *Workload {
	w := &Workload{
		scenario: s, bitrates: newBitrateDistribution(s),
		groups:  newDistribution(len(s.Catalog.Groups), func(index int) float64 { return s.Catalog.Groups[index].Weight }),
		players: newDistribution(len(s.Players), func(index int) float64 { return s.Players[index].Weight }),
	}
	for groupIndex, group := range s.Catalog.Groups {
		videos := newGroupVideos(s, groupIndex)
		w.Videos, w.groupVideos = append(w.Videos, videos...), append(w.groupVideos, videos)
		w.popularity = append(w.popularity, newPopularity(group))
		w.assignWeights(groupIndex)
		for _, length := range group.ListLengths() {
			w.longestSession = max(w.longestSession, length.Length, maxWatchTimeFactor*s.Behavior.WatchTime)
		}
	}
	ordinaryShare := 1.0
	for index, premiere := range s.Premieres {
		w.PremiereVideos = append(w.PremiereVideos, NewVideo(s, fmt.Sprintf("premiere-%d", index), premiere.Length))
		ordinaryShare -= premiere.Share
	}
	w.Videos = append(w.Videos, w.PremiereVideos...)

	random := rand.New(rand.NewPCG(0, 0))
	segmentCount, watchSeconds := 0, 0.0
	for range calibrationSessionCount {
		session := w.drawSession(random, -1)
		watchSeconds += session.sumWatchTime().Seconds()
		for _, span := range session.Spans {
			segmentCount += span.CountFetched(session.Video, session.Player.Buffer, span.Watch)
		}
	}
	if s.HasPhysicalDisks() {
		segmentCount = int(watchSeconds / video.SegmentSeconds)
	}
	w.ArrivalRate = max(0, ordinaryShare) * s.Load * s.ComputeRoofline() * calibrationSessionCount / float64(segmentCount)
	w.Population = w.ArrivalRate * watchSeconds / calibrationSessionCount
	return w
}

// ListSessions returns the shard's viewers who arrive before end, in order of arrival.
func (w *Workload) ListSessions(shard Shard, end time.Duration) []*Session {
	s := w.scenario
	random := rand.New(rand.NewPCG(s.Seed, ^uint64(shard.Index)))
	var sessions []*Session
	for range shard.divide(w.Population) {
		if resident := w.drawResident(random); resident != nil {
			sessions = append(sessions, resident)
		}
	}
	changes := slices.Concat([]scenario.LoadChange{{At: -s.Warmup, Factor: 1}}, s.LoadChanges, []scenario.LoadChange{{At: end}})
	for index, change := range changes[:len(changes)-1] {
		rate := change.Factor * w.ArrivalRate / float64(shard.Count)
		for seconds := change.At.Seconds() + random.ExpFloat64()/rate; seconds < changes[index+1].At.Seconds(); seconds += random.ExpFloat64() / rate {
			sessions = append(sessions, w.drawSession(random, time.Duration(seconds*float64(time.Second))))
		}
	}
	for _, session := range sessions {
		w.applyBehaviorChanges(random, session)
	}
	for index, premiere := range s.Premieres {
		firstSegment := scenario.CountSegments(premiere.Position)
		spans := []Span{{FirstSegment: firstSegment, Watch: premiere.Length - time.Duration(firstSegment)*video.SegmentDuration}}
		for range shard.divide(s.CountViewers(premiere.Share)) {
			session := w.drawViewer(random, premiere.At+time.Duration(random.Int64N(int64(premiere.Ramp))), w.PremiereVideos[index])
			session.Spans, session.Premiere = spans, index
			sessions = append(sessions, session)
		}
	}
	for index, group := range s.Catalog.Groups {
		if group.Sample != nil {
			rotateTail(w.groupVideos[index][group.Sample.Head:], sessions, shard, rand.New(rand.NewPCG(s.Seed, uint64(index))))
		}
	}
	slices.SortStableFunc(sessions, func(a, b *Session) int { return cmp.Compare(a.Arrival, b.Arrival) })
	return sessions
}

// FindTargetVideo returns the video that a fault's target names, or nil.
func (w *Workload) FindTargetVideo(target string) *Video {
	if target == scenario.TargetHottest {
		return w.findHottestVideo()
	}
	if index := slices.IndexFunc(w.scenario.Premieres, func(premiere scenario.Premiere) bool { return premiere.Name == target }); index >= 0 {
		return w.PremiereVideos[index]
	}
	return nil
}

// findHottestVideo returns the ordinary video with the most watch time in the steady state.
func (w *Workload) findHottestVideo() (hottest *Video) {
	highestDemand := 0.0
	for index, group := range w.scenario.Catalog.Groups {
		if demand := group.Weight * float64(w.groupVideos[index][0].SegmentCount) * w.popularity[index][0] / w.popularity[index][group.Videos-1]; demand > highestDemand {
			hottest, highestDemand = w.groupVideos[index][0], demand
		}
	}
	return hottest
}
