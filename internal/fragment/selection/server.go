// Package selection decides which fragments a read requests and when it hedges. It does no I/O:
// callers pass in the clock, the randomness and the observed state of the servers.
package selection

import "time"

const (
	// defaultServiceTime applies to a server that has not measured its own yet.
	defaultServiceTime = time.Millisecond
	// feedbackHalfLife is the age at which a reported queue length counts half.
	feedbackHalfLife = 2 * time.Second
	// utilizationTimeConstant is that of Server.LastingUtilization. Viewers stay for longer, and their bursts are shorter.
	utilizationTimeConstant = 10 * time.Second
	minPauseTimeout         = 100 * time.Millisecond
	maxRoundTripTime        = 500 * time.Millisecond
	// minSpareFraction is the share of a saturated server that background reads still get.
	minSpareFraction    = 0.03
	minProbeDelay       = 20 * time.Millisecond
	maxUrgentProbeDelay = 500 * time.Millisecond
	maxProbeDelay       = 4 * time.Second
	probeSilences       = 6
	probeServiceTimes   = 32
	confirmationDelay   = time.Second
	// MaxLocalDelay keeps the pause timeout below FailureTimeout.
	MaxLocalDelay = time.Second
	// FailureTimeout is how long a server may leave a heartbeat unanswered before it counts as
	// failed under every policy.
	FailureTimeout = 8 * time.Second
)

// Feedback is a server's report on its disk queue. Every response carries one.
type Feedback struct {
	QueueLength int           // work that delays a new foreground operation, in operations of ServiceTime
	Channels    int           // operations that can run at once
	ServiceTime time.Duration // recent mean time for which an operation occupies a channel
	Utilization float64       // recent fraction of channel time spent on foreground operations
	ClientCount int           // connections that send foreground reads; set by the transport
	// PrefersWindows is set by a server whose disks are slow to position. It then answers requests for reports.
	PrefersWindows bool
	// AreDisksStuck is set by a server on whose disks no operation has ended for seconds.
	AreDisksStuck bool
}

// Health is a server's reachability, from best to worst.
type Health uint8

// The health states.
const (
	Healthy   Health = iota
	Suspected        // a heartbeat or a dial is overdue
	Failed           // the connection failed, or was silent for FailureTimeout
)

// Server is what one reader has observed of one storage node.
type Server struct {
	Feedback
	ReceivedAt time.Time // arrival of the last frame, and so of Feedback
	// LastingUtilization is a moving average of Utilization.
	LastingUtilization float64
	// Outstanding counts this reader's unanswered foreground reads, and OutstandingBackground the others.
	Outstanding, OutstandingBackground int
	// WaitingSince is the time of the last frame or, if that left no read unanswered, of the first
	// read after it. A cancellation does not reset it, so hedges cannot hide a pause.
	WaitingSince time.Time
	// UsualSilence is the smoothed time from WaitingSince to a response.
	UsualSilence time.Duration
	// ProbedAt is the start of the oldest heartbeat or dial since the last frame; zero if none.
	ProbedAt time.Time
	// RoundTripTime is the smoothed duration of heartbeats, and ResponseTime that of reads.
	RoundTripTime, ResponseTime time.Duration
	// LocalDelay is how long this process's runnable goroutines have recently waited for a processor.
	LocalDelay time.Duration
	// Disconnected is set from the failure of a connection or dial until the next handshake.
	Disconnected bool
}

// GetSilence returns for how long a heartbeat or dial has been unanswered.
func (s *Server) GetSilence(now time.Time) time.Duration {
	if s.ProbedAt.IsZero() {
		return 0
	}
	return now.Sub(s.ProbedAt)
}

// GetProbeTime returns when a late read should send a heartbeat: once the server has been silent
// for longer than its disks explain or, unless the read is urgent, its queue.
func (s *Server) GetProbeTime(urgent bool) time.Time {
	delay := min(minProbeDelay+probeServiceTimes*s.ServiceTime, maxUrgentProbeDelay)
	if !urgent {
		delay = min(max(delay, probeSilences*s.UsualSilence), maxProbeDelay)
	}
	return s.WaitingSince.Add(delay)
}

// GetPauseTimeout returns the silence after which the server is suspected. A heartbeat waits for a
// local processor both to be sent and to be received, which is no evidence against the server.
func (s *Server) GetPauseTimeout() time.Duration {
	return minPauseTimeout + 4*max(s.RoundTripTime, s.LocalDelay)
}

// GetHealth classifies the server. Heartbeats bypass the disk queue, so a busy server is healthy.
func (s *Server) GetHealth(now time.Time) Health {
	switch silence := s.GetSilence(now); {
	case s.Disconnected || silence > FailureTimeout:
		return Failed
	case silence > s.GetPauseTimeout():
		return Suspected
	}
	return Healthy
}

