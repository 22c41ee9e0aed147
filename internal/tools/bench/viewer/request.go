package viewer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// The timeout and the retry delay are those of hls.js.
const (
	requestTimeout   = 10 * time.Second
	retryDelay       = time.Second
	maxPlaylistBytes = 16 << 20
	// adaptiveBodyTimeout lets an adaptive player finish a paced segment, and learn its rate.
	adaptiveBodyTimeout = 30 * time.Second
)

type refusalError struct{ retryAfter time.Duration }

func (*refusalError) Error() string { return "HTTP 503" }

// recordError counts err by its innermost cause, which has no address or path in it.
func (v *viewer) recordError(ctx context.Context, err error) {
	if ctx.Err() != nil {
		return
	}
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	v.Recorder.RecordError(v.Clock.Now(), err.Error())
}

// responseHead is what precedes the body of a response.
type responseHead struct {
	finalPath  string // after redirects
	cmsd       string
	receivedAt time.Duration
}

var cmsdMaxBitrate = regexp.MustCompile(`;\s*mb=(\d+)`)

// parseMaxBitrate returns the CMSD limit in bit/s, or 0.
func (h responseHead) parseMaxBitrate() float64 {
	match := cmsdMaxBitrate.FindStringSubmatch(h.cmsd)
	if match == nil {
		return 0
	}
	kbps, _ := strconv.ParseFloat(match[1], 64) // The pattern admits only digits.
	return 1000 * kbps
}

// fetchPath reads at most maxBytes+1 bytes of path into body. Unless bodyTimeout is 0, it replaces
// requestTimeout once the header has arrived.
func (a *Audience) fetchPath(ctx context.Context, client *http.Client, gateway, path string, header http.Header, maxBytes int, bodyTimeout time.Duration, body *bytes.Buffer) (head responseHead, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway+path, nil)
	if err != nil {
		return head, err
	}
	maps.Copy(request.Header, header)
	response, err := client.Do(request)
	if err != nil {
		return head, err
	}
	defer response.Body.Close()
	head = responseHead{response.Request.URL.Path, response.Header.Get("CMSD-Dynamic"), a.Clock.Now()}
	if body.Reset(); bodyTimeout > 0 {
		timer.Reset(bodyTimeout)
	}
	if _, err := body.ReadFrom(io.LimitReader(response.Body, int64(maxBytes)+1)); err != nil {
		return head, err
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusNoContent:
		return head, nil
	case http.StatusServiceUnavailable:
		seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
		return head, &refusalError{max(retryDelay, time.Duration(seconds)*time.Second)}
	default:
		return head, fmt.Errorf("HTTP %d", response.StatusCode)
	}
}

// selectGateway balances like nginx's "random" or, with Cluster.LeastRequests, its "random two least_conn".
func (a *Audience) selectGateway() uint32 {
	count := uint32(len(a.Gateways))
	first := rand.Uint32N(count)
	if !a.Scenario.Cluster.LeastRequests || count == 1 {
		return first
	}
	first, second := a.replaceEjected(first), a.replaceEjected((first+1+rand.Uint32N(count-1))%count)
	if a.requestCounts[second].Load() < a.requestCounts[first].Load() {
		return second
	}
	return first
}

// retry calls attempt until it succeeds or ctx ends. A failure moves the viewer to the next gateway of
// a random cycle, as a load balancer spreads retries. After a round of all gateways it waits. A start
// is not retried after a refusal or after one round.
func (v *viewer) retry(ctx context.Context, isStart bool, attempt func(gateway string) error) error {
	if v.session.Player.AnyGateway {
		v.gatewayIndex.Store(v.selectGateway())
	}
	var cycle []int
	for attemptCount := 1; ; attemptCount++ {
		gatewayIndex := v.replaceEjected(v.gatewayIndex.Load())
		v.gatewayIndex.Store(gatewayIndex)
		v.requestCounts[gatewayIndex].Add(1)
		err := attempt(v.Gateways[gatewayIndex])
		v.requestCounts[gatewayIndex].Add(-1)
		if err == nil || ctx.Err() != nil {
			return err
		}
		_, isUnavailable := errors.AsType[*refusalError](err)
		isRoundOver := attemptCount%len(v.Gateways) == 0
		if isStart && (isUnavailable || isRoundOver) {
			return err
		}
		v.recordError(ctx, err)
		if cycle == nil {
			cycle = rand.Perm(len(v.Gateways))
		}
		v.gatewayIndex.Store(uint32(cycle[(slices.Index(cycle, int(gatewayIndex))+1)%len(cycle)]))
		if (isUnavailable || isRoundOver) && !v.Clock.SleepUntil(ctx, v.Clock.Now()+retryDelay) {
			return ctx.Err()
		}
	}
}

func (v *viewer) fetchPlaylist(ctx context.Context, path string, isStart bool) (body []byte, finalPath string, err error) {
	var buffer bytes.Buffer
	err = v.retry(ctx, isStart, func(gateway string) error {
		head, err := v.fetchPath(ctx, v.client, gateway, path, nil, maxPlaylistBytes, 0, &buffer)
		finalPath = head.finalPath
		return err
	})
	return buffer.Bytes(), finalPath, err
}
