package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Ejection is a period in which one shard avoided a gateway because it failed health checks.
type Ejection struct {
	Gateway      string  `json:"gateway"`
	Shard        int     `json:"shard"`
	StartSeconds float64 `json:"start_seconds"`
	// EndSeconds is the end of the measurement if the gateway did not return.
	EndSeconds float64 `json:"end_seconds"`
}

// RecordEjection records that a gateway gets no more requests.
func (r *Recorder) RecordEjection(gateway string, at time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Ejections = append(r.report.Ejections, Ejection{gateway, r.report.Shards[0], at.Seconds(), max(at.Seconds(), r.report.Windows[0].EndSeconds)})
}

// RecordGatewayReturn ends the gateway's last ejection.
func (r *Recorder) RecordGatewayReturn(gateway string, at time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, ejection := range slices.Backward(r.report.Ejections) {
		if ejection.Gateway == gateway {
			r.report.Ejections[index].EndSeconds = at.Seconds()
			return
		}
	}
}

// writeEjections prints one line for each ejected gateway.
func (r *Report) writeEjections(output io.Writer) {
	byGateway := map[string][]Ejection{}
	for _, ejection := range r.Ejections {
		byGateway[ejection.Gateway] = append(byGateway[ejection.Gateway], ejection)
	}
	for _, gateway := range slices.Sorted(maps.Keys(byGateway)) {
		span, seconds := byGateway[gateway][0], 0.0
		for _, ejection := range byGateway[gateway] {
			span.StartSeconds, span.EndSeconds = min(span.StartSeconds, ejection.StartSeconds), max(span.EndSeconds, ejection.EndSeconds)
			seconds += ejection.EndSeconds - ejection.StartSeconds
		}
		fmt.Fprintf(output, "Ejected:    %d x %s between %.0f and %.0f s, for %.0f s in the mean shard\n",
			len(byGateway[gateway]), gateway, span.StartSeconds, span.EndSeconds, seconds/float64(len(r.Shards)))
	}
}
