package site

import (
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/spool"
)

func TestLargeHeaderTakesNoMemoryWhileItArrives(t *testing.T) {
	const receivedBytes = 32 << 20
	server := &Server{Videos: &service.Service{Config: service.Config{SpoolDir: spool.Directory(t.TempDir())}}}
	body := io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32(nil, maxHeaderBytes)), bytes.NewReader(make([]byte, receivedBytes)), iotest.ErrReader(io.ErrUnexpectedEOF))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := server.readStoredVersion(body, "pilot")
	runtime.ReadMemStats(&after)
	require.ErrorContains(t, err, "header of the version")
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(receivedBytes/2))
}
