// Package client is the Go client of a vodstore cluster: uploads, downloads, administration, and
// an in-order stream reader. An error response is returned as an *api.Problem.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// Config configures a Client.
type Config struct {
	// Gateways are base URLs such as https://vod.example.com. The client stays with one gateway
	// until a request to it fails.
	Gateways []string
	// Token authorizes /v1/ requests. Playback needs none.
	Token string
	// RetryTimeout limits the retries after a network error or a 408, 502, 503 or 504 response,
	// counted from the first failure. The default is 10 s; a negative value tries each gateway once.
	RetryTimeout time.Duration
	// IdleTimeout fails a request that makes no progress. The default is 30 s.
	IdleTimeout time.Duration
	// HTTPClient replaces the default client, for example to trust a private authority.
	HTTPClient *http.Client
}

// Client is safe for concurrent use.
type Client struct {
	config Config
	// trailerClient sends the requests that have a trailer. By default it uses only HTTP/1.1; see omitTrailerOnHTTP2.
	trailerClient *http.Client
	gatewayIndex  atomic.Int32
	// unreachableAt has the time.Time of each gateway's last transfer without a response.
	unreachableAt sync.Map
}

// New returns a client. It sends no request.
func New(config Config) (*Client, error) {
	if len(config.Gateways) == 0 {
		return nil, errors.New("no gateway URL is configured")
	}
	gateways := make([]string, len(config.Gateways))
	for index, gateway := range config.Gateways {
		parsed, err := url.Parse(gateway)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || strings.Trim(parsed.Path, "/") != "" {
			return nil, fmt.Errorf("invalid gateway URL %q: expected http://HOST:PORT or https://HOST:PORT", gateway)
		}
		gateways[index] = parsed.Scheme + "://" + parsed.Host
	}
	config.Gateways = gateways
	config.RetryTimeout = cmp.Or(config.RetryTimeout, 10*time.Second)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, 30*time.Second)
	trailerClient := config.HTTPClient
	if config.HTTPClient == nil {
		config.HTTPClient, trailerClient = newHTTPClient(config.IdleTimeout, true), newHTTPClient(config.IdleTimeout, false)
	}
	config.HTTPClient = restrictRedirects(config.HTTPClient)
	return &Client{config: config, trailerClient: restrictRedirects(trailerClient)}, nil
}

func newHTTPClient(idleTimeout time.Duration, allowsHTTP2 bool) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(allowsHTTP2)
	return &http.Client{Transport: &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		Protocols:             &protocols,
		MaxIdleConnsPerHost:   512,
		IdleConnTimeout:       time.Minute,
		ExpectContinueTimeout: time.Second,
		DisableCompression:    true,
		// The idle timeout cancels only a stream, so a dead connection must be closed before the retry.
		HTTP2: &http.HTTP2Config{SendPingTimeout: idleTimeout / 4, PingTimeout: idleTimeout / 2},
	}}
}

// Gateway returns the base URL of the gateway in use.
func (c *Client) Gateway() string { return c.config.Gateways[c.gatewayIndex.Load()] }

// HasStatus reports whether err is an error response with the given HTTP status code.
func HasStatus(err error, status int) bool {
	var problem *api.Problem
	return errors.As(err, &problem) && problem.Status == status
}

// transientError is a failure that another attempt or another gateway may not have.
type transientError struct {
	error
	retryAfter time.Duration
	// isPersistent means that only another gateway can succeed.
	isPersistent bool
}

func (e *transientError) Unwrap() error { return e.error }

// IsTransient reports whether a call that has exhausted its retries may succeed later.
func IsTransient(err error) bool {
	var transient *transientError
	return errors.As(err, &transient)
}

// retry calls attempt until it returns no transient error. It tries every gateway before each
// delay, and never delays for less than a Retry-After header asks.
func (c *Client) retry(ctx context.Context, timeout time.Duration, attempt func(gateway string) error) error {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval, delays.RandomizationFactor = 100*time.Millisecond, 2*time.Second, 0
	var deadline time.Time
	for {
		var err error
		var retryAfter time.Duration
		persistentCount := 0
		firstIndex, gatewayCount := int(c.gatewayIndex.Load()), len(c.config.Gateways)
		for offset := range gatewayCount {
			index := (firstIndex + offset) % gatewayCount
			err = attempt(c.config.Gateways[index])
			var transient *transientError
			if !errors.As(err, &transient) || ctx.Err() != nil {
				return err
			}
			if transient.isPersistent {
				if persistentCount++; persistentCount == gatewayCount {
					return transient.error
				}
			}
			retryAfter = max(retryAfter, transient.retryAfter)
			c.gatewayIndex.CompareAndSwap(int32(index), int32((index+1)%gatewayCount))
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(timeout)
		}
		meanDelay := delays.NextBackOff()
		delay := retryAfter + meanDelay/2 + wait.DrawJitter(ctx, meanDelay)
		if delay > time.Until(deadline) {
			return err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// retryWhileAdvancing is retry for a transfer whose attempts advance *offset: progress renews the
// retry timeout.
func (c *Client) retryWhileAdvancing(ctx context.Context, offset *int64, attempt func(gateway string) error) error {
	for {
		startOffset := *offset
		err := c.retry(ctx, c.config.RetryTimeout, attempt)
		if !IsTransient(err) || *offset == startOffset || ctx.Err() != nil {
			return err
		}
	}
}
