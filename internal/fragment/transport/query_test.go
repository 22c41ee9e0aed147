package transport_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/transport"
)

func (h *manualHandler) HandleQuery(body []byte) ([]byte, error) {
	if string(body) == "fail" {
		return nil, errors.New("invalid query")
	}
	return bytes.Repeat(body, 3), nil
}

func TestQueriesShareTheConnectionOfReads(t *testing.T) {
	runInBothModes(t, func(t *testing.T, f *readFixture) {
		read := f.sendBlockRead(100, time.Time{})
		for _, size := range []int{1, 3000, transport.MaxQueryBytes, 7} {
			body := generatePayload(size).Bytes()
			response, err := f.peer.Query(t.Context(), body)
			require.NoError(t, err)
			require.True(t, bytes.Equal(bytes.Repeat(body, 3), response))
		}
		_, err := f.peer.Query(t.Context(), []byte("fail"))
		require.ErrorContains(t, err, "invalid query")
		_, err = f.peer.Query(t.Context(), make([]byte, transport.MaxQueryBytes+1))
		require.ErrorContains(t, err, "expected 1 to")

		f.proxy.PauseAfter(0)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		_, err = f.peer.Query(ctx, []byte("late"))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 1, f.peer.GetState().Outstanding)
		f.proxy.Resume()

		(<-f.handler.submitted).Respond(generatePayload(100))
		require.Equal(t, []*transport.Call{read}, f.waitForCalls(t, 1))
		require.Zero(t, f.handler.cancelledCount.Load())
		require.EqualValues(t, 1, f.client.Dials.Load())
	})
}
