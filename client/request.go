package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
)

const (
	// processingTimeout is the wait for a response whose work grows with the size of the video.
	processingTimeout = 2 * time.Hour
	maxProblemBytes   = 64 << 10
	// Larger bodies wait for 100 Continue, so a refusal does not cost the transfer.
	expectContinueBytes = 1 << 20
)

// request is one attempt of an API call.
type request struct {
	method, path string
	header       http.Header
	trailer      http.Header // its values are set before the end of body
	body         io.Reader
	size         int64         // of body; -1 if unknown
	idleTimeout  time.Duration // 0 selects Config.IdleTimeout
	// probeTimeout, unless 0, leaves a hung gateway for another before idleTimeout. A slow one answers the probe.
	probeTimeout time.Duration
	// slowResponse allows processingTimeout between the end of the request and the response.
	slowResponse bool
	// hasNoEffect omits the idempotency key.
	hasNoEffect bool
	// needsOwnConnection avoids HTTP/2, whose streams would share one window on a long link.
	needsOwnConnection bool
}

// ErrUnreachable means that a request got no response.
var ErrUnreachable = errors.New("no response from the gateway")

var errIdle = errors.New("the gateway made no progress within the idle timeout")

// exchange returns a response of any status, whose body the caller closes, or an error.
func (c *Client) exchange(ctx context.Context, gateway string, call request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	idleTimeout := cmp.Or(call.idleTimeout, c.config.IdleTimeout)
	responseTimeout := idleTimeout
	if call.slowResponse {
		responseTimeout = processingTimeout
	}
	requestTimer := time.AfterFunc(responseTimeout, func() { cancel(errIdle) })
	defer requestTimer.Stop()
	var body io.Reader
	if call.body != nil && call.size != 0 {
		requestTimer.Reset(idleTimeout)
		body = &requestBody{source: call.body, remainingBytes: call.size, timer: requestTimer, idleTimeout: idleTimeout, responseTimeout: responseTimeout}
	}
	outgoing, err := http.NewRequestWithContext(ctx, call.method, gateway+call.path, body)
	if err == nil {
		err = validateAPIPath(outgoing.URL.Path)
	}
	if err != nil {
		cancel(nil)
		return nil, err
	}
	maps.Copy(outgoing.Header, call.header)
	outgoing.ContentLength, outgoing.Trailer = call.size, call.trailer
	if call.size < 0 || call.size > expectContinueBytes {
		outgoing.Header.Set("Expect", "100-continue")
	}
	if strings.HasPrefix(call.path, "/v1/") {
		outgoing.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	if call.slowResponse {
		defer c.watchGateway(ctx, gateway, c.config.IdleTimeout, func() { cancel(errIdle) })()
	} else if call.probeTimeout > 0 && len(c.config.Gateways) > 1 {
		defer c.watchGateway(ctx, gateway, call.probeTimeout, func() { cancel(errIdle) })()
	}
	httpClient := c.config.HTTPClient
	if call.trailer != nil || call.needsOwnConnection {
		httpClient, outgoing = c.trailerClient, omitTrailerOnHTTP2(outgoing)
	}
	response, err := httpClient.Do(outgoing)
	if err != nil {
		isCancelled := ctx.Err() != nil && !errors.Is(context.Cause(ctx), errIdle)
		cancel(nil)
		if isCancelled || errors.As(err, new(sourceError)) {
			return nil, err
		}
		if errors.Is(err, io.EOF) { // A caller would take it for the end of a stream.
			err = fmt.Errorf("%s %s: %w", call.method, gateway, io.ErrUnexpectedEOF)
		}
		err = fmt.Errorf("%w: %w", ErrUnreachable, err)
		return nil, &transientError{error: err, isPersistent: errors.As(err, new(*tls.CertificateVerificationError))}
	}
	responseTimer := time.AfterFunc(idleTimeout, func() { cancel(errIdle) })
	response.Body = &responseBody{source: response.Body, timer: responseTimer, idleTimeout: idleTimeout, cancel: cancel}
	return response, nil
}

// omitTrailerOnHTTP2 is for a Config.HTTPClient. nginx answers a request's trailer on HTTP/2 by closing the connection.
func omitTrailerOnHTTP2(outgoing *http.Request) *http.Request {
	return outgoing.WithContext(httptrace.WithClientTrace(outgoing.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if connection, isTLS := info.Conn.(*tls.Conn); isTLS && connection.ConnectionState().NegotiatedProtocol == "h2" {
			clear(outgoing.Trailer)
		}
	}}))
}

