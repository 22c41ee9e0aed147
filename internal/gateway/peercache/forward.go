package peercache

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	forwardPath     = "/vodstore.v1.Gateway/ReadObject"
	diskWorkHeader  = "Vodstore-Disk-Work"
	maxForwardBytes = 4 << 10
)

// ForwardedRead is a read that a stream's home gateway makes for another. Where windows are held on
// gateways, each gateway that a stream visits would otherwise read all of it.
type ForwardedRead struct {
	Reference video.Reference
	Key       segmentcache.Key
	Slack     time.Duration
	Sequence  fetch.Sequence
}

// findHome returns nil for this gateway.
func (c *Cache) findHome(streamID uint64) *member {
	return c.selectMember(binary.LittleEndian.AppendUint64(nil, streamID))
}

// NewStreamID returns a random ID whose home is this gateway, so a stream that stays here is never forwarded.
func (c *Cache) NewStreamID() uint64 {
	for {
		if streamID := rand.Uint64(); c.findHome(streamID) == nil {
			return streamID
		}
	}
}

// ForwardRead returns nil if this gateway is the stream's home, or if the home fails. It has no timeout,
// because reading again what saturated disks are late with would only add to their load.
func (c *Cache) ForwardRead(ctx context.Context, streamID uint64, read *ForwardedRead, work *model.DiskWork) *buffer.Buffer {
	home := c.findHome(streamID)
	if home == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for wait.Sleep(ctx, minCallTimeout) && home.isUp.Load() {
			c.requestHeartbeats()
		}
		cancel()
	}()
	encoded, _ := json.Marshal(read) // Every field can be encoded.
	object, header, _ := c.requestObject(ctx, http.MethodPost, home.address+forwardPath, bytes.NewReader(encoded), read.Key)
	if object != nil {
		_ = json.Unmarshal([]byte(header.Get(diskWorkHeader)), work) // It serves only estimates.
	}
	return object
}

func (c *Cache) serveForwardedRead(writer http.ResponseWriter, request *http.Request) {
	var read ForwardedRead
	var work model.DiskWork
	// Reading to the end lets net/http notice a disconnection.
	encoded, _ := io.ReadAll(io.LimitReader(request.Body, maxForwardBytes))
	if err := json.Unmarshal(encoded, &read); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	object, err := c.ReadForPeer(request.Context(), &read, &work)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer object.Release()
	encoded, _ = json.Marshal(work) // Every field can be encoded.
	writer.Header().Set(diskWorkHeader, string(encoded))
	_ = sendObject(writer, read.Key, object.Bytes()) // The requester then reads the object itself.
}
