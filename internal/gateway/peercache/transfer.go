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
		object, err := c.receiveEntry(ctx, holder, key, computeTransferTimeout(callTimeout, key))
		if err != nil && ctx.Err() == nil {
			holder.isUp.Store(false)
		}
		if object != nil && (key.IsPart || erasure.ChecksumObject(object.Bytes()) == key.Checksum) {
			return object
		}
		object.Release()
	}
	return nil
}

func (c *Cache) receiveEntry(ctx context.Context, holder *member, key segmentcache.Key, timeout time.Duration) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	encoded, _ := binary.Append(nil, binary.LittleEndian, key) // A Key has a fixed size.
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+holder.address+transferPath+hex.EncodeToString(encoded), nil)
	if err != nil {
		return nil, err
	}
	response, err := c.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if priceBits, err := strconv.ParseUint(response.Header.Get(priceHeader), 16, 64); err == nil {
		holder.priceBits.Store(priceBits)
	}
	var object *buffer.Buffer
	if response.StatusCode == http.StatusOK {
		object = buffer.Get(int(key.Length))
		if _, err := io.ReadFull(response.Body, object.Bytes()); err != nil {
			object.Release()
			return nil, err
		}
	}
	return object, nil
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
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(entry.Bytes())))
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(computeTransferTimeout(maxCallTimeout, key))) // net/http supports deadlines.
	if _, err := writer.Write(entry.Bytes()); err == nil {
		c.markAsReplica(key)
	}
}

func (c *Cache) markAsReplica(key segmentcache.Key) {
	c.Local.UpdateRetention(key, func(retention *segmentcache.Retention) { retention.ReplicaCount = c.CountGateways() })
}
