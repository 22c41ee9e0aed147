package viewer

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

// These are the defaults of HAProxy. The interval is also the timeout of a check.
const (
	healthCheckInterval                      = 2 * time.Second
	ejectionFailureCount, returnSuccessCount = 3, 2
)

// monitorGateway ejects a gateway for as long as it fails health checks, until ctx ends.
func (a *Audience) monitorGateway(ctx context.Context, index int) {
	var failureCount, successCount int
	gateway, isEjected := a.Gateways[index], &a.isEjected[index]
	wait.Repeat(ctx, healthCheckInterval, func() {
		checkContext, cancel := context.WithTimeout(ctx, healthCheckInterval)
		defer cancel()
		if _, err := a.fetchPath(checkContext, a.httpClient, gateway, "/readyz", nil, maxPlaylistBytes, 0, new(bytes.Buffer)); err == nil {
			if failureCount, successCount = 0, successCount+1; successCount >= returnSuccessCount && isEjected.Swap(false) {
				a.Recorder.RecordGatewayReturn(gateway, a.Clock.Now())
			}
		} else if ctx.Err() == nil {
			if failureCount, successCount = failureCount+1, 0; failureCount >= ejectionFailureCount && !isEjected.Swap(true) {
				a.Recorder.RecordEjection(gateway, a.Clock.Now())
			}
		}
	})
}

// replaceEjected returns a random healthy gateway if the one at index is ejected and there is any, and otherwise index.
func (a *Audience) replaceEjected(index uint32) uint32 {
	if a.isEjected[index].Load() {
		for _, candidate := range rand.Perm(len(a.Gateways)) {
			if !a.isEjected[candidate].Load() {
				return uint32(candidate)
			}
		}
	}
	return index
}
