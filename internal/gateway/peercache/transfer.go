package peercache

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	// A GET of transferPath and a hexadecimal key returns a cached entry at once, or 204. The
	// requester becomes its holder.
	transferPath = "/vodstore.v1.Gateway/CachedObject/"
	priceHeader  = "Vodstore-Price-Bits"
	// A transfer may take the timeout of a call, plus its duration at minTransferRate.
	minTransferRate = 20e6 // bytes per second
)

func computeTransferTimeout(callTimeout time.Duration, key segmentcache.Key) time.Duration {
	return callTimeout + time.Duration(key.Length)*time.Second/minTransferRate
}

// takeFromHolders returns nil if none of them delivers the bytes of key.
func (c *Cache) takeFromHolders(ctx context.Context, holders holderList, key segmentcache.Key, callTimeout time.Duration) *buffer.Buffer {
	for _, id := range holders {
		holder := c.findMember(id)
		if holder == nil || !holder.isUp.Load() {
			continue
		}
		encoded, _ := binary.Append(nil, binary.LittleEndian, key) // A Key has a fixed size.
		callContext, cancel := context.WithTimeout(ctx, computeTransferTimeout(callTimeout, key))
		object, header, err := c.requestObject(callContext, http.MethodGet, holder.address+transferPath+hex.EncodeToString(encoded), nil, key)
		if cancel(); err != nil && ctx.Err() == nil {
			holder.isUp.Store(false)
		}
		if priceBits, err := strconv.ParseUint(header.Get(priceHeader), 16, 64); err == nil {
			holder.priceBits.Store(priceBits)
		}
		if object != nil {
			return object
		}
	}
	return nil
}

// requestObject returns no object unless the response has the bytes of key. The sender has verified
// a part, and TLS protects it.
func (c *Cache) requestObject(ctx context.Context, method, target string, body io.Reader, key segmentcache.Key) (*buffer.Buffer, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+target, body)
	if err != nil {
		return nil, nil, err
	}
	response, err := c.Client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, response.Header, nil
	}
	object := buffer.Get(int(key.Length))
	if _, err := io.ReadFull(response.Body, object.Bytes()); err != nil || (!key.IsPart && erasure.ChecksumObject(object.Bytes()) != key.Checksum) {
		object.Release()
		return nil, response.Header, err
	}
	return object, response.Header, nil
}

func sendObject(writer http.ResponseWriter, key segmentcache.Key, data []byte) error {
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(computeTransferTimeout(maxCallTimeout, key))) // net/http supports deadlines.
	_, err := writer.Write(data)
	return err
}

func (c *Cache) sendEntry(writer http.ResponseWriter, request *http.Request) {
	var key segmentcache.Key
	encoded, _ := hex.DecodeString(request.PathValue("key")) // Invalid digits shorten the result.
	if _, err := binary.Decode(encoded, binary.LittleEndian, &key); err != nil {
		http.Error(writer, "invalid cache key", http.StatusBadRequest)
		return
	}
	entry := c.Local.Find(key)
	if entry == nil {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	defer entry.Release()
	c.Local.Unpin(key)
	writer.Header().Set(priceHeader, strconv.FormatUint(math.Float64bits(c.Local.GetPrice()), 16))
	if sendObject(writer, key, entry.Bytes()) == nil {
		c.markAsReplica(key)
	}
}

func (c *Cache) markAsReplica(key segmentcache.Key) {
	c.Local.UpdateRetention(key, func(retention *segmentcache.Retention) { retention.ReplicaCount = c.CountGateways() })
}
