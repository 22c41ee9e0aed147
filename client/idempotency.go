package client

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
)

// maxChallengeDelay is less than any recovery of the catalog takes. Before a later challenge, a proxy may have
// delivered the same attempt to the lost catalog too.
const maxChallengeDelay = 2 * time.Second

// writeState is shared by the attempts of one write, which run one at a time.
type writeState struct {
	key string
	// uploadPaths are the write's tus uploads, by gateway.
	uploadPaths map[string]string
	// firstSentAt is zero until an attempt may have taken effect.
	firstSentAt time.Time
	// challenge is the last value of api.IdempotencyChallengeHeader in a response.
	challenge string
}

type writeStateKey struct{}

// WithIdempotencyKey returns a context in which a write that the caller repeats after an error takes
// effect at most once. Use it for one write, from one goroutine. The retries within one call need no such context.
// The key is new even if ctx has one.
func WithIdempotencyKey(ctx context.Context) context.Context {
	return context.WithValue(ctx, writeStateKey{}, &writeState{key: rand.Text(), uploadPaths: map[string]string{}})
}

func ensureIdempotencyKey(ctx context.Context) context.Context {
	if getWriteState(ctx) != nil {
		return ctx
	}
	return WithIdempotencyKey(ctx)
}

func getWriteState(ctx context.Context) *writeState {
	state, _ := ctx.Value(writeStateKey{}).(*writeState)
	return state
}

// IsOutcomeUnknown reports whether a write was not repeated because its earlier attempt may have taken
// effect, and the cluster cannot tell.
func IsOutcomeUnknown(err error) bool {
	problem, found := errors.AsType[*api.Problem](err)
	return found && problem.OutcomeUnknown
}

// send returns a 2xx response, whose body the caller closes, or an error.
func (c *Client) send(ctx context.Context, gateway string, call request) (*http.Response, error) {
	state := getWriteState(ctx)
	if state == nil || call.method == http.MethodGet || call.method == http.MethodHead || call.hasNoEffect {
		return checkStatus(c.exchange(ctx, gateway, call))
	}
	call.header = state.addHeaders(call)
	body := &timedBody{source: call.body, remainingBytes: call.size}
	if call.body == nil || call.size == 0 {
		body.recordEnd()
	} else {
		call.body = body
	}
	startedAt := time.Now()
	received, err := c.exchange(ctx, gateway, call)
	response, err := checkStatus(received, err)
	isNotApplied := isDialError(err) || call.path == uploadsPath
	if received != nil {
		// A gateway that ignores the key may refuse a write because of its own earlier effect. A 404 of tus is about the upload's URL.
		isRefused := received.StatusCode == http.StatusPreconditionFailed || received.StatusCode == http.StatusNotFound && !strings.HasPrefix(call.path, uploadsPath)
		if isRefused && !state.firstSentAt.IsZero() && received.Header.Get(api.IdempotencyKeyHeader) == "" {
			return nil, newUnknownOutcomeProblem(gateway)
		}
		isNotApplied = isNotApplied || received.Header.Get(api.IdempotencyOutcomeHeader) == api.OutcomeNotApplied
		if challenge := received.Header.Get(api.IdempotencyChallengeHeader); challenge != "" {
			state.challenge, isNotApplied = challenge, isNotApplied && measureAge(startedAt) < maxChallengeDelay
		}
	}
	if sentAt := body.endedAt.Load(); sentAt != nil && !isNotApplied && state.firstSentAt.IsZero() {
		state.firstSentAt = *sentAt
	}
	return response, err
}

func newUnknownOutcomeProblem(gateway string) error {
	problem := api.NewProblem(http.StatusConflict, "an earlier attempt of the request may have taken effect, and the release of gateway %s cannot tell: check the state before you send a new request", gateway)
	problem.OutcomeUnknown = true
	return problem
}

func (s *writeState) addHeaders(call request) http.Header {
	// Under its canonical name, the key would let net/http repeat the request without the other headers.
	header := http.Header{strings.ToLower(api.IdempotencyKeyHeader): {s.key}}
	maps.Copy(header, call.header)
	if !s.firstSentAt.IsZero() {
		header.Set(api.IdempotencyAgeHeader, strconv.Itoa(int(measureAge(s.firstSentAt).Seconds())+1))
	}
	if s.challenge != "" {
		header.Set(api.IdempotencyChallengeHeader, s.challenge)
	}
	return header
}

func measureAge(since time.Time) time.Duration {
	return max(time.Since(since), time.Since(since.Round(0))) // The monotonic clock stops while the system sleeps.
}

func isDialError(err error) bool {
	failure, found := errors.AsType[*net.OpError](err)
	return found && failure.Op == "dial"
}

// timedBody records when the transport has read the last byte. A write cannot take effect before that.
type timedBody struct {
	source         io.Reader
	remainingBytes int64 // negative if unknown
	endedAt        atomic.Pointer[time.Time]
}

func (b *timedBody) recordEnd() { b.endedAt.CompareAndSwap(nil, new(time.Now())) }

func (b *timedBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	if b.remainingBytes -= int64(count); b.remainingBytes == 0 || errors.Is(err, io.EOF) {
		b.recordEnd()
	}
	return count, err
}
