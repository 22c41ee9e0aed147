package selection

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/policy"
)

// The simulation runs the scheduler against modelled servers and paced viewers. Times are seconds.
const (
	segmentSeconds = 4.0
	refillSeconds  = 26.0
	networkSeconds = 0.0005
	videosPerNode  = 10
)

type scenario struct {
	policy                              policy.Policy
	serverCount, gatewayCount, channels int
	fastest, slowest, hiccupProbability float64
	load, zipf, duration                float64
	spanSegments                        int // mean number of segments between seeks
	seed                                uint64
}

type outcome struct {
	startupP99, stalledShare, hedgeShare, efficiency float64
}

type event struct {
	at  float64
	run func()
}

type eventHeap []event

func (h eventHeap) Len() int           { return len(h) }
func (h eventHeap) Less(i, j int) bool { return h[i].at < h[j].at }
func (h eventHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)        { *h = append(*h, x.(event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

type simulatedRequest struct {
	deadline float64
	answer   func(Feedback)
	finished bool // answered or cancelled
	node     video.NodeID
}

type simulatedServer struct {
	service model.Service
	waiting []*simulatedRequest // by deadline
	running []float64           // start times
}

type simulatedGateway struct {
	servers []Server
	hedger  *Hedger
}

type simulation struct {
	scenario
	random   *rand.Rand
	now      float64
	events   eventHeap
	servers  []simulatedServer
	gateways []simulatedGateway

	startups                                      []float64
	spanCount, stalledCount, segments, hedgeCount float64
}

func (s *simulation) schedule(delay float64, run func()) {
	heap.Push(&s.events, event{s.now + delay, run})
}

func convertSeconds(seconds float64) time.Duration { return time.Duration(seconds * 1e9) }

func (s *simulation) getTime() time.Time { return time.Unix(1, 0).Add(convertSeconds(s.now)) }

func (s *simulation) isMeasuring() bool { return s.now > s.duration/3 }

func (s *simulation) getFeedback(server *simulatedServer) Feedback {
	mean, length := server.service.Mean(), len(server.waiting)+len(server.running)
	if len(server.running) == s.channels && s.now-slices.Max(server.running) > 4*mean {
		length += int((s.now - slices.Max(server.running)) * server.service.Rate())
	}
	return Feedback{QueueLength: length, Channels: s.channels, ServiceTime: convertSeconds(mean), Utilization: s.load, ClientCount: s.gatewayCount}
}

func (s *simulation) dispatch(server *simulatedServer) {
	if len(server.running) == s.channels || len(server.waiting) == 0 {
		return
	}
	request, startedAt := server.waiting[0], s.now
	server.waiting, server.running = server.waiting[1:], append(server.running, startedAt)
	occupancy := server.service.Shift + server.service.ExpMean*s.random.ExpFloat64()
	if s.random.Float64() < s.hiccupProbability {
		occupancy += server.service.Hiccup
	}
	s.schedule(occupancy, func() {
		index := slices.Index(server.running, startedAt)
		server.running = slices.Delete(server.running, index, index+1)
		s.dispatch(server)
		feedback := s.getFeedback(server)
		s.schedule(networkSeconds, func() { request.answer(feedback) })
	})
}

func (s *simulation) submit(request *simulatedRequest) {
	server := &s.servers[request.node]
	position := len(server.waiting)
	for position > 0 && server.waiting[position-1].deadline > request.deadline {
		position--
	}
	server.waiting = slices.Insert(server.waiting, position, request)
	s.dispatch(server)
}

// readSegment follows package fetch, without failures.
func (s *simulation) readSegment(gateway *simulatedGateway, homes []int, slack float64, done func()) {
	selector, startedAt, missing := Selector{Policy: s.policy, Random: s.random}, s.now, video.DataFragments
	demand := ReadPriority{Slack: convertSeconds(slack), HasDeadline: s.policy.Deadlines}
	if !demand.HasDeadline {
		slack = 0
	}
	var requests [video.TotalFragments]*simulatedRequest
	selectCopies := func(count int) []Candidate {
		candidates := make([]Candidate, 0, len(homes))
		for fragment, node := range homes {
			if requests[fragment] == nil {
				stored := video.Copy{Node: video.NodeID(node), Fragment: uint8(fragment)}
				candidates = append(candidates, Candidate{Copy: stored, Estimate: gateway.servers[node].Estimate(s.getTime()), Price: math.NaN()})
			}
		}
		return selector.Select(candidates, count)
	}
	finishRead := func() {
		for _, request := range requests {
			if request != nil && !request.finished {
				request.finished = true
				gateway.servers[request.node].Outstanding--
				server := &s.servers[request.node]
				server.waiting = slices.DeleteFunc(server.waiting, func(other *simulatedRequest) bool { return other == request })
			}
		}
		gateway.hedger.RecordLatency(demand, convertSeconds(s.now-startedAt))
		done()
	}
	send := func(selected []Candidate) {
		for _, candidate := range selected {
			state, sentAt := &gateway.servers[candidate.Copy.Node], s.now
			request := &simulatedRequest{deadline: startedAt + slack, node: candidate.Copy.Node}
			request.answer = func(feedback Feedback) {
				if request.finished {
					return
				}
				request.finished = true
				state.Outstanding--
				state.RecordFrame(feedback, s.getTime())
				state.RecordResponse(convertSeconds(s.now - sentAt))
				if missing--; missing == 0 {
					finishRead()
				}
			}
			requests[candidate.Copy.Fragment] = request
			state.Outstanding++
			s.submit(request)
		}
	}
	sendHedges := func(kind HedgeKind, count int) {
		if selected := selectCopies(count); gateway.hedger.TakeBudget(kind, len(selected)) {
			if send(selected); s.isMeasuring() {
				s.hedgeCount += float64(len(selected))
			}
		}
	}
	var checkProgress func()
	checkProgress = func() {
		if missing > 0 {
			sendHedges(PlanLateHedge(demand.Advance(convertSeconds(s.now-startedAt)), missing))
			s.schedule(s.now-startedAt, checkProgress)
		}
	}
	selected := selectCopies(selector.GetInitialCount(video.DataFragments))
	send(selected)
	if hedgeCount, delay := gateway.hedger.RecordStart(demand, selected); s.policy.Hedging {
		if hedgeCount > 0 {
			sendHedges(ImmediateHedge, hedgeCount)
		}
		s.schedule(delay.Seconds(), checkProgress)
	}
}

// playSpan starts or seeks, then keeps the buffer full for segmentCount segments. A resident
// already has a full buffer.
func (s *simulation) playSpan(homes []int, segmentCount int, resident bool) {
	gateway, startedAt, measured := &s.gateways[s.random.IntN(s.gatewayCount)], s.now, s.isMeasuring()
	bufferEnd, stalled := s.now+refillSeconds+segmentSeconds*s.random.Float64(), false
	var requestNext func()
	receive := func() {
		if s.isMeasuring() {
			s.segments++
		}
		if s.now > bufferEnd && !stalled {
			stalled, s.stalledCount = true, s.stalledCount+1
		}
		bufferEnd = max(bufferEnd, s.now) + segmentSeconds
		requestNext()
	}
	requestNext = func() {
		if segmentCount--; segmentCount >= 0 {
			s.schedule(max(0, bufferEnd-refillSeconds-s.now), func() { s.readSegment(gateway, homes, bufferEnd-s.now, receive) })
		}
	}
	if s.spanCount++; resident {
		requestNext()
		return
	}
	segmentCount--
	startup := len(s.startups)
	if measured {
		s.startups = append(s.startups, s.duration-s.now)
	}
	s.readSegment(gateway, homes, 0.5, func() {
		if bufferEnd = s.now; measured {
			s.startups[startup] = s.now - startedAt
		}
		receive()
	})
}

// placeVideos draws each video's servers by rate, and returns a function that draws a video.
func (s *simulation) placeVideos() func() []int {
	var placements [][]int
	cumulative := []float64{0}
	for rank := range s.serverCount * videosPerNode {
		keys, nodes := make([]float64, s.serverCount), s.random.Perm(s.serverCount)
		for node := range keys {
			keys[node] = s.random.ExpFloat64() / s.servers[node].service.Rate()
		}
		slices.SortFunc(nodes, func(a, b int) int { return int(math.Copysign(1, keys[a]-keys[b])) })
		placements = append(placements, nodes[:video.TotalFragments])
		cumulative = append(cumulative, cumulative[rank]+math.Pow(float64(rank+1), -s.zipf))
	}
	return func() []int {
		rank, _ := slices.BinarySearch(cumulative[1:], s.random.Float64()*cumulative[len(placements)])
		return placements[rank]
	}
}

func simulate(parameters scenario) outcome {
	s := &simulation{scenario: parameters, random: rand.New(rand.NewPCG(parameters.seed, 0))}
	fleetRate := 0.0
	for index := range s.serverCount {
		mean := s.fastest * math.Pow(s.slowest/s.fastest, float64(index)/float64(s.serverCount-1))
		service := model.Service{Channels: s.channels, Shift: 0.4 * mean, ExpMean: 0.6 * mean, HiccupProbability: s.hiccupProbability, Hiccup: 0.4}
		s.servers, fleetRate = append(s.servers, simulatedServer{service: service}), fleetRate+service.Rate()
	}
	for range s.gatewayCount {
		gateway := simulatedGateway{servers: make([]Server, s.serverCount), hedger: NewHedger()}
		for index := range gateway.servers {
			gateway.servers[index].RecordFrame(s.getFeedback(&s.servers[index]), s.getTime())
		}
		s.gateways = append(s.gateways, gateway)
	}
	drawVideo, segmentRate := s.placeVideos(), s.load*fleetRate/video.DataFragments
	drawLength := func() int { return 1 + int(s.random.ExpFloat64()*(float64(s.spanSegments)-0.5)) }
	// Lengths are geometric, so a span survives its initial burst with this probability.
	for range int(segmentRate * segmentSeconds * math.Exp(-refillSeconds/segmentSeconds/float64(s.spanSegments))) {
		s.playSpan(drawVideo(), drawLength(), true)
	}
	var arrive func()
	arrive = func() {
		s.playSpan(drawVideo(), drawLength(), false)
		s.schedule(s.random.ExpFloat64()*float64(s.spanSegments)/segmentRate, arrive)
	}
	for arrive(); s.now < s.duration; {
		next := heap.Pop(&s.events).(event)
		s.now = next.at
		next.run()
	}
	slices.Sort(s.startups)
	return outcome{
		startupP99: s.startups[len(s.startups)*99/100], stalledShare: s.stalledCount / s.spanCount,
		hedgeShare: s.hedgeCount / (s.segments * video.DataFragments), efficiency: s.segments * video.DataFragments / (fleetRate * s.duration * 2 / 3),
	}
}
