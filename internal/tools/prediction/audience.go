package prediction

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// The samples' sizes make the prediction's time independent of the catalog and the audience.
const sampledSessionCount, sampledVideoCount, sampledHeadCount = 10_000, 4000, 100

// run is consecutive segments of one rendition that a viewer requests.
type run struct {
	rendition, firstSegment int
	// requestSeconds has the time of each request, from the preceding start or seek.
	requestSeconds []float64
	// switches has a gateway's forecast at each request for a rung of a ladder.
	switches []selection.SwitchForecast
}

// sampledSession has the runs of one viewer. originShare of its video's requests miss the CDN.
type sampledSession struct {
	video       *workload.Video
	runs        []run
	originShare float64
}

// audienceSample is what a sample of the viewers requests.
type audienceSample struct {
	*workload.Workload
	sessions     []sampledSession
	originShares map[*workload.Video]float64
	// originBytes is what the gateways deliver in watchSeconds, and anyGatewayBytes the part of it
	// that players request from random gateways.
	watchSeconds, originBytes, anyGatewayBytes float64
	// foreseenExitCount sessions end with their video or soon after their start, which admission can count on.
	foreseenExitCount float64
}

// reduceScenario returns the steady state of s, with a sample of each large group of videos.
func reduceScenario(s *scenario.Scenario) *scenario.Scenario {
	reduced := *s
	reduced.Premieres, reduced.LoadChanges, reduced.BehaviorChanges, reduced.Warmup, reduced.Ramp = nil, nil, nil, 0, 0
	reduced.Catalog.Groups, reduced.Catalog.Drift = slices.Clone(s.Catalog.Groups), scenario.Drift{}
	for index := range reduced.Catalog.Groups {
		if group := &reduced.Catalog.Groups[index]; group.Videos > sampledVideoCount {
			sample := *cmp.Or(group.Sample, &scenario.Sample{Of: group.Videos, Stride: 1, Head: sampledHeadCount})
			group.Videos, group.Sample, sample.Head = sampledVideoCount, &sample, min(sample.Head, sampledHeadCount)
		}
	}
	return &reduced
}

// computeOriginShares returns the share of each video's requests that miss a CDN with the most popular videos.
func computeOriginShares(videos []*workload.Video, cdnHitRatio float64) map[*workload.Video]float64 {
	shares := map[*workload.Video]float64{}
	byPopularity := func(a, b *workload.Video) int { return cmp.Compare(b.StartShare/b.Weight, a.StartShare/a.Weight) }
	for _, member := range slices.SortedStableFunc(slices.Values(videos), byPopularity) {
		hitShare := min(cdnHitRatio, member.StartShare)
		shares[member], cdnHitRatio = 1-hitShare/member.StartShare, cdnHitRatio-hitShare
	}
	return shares
}

func sampleAudience(s *scenario.Scenario, cdnHitRatio float64) *audienceSample {
	sample := &audienceSample{Workload: workload.New(s)}
	sample.originShares = computeOriginShares(sample.Videos, cdnHitRatio)
	random := rand.New(rand.NewPCG(s.Seed, 0))
	generator := *sample.Workload
	generator.Population, generator.ArrivalRate = 0, sampledSessionCount
	var switches selection.SwitchModel
	for index, session := range generator.ListSessions(workload.Shard{Count: 1}, time.Second) {
		sampled := sampledSession{session.Video, listRuns(s, session, random), sample.originShares[session.Video]}
		sampled.forecastSwitches(&switches, uint32(2*index+1))
		sample.sessions = append(sample.sessions, sampled)
		sample.addWatchTime(session)
		for _, requested := range sampled.runs {
			byteCount := sampled.originShare * float64(len(requested.requestSeconds)*session.Video.Renditions[requested.rendition].SegmentBytes)
			if sample.originBytes += byteCount; session.Player.AnyGateway {
				sample.anyGatewayBytes += byteCount
			}
		}
	}
	return sample
}

func (a *audienceSample) addWatchTime(session *workload.Session) {
	const maxEarlyExitSeconds = 60
	var seconds, remainingSeconds float64
	for _, span := range session.Spans {
		seconds += span.Watch.Seconds()
		remainingSeconds = float64(session.Video.SegmentCount-span.FirstSegment)*video.SegmentSeconds - span.Watch.Seconds()
	}
	if a.watchSeconds += seconds; seconds < maxEarlyExitSeconds || remainingSeconds < video.SegmentSeconds {
		a.foreseenExitCount++
	}
}

// computeAdmittedShare returns the part of the usable disk time that admission gives out. It allows an excess that
// would drain only the usable part of the buffers before enough viewers have left, and the reserve applies to that sum.
func (a *audienceSample) computeAdmittedShare(admissionReserve float64) float64 {
	const usableBufferSeconds, maxExcess = 12, 0.4
	excess := math.Sqrt(2 * usableBufferSeconds * a.foreseenExitCount / a.watchSeconds)
	return min(1, (1-admissionReserve)*(1+min(excess, maxExcess)))
}

// forecastSwitches teaches the model the session's requests, as a gateway does.
func (s *sampledSession) forecastSwitches(switches *selection.SwitchModel, readerID uint32) {
	rungCount := len(s.video.Renditions) - 1 // The last rendition of a ladder is its audio.
	for index := range s.runs {
		requested := &s.runs[index]
		for offset := 0; requested.rendition < rungCount && offset < len(requested.requestSeconds); offset++ {
			requested.switches = append(requested.switches, switches.RecordRequest(selection.RungRequest{
				ReaderID: readerID, Class: model.RunClass{Count: uint8(rungCount), Rank: uint8(requested.rendition)}, Position: requested.firstSegment + offset, IsStarting: true,
			}))
		}
	}
}

// listRuns plays a session with instant responses. Its first run is that of the first video segment.
func listRuns(s *scenario.Scenario, session *workload.Session, random *rand.Rand) (runs []run) {
	rung, requestCount, source := session.Rung, 0, session.Video
	for _, span := range session.Spans {
		var at time.Duration
		audio := run{rendition: len(source.Renditions) - 1, firstSegment: span.FirstSegment}
		for offset := 0; span.FirstSegment+offset < source.SegmentCount && at <= span.Watch; offset++ {
			if source.IsLadder() {
				rung = session.SelectRung(s, random, rung, requestCount, 0)
			}
			if requestCount++; offset == 0 || rung != runs[len(runs)-1].rendition {
				runs = append(runs, run{rendition: rung, firstSegment: span.FirstSegment + offset})
			}
			current := &runs[len(runs)-1]
			current.requestSeconds, audio.requestSeconds = append(current.requestSeconds, at.Seconds()), append(audio.requestSeconds, at.Seconds())
			at = max(at+session.TransferTime, time.Duration(offset+2)*video.SegmentDuration-session.ComputeBuffer(s.ByteScale, rung))
		}
		if source.IsLadder() {
			runs = append(runs, audio)
		}
	}
	return runs
}
