package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

type fakeConnection struct{ isClosed bool }

func (c *fakeConnection) IsClosed() bool { return c.isClosed }

func TestExitOfAPlayerWithTwoConnections(t *testing.T) {
	const lastRequestSecond, never = 20, 1000
	for name, test := range map[string]struct {
		// interval is that of each connection's requests. With 8, the connections alternate.
		interval     int
		closeSeconds [2]int
		expected     int
	}{
		"exit with video and audio":   {4, [2]int{23, 23}, 1},
		"exit with alternation":       {8, [2]int{23, 23}, 1},
		"pause that aborts a request": {4, [2]int{never, 21}, 0},
		"idle timeouts":               {8, [2]int{21, 25}, 0},
	} {
		var counter ExitCounter
		connections, exitCount := [2]*fakeConnection{{}, {}}, 0
		for second := range 60 {
			now := time.Unix(int64(second), 0)
			for index, connection := range connections {
				if second <= lastRequestSecond && (second+4*index)%test.interval == 0 {
					counter.RecordRequest(1, connection, 4*time.Second, time.Hour, now)
				}
				connection.isClosed = second >= test.closeSeconds[index]
			}
			exitCount += counter.TakeCount(now)
		}
		assert.Equal(t, test.expected, exitCount, name)
		assert.Empty(t, counter.owners, name)
	}
}

func TestOnlyAPromptCloseOfAnOwnConnectionIsAnExit(t *testing.T) {
	const lastRequestSecond, never = 20, 1000
	for name, test := range map[string]struct {
		firstSecond, closeSecond, returnSecond int
		isShared                               bool
		remaining                              time.Duration
		expected                               int
	}{
		"exit":             {0, 23, never, false, time.Hour, 1},
		"pause":            {0, never, never, false, time.Hour, 0},
		"idle timeout":     {0, 25, never, false, time.Hour, 0},
		"proxy":            {0, 23, never, true, time.Hour, 0},
		"short connection": {16, 21, never, false, time.Hour, 0},
		"new connection":   {0, 21, 28, false, time.Hour, 0},
		"end of the video": {0, 23, never, false, 0, 0},
	} {
		var counter ExitCounter
		connection, exitCount := &fakeConnection{}, 0
		for second := range 60 {
			now := time.Unix(int64(second), 0)
			if second >= test.firstSecond && second <= lastRequestSecond && second%4 == 0 {
				if counter.RecordRequest(1, connection, 4*time.Second, test.remaining, now); test.isShared {
					counter.RecordRequest(2, connection, 4*time.Second, test.remaining, now)
				}
			}
			if second == test.returnSecond {
				counter.RecordRequest(1, &fakeConnection{}, 4*time.Second, test.remaining, now)
			}
			connection.isClosed = second >= test.closeSecond
			exitCount += counter.TakeCount(now)
		}
		assert.Equal(t, test.expected, exitCount, name)
		assert.Empty(t, counter.streams, name)
		assert.Empty(t, counter.owners, name)
	}
}
