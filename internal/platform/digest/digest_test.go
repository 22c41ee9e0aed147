package digest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestComputeNeedsEveryByte(t *testing.T) {
	for _, size := range []int{0, 1, chunkBytes, chunkBytes + 1, 9 * chunkBytes} {
		data := generateBytes(size)
		sum, err := Compute(t.Context(), bytes.NewReader(data), int64(size))
		require.NoError(t, err)
		require.Equal(t, sha256.Sum256(data), sum)
		_, err = Compute(t.Context(), bytes.NewReader(data), int64(size)+1)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

// limitedWriter accepts that many more bytes.
type limitedWriter int

func (w *limitedWriter) Write(data []byte) (int, error) {
	count := min(len(data), int(*w))
	if *w -= limitedWriter(count); count < len(data) {
		return count, io.ErrShortWrite
	}
	return count, nil
}

func TestFailedCopyHashesExactlyWhatItWrote(t *testing.T) {
	data, readErr := generateBytes(5*chunkBytes), fmt.Errorf("read body: %w", io.EOF)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, test := range []struct {
		ctx                       context.Context
		writeLimit, expectedCount int
		expected                  error
	}{
		{t.Context(), len(data), len(data), readErr},
		{t.Context(), 3*chunkBytes + 7, 3*chunkBytes + 7, io.ErrShortWrite},
		{cancelled, len(data), chunkBytes, context.Canceled},
	} {
		state := sha256.New()
		count, err := Copy(test.ctx, new(limitedWriter(test.writeLimit)), state, io.MultiReader(bytes.NewReader(data), iotest.ErrReader(readErr)))
		require.ErrorIs(t, err, test.expected)
		require.EqualValues(t, test.expectedCount, count)
		require.Equal(t, sha256.Sum256(data[:count]), [sha256.Size]byte(state.Sum(nil)))
	}
}