// IsUnavailable reports whether uploads and admission should disregard the server. That takes more
// evidence than GetHealth, because a process that lacks CPU time is late for all its heartbeats: a
// read must have waited for the server, and for confirmationDelay longer.
func (s *Server) IsUnavailable(now time.Time) bool {
	readHasWaited := s.ProbedAt.Sub(s.WaitingSince) < FailureTimeout
	return s.GetHealth(now) == Failed || readHasWaited && s.GetHealth(now.Add(-confirmationDelay)) == Suspected
}

// GetReplacementTimeout returns the silence after which a pending read is replaced. A read with much slack
// waits longer than GetPauseTimeout, so that a lack of CPU time does not multiply the requests.
func (s *Server) GetReplacementTimeout(priority ReadPriority) time.Duration {
	return max(s.GetPauseTimeout(), priority.Slack/32)
}

// GetServiceTime returns the server's mean service time in seconds.
func (s *Server) GetServiceTime() float64 {
	if s.ServiceTime <= 0 {
		return defaultServiceTime.Seconds()
	}
	return s.ServiceTime.Seconds()
}

// GetRate returns the server's capacity in operations per second.
func (s *Server) GetRate() float64 { return float64(max(s.Channels, 1)) / s.GetServiceTime() }

// GetRecentUtilization discounts a report that is over a second old. Only reads bring new reports,
// so an old one must not keep refusing the starts that cause them.
func (s *Server) GetRecentUtilization(now time.Time) float64 {
	return s.discountByAge(s.Utilization, now.Add(-time.Second))
}

func (s *Server) discountQueueLength(now time.Time) float64 {
	return s.discountByAge(float64(s.QueueLength), now)
}

func (s *Server) discountByAge(value float64, now time.Time) float64 {
	return value / (1 + float64(max(now.Sub(s.ReceivedAt), 0))/float64(feedbackHalfLife))
}

// extrapolateQueueLength assumes that every client has as many reads outstanding as this one,
// which keeps many gateways from all choosing the server that last reported a short queue.
func (s *Server) extrapolateQueueLength() float64 {
	return float64(max(s.ClientCount, 1) * s.Outstanding)
}

// RecordFrame notes the arrival of any frame, which proves that the server is running.
func (s *Server) RecordFrame(feedback Feedback, now time.Time) {
	if silence := s.GetSilence(now); silence > 0 {
		// The limit keeps one long pause from delaying the detection of the next.
		s.RoundTripTime += (min(silence, s.GetPauseTimeout(), maxRoundTripTime) - s.RoundTripTime) / 8
	}
	if s.Outstanding+s.OutstandingBackground > 0 {
		s.UsualSilence += (min(now.Sub(s.WaitingSince), maxProbeDelay) - s.UsualSilence) / 16
	}
	s.LastingUtilization += min(1, max(0, now.Sub(s.ReceivedAt).Seconds())/utilizationTimeConstant.Seconds()) * (feedback.Utilization - s.LastingUtilization)
	s.Feedback, s.ReceivedAt, s.ProbedAt = feedback, now, time.Time{}
	s.WaitingSince = now
}

// RecordRequest notes a read. isFirst means that no other read is unanswered.
func (s *Server) RecordRequest(isFirst bool, now time.Time) {
	if isFirst && !s.WaitingSince.After(s.ReceivedAt) {
		s.WaitingSince = now
	}
}

// RecordResponse notes a successful foreground read.
func (s *Server) RecordResponse(responseTime time.Duration) {
	s.ResponseTime += (responseTime - s.ResponseTime) / 8
}

// Estimate is a server's expected behaviour toward a new read. Times are in seconds.
type Estimate struct {
	Health      Health
	Rate        float64 // operations per second
	ServiceTime float64
	// These are the Server's.
	Utilization, LastingUtilization float64
	// Backlog is the time that the server needs for the reads it already has.
	Backlog float64
	// BackgroundDelay is the time that the spare capacity needs for this reader's background reads.
	BackgroundDelay float64
	// Score is the C3 rank (Suresh et al., NSDI 2015); lower is better.
	Score float64
}

// Estimate summarizes the observations.
func (s *Server) Estimate(now time.Time) Estimate {
	rate, serviceTime := s.GetRate(), s.GetServiceTime()
	queueLength := s.discountQueueLength(now) + s.extrapolateQueueLength()
	backlog := queueLength / rate
	if serviceTime < idleLatency {
		// The disk queue of such a server says nothing about its network link or its CPU.
		backlog = max(backlog, s.discountByAge(s.ResponseTime.Seconds(), now)-minHedgeDelay.Seconds())
	}
	return Estimate{
		Health: s.GetHealth(now), Rate: rate, ServiceTime: serviceTime, Utilization: s.Utilization, LastingUtilization: s.LastingUtilization,
		Backlog:         backlog,
		BackgroundDelay: float64(s.OutstandingBackground+1) / (rate * max(1-s.Utilization, minSpareFraction)),
		Score:           s.discountByAge(s.ResponseTime.Seconds(), now) + ((1+queueLength)*(1+queueLength)*(1+queueLength)-1)/rate,
	}
}
