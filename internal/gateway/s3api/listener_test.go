package s3api

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type pipeListener struct{ net.Listener }

func (pipeListener) Accept() (net.Conn, error) {
	accepted, _ := net.Pipe()
	return accepted, nil
}

func TestWriteWaitsForTheFirstRequestOfEveryEarlierConnection(t *testing.T) {
	for _, test := range []struct {
		isReading            bool
		delay, expectedDelay time.Duration
	}{
		{true, time.Millisecond, time.Millisecond},
		{true, time.Hour, firstRequestTimeout},
		// The request has arrived, and a busy gateway has yet to read or parse it.
		{false, 3 * time.Second, 3 * time.Second},
		{false, time.Hour, 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			ordered, startedAt := &listener{Listener: pipeListener{}}, time.Now()
			var connections []*connection
			for range 3 {
				accepted, err := ordered.Accept()
				require.NoError(t, err)
				connections = append(connections, findConnection(accepted))
			}
			defer connections[0].Close()
			if test.isReading {
				go func() { _, _ = connections[0].Read(make([]byte, 1)) }()
			}
			defer time.AfterFunc(test.delay, connections[0].register).Stop()
			connections[1].register()
			waitUnlessNil(connections[2].previous)
			require.Equal(t, test.expectedDelay, time.Since(startedAt))
			require.NoError(t, connections[2].Close())
		})
	}
}
