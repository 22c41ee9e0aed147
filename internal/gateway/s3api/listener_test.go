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
	for _, delay := range []time.Duration{time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			ordered, startedAt := &listener{Listener: pipeListener{}}, time.Now()
			var connections []*connection
			for range 3 {
				accepted, err := ordered.Accept()
				require.NoError(t, err)
				connections = append(connections, findConnection(accepted))
			}
			defer time.AfterFunc(delay, connections[0].register).Stop()
			connections[1].register()
			waitUnlessNil(connections[2].previous)
			require.Equal(t, min(delay, firstRequestTimeout), time.Since(startedAt))
			require.NoError(t, connections[2].Close())
		})
	}
}
