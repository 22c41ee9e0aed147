package delays

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
)

func describeServer(s api.ServerDelay) string {
	location := strings.TrimSpace(s.Node + " " + s.Disk)
	switch {
	case s.Unresponsive:
		return s.Node + " did not answer"
	case s.ServiceSeconds > s.QueueSeconds:
		return fmt.Sprintf("%s took %.1f s for one read", location, s.ServiceSeconds)
	case s.QueueSeconds > 0:
		return fmt.Sprintf("%.1f s in the queue of %s", s.QueueSeconds, location)
	}
	return fmt.Sprintf("%.1f s for %s", s.Seconds, location)
}

// DescribeCause names where most of the time went, and any error.
func DescribeCause(d *api.Delay) string {
	cause, reader := "", cmp.Or(d.ReadingGateway, d.Gateway)
	switch waitSeconds := d.Seconds - d.LookupSeconds - d.ReadSeconds; {
	case d.Kind == api.DelayReported:
		cause = "the gateway was not late with this segment"
	case d.Error != "" && d.ReadSeconds == 0:
	case d.LookupSeconds > max(d.ReadSeconds, waitSeconds):
		cause = "waiting for admission, the stream's owner or the video's manifest"
	case waitSeconds > d.ReadSeconds && (len(d.Servers) == 0 || !d.Servers[0].Unresponsive): // ReadSeconds omits a failed first attempt.
		cause = fmt.Sprintf("waiting for %s or a read that it shares", reader)
	case len(d.Servers) == 0:
		cause = fmt.Sprintf("reading on %s, with no single late server", reader)
	case len(d.Servers) == 1:
		cause = describeServer(d.Servers[0])
	default:
		cause = fmt.Sprintf("%s (and %d more)", describeServer(d.Servers[0]), len(d.Servers)-1)
	}
	return strings.Trim(cause+"; "+d.Error, "; ")
}

// RoundSeconds returns duration to the millisecond.
func RoundSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }
