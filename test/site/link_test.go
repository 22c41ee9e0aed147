package site_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

const (
	oneWayDelay = 40 * time.Millisecond
	// chunkCount chunks are in flight on a connection, which is a TCP window of up to 4 MiB.
	chunkBytes, chunkCount = 64 << 10, 64
)

// link is a long network path to the gateways of a site. While it is cut, it keeps what it has accepted, and delivers that afterwards.
type link struct {
	urls    []string
	isCut   atomic.Bool
	limiter *rate.Limiter // of the bytes in both directions
}

func startLink(t *testing.T, gateways []string) *link {
	l := &link{limiter: rate.NewLimiter(rate.Inf, 16*chunkBytes)}
	for _, gateway := range gateways {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		context.AfterFunc(t.Context(), func() { listener.Close() })
		l.urls = append(l.urls, "http://"+listener.Addr().String())
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				go l.relayConnection(t.Context(), near, strings.TrimPrefix(gateway, "http://"))
			}
		}()
	}
	return l
}

func (l *link) relayConnection(ctx context.Context, near net.Conn, address string) {
	defer near.Close()
	time.Sleep(2 * oneWayDelay)
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	var directions sync.WaitGroup
	directions.Go(func() { l.relayBytes(ctx, far, near) })
	directions.Go(func() { l.relayBytes(ctx, near, far) })
	directions.Wait()
}

func (l *link) relayBytes(ctx context.Context, destination, source net.Conn) {
	type chunk struct {
		data   []byte
		sentAt time.Time
	}
	chunks := make(chan chunk, chunkCount/2) // The other half of the window awaits its acknowledgement.
	go func() {
		defer close(chunks)
		for buffer := make([]byte, chunkBytes); ; {
			count, err := source.Read(buffer)
			if err != nil || l.limiter.WaitN(ctx, count) != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), buffer[:count]...), time.Now()}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.sentAt.Add(oneWayDelay)))
		for l.isCut.Load() && ctx.Err() == nil {
			time.Sleep(oneWayDelay)
		}
		if _, err := destination.Write(next.data); err != nil {
			source.Close()
		}
	}
	_ = destination.(*net.TCPConn).CloseWrite()
}