// checkStatus replaces a response other than 2xx by its error.
func checkStatus(response *http.Response, err error) (*http.Response, error) {
	if err == nil && response.StatusCode/100 != 2 {
		defer response.Body.Close()
		return nil, readProblem(response)
	}
	return response, err
}

// validateAPIPath refuses a name, such as that of a track, with which a normalized path would be another operation.
func validateAPIPath(decodedPath string) error {
	if strings.HasPrefix(decodedPath, "/v1/") && path.Clean(decodedPath) != strings.TrimSuffix(decodedPath, "/") {
		return api.NewProblem(http.StatusBadRequest, "invalid name: the path %.200q has an empty segment or a dot segment", decodedPath)
	}
	return nil
}

func readProblem(response *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes)) // The status suffices without a body.
	problem := &api.Problem{}
	if location := response.Header.Get("Location"); response.StatusCode/100 == 3 && location != "" {
		problem = api.NewProblem(response.StatusCode, "the request was not performed, but redirected to %.200q: use the gateway's final URL", location)
	} else if json.Unmarshal(text, problem) != nil || problem.Detail == "" {
		problem = api.NewProblem(response.StatusCode, "%s %.200q", http.StatusText(response.StatusCode), bytes.TrimSpace(text))
	}
	if problem.Status = response.StatusCode; problem.DigestMismatch {
		return fmt.Errorf("%w: %w", ErrChecksumMismatch, problem)
	}
	if response.Header.Get(api.UploadStoringHeader) != "" {
		return errStoring
	}
	switch response.StatusCode {
	case http.StatusRequestTimeout, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16) // 0 if absent.
		return &transientError{error: problem, retryAfter: time.Duration(seconds) * time.Second}
	}
	return problem
}

// callJSON sends input, if any, as JSON and decodes the response into output, if any.
func (c *Client) callJSON(ctx context.Context, call request, input, output any) error {
	var encoded []byte
	if input != nil {
		var err error
		if encoded, err = json.Marshal(input); err != nil {
			return err
		}
		header := http.Header{"Content-Type": {"application/json"}}
		maps.Copy(header, call.header)
		call.header = header
	}
	ctx = ensureIdempotencyKey(ctx)
	state := getWriteState(ctx)
	sendAttempt := func(gateway string) error {
		call.body, call.size = bytes.NewReader(encoded), int64(len(encoded))
		return c.sendAndDecode(ctx, gateway, call, output)
	}
	return c.retry(ctx, c.config.RetryTimeout, func(gateway string) error {
		sentChallenge := state.challenge
		if err := sendAttempt(gateway); !HasStatus(err, http.StatusServiceUnavailable) || state.challenge == sentChallenge {
			return err
		}
		return sendAttempt(gateway) // A takedown during a rebuild needs this attempt, whatever RetryTimeout is.
	})
}

func (c *Client) sendAndDecode(ctx context.Context, gateway string, call request, output any) error {
	response, err := c.send(ctx, gateway, call)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || output == nil {
		return err
	}
	if err := json.Unmarshal(text, output); err != nil {
		return fmt.Errorf("decode the response to %s %s%s: %w", call.method, gateway, call.path, err)
	}
	return nil
}

// sourceError is a failure to read the caller's data, which no retry can fix.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// requestBody runs timer while the transport sends, not while source is being read.
type requestBody struct {
	source                       io.Reader
	remainingBytes               int64 // negative if unknown
	timer                        *time.Timer
	idleTimeout, responseTimeout time.Duration
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.timer.Stop()
	count, err := b.source.Read(buffer)
	switch b.remainingBytes -= int64(count); {
	case err == nil:
		b.timer.Reset(b.idleTimeout)
	case errors.Is(err, io.EOF) && b.remainingBytes > 0:
		err = sourceError{fmt.Errorf("the source ends %d bytes before its size: %w", b.remainingBytes, err)}
	case errors.Is(err, io.EOF):
		b.timer.Reset(b.responseTimeout)
	default:
		err = sourceError{err}
	}
	return count, err
}

// responseBody runs timer during each Read, and marks its errors as transient.
type responseBody struct {
	source      io.ReadCloser
	timer       *time.Timer
	idleTimeout time.Duration
	cancel      context.CancelCauseFunc
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(b.idleTimeout)
	count, err := b.source.Read(buffer)
	b.timer.Stop()
	if err != nil && !errors.Is(err, io.EOF) {
		err = &transientError{error: fmt.Errorf("read response body: %w", err)}
	}
	return count, err
}

func (b *responseBody) Close() error {
	defer b.cancel(nil)
	b.timer.Stop()
	return b.source.Close()
}
