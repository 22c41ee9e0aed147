// Package fallback reads one video's keys while their shard has no majority. A single member, or this
// gateway's last read, supplies them, and the markers prove them current (journal/starts-without-majority.md).
package fallback

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

const (
	// A member gets memberTimeout, or cachedMemberTimeout if the cache has the read too.
	memberTimeout, cachedMemberTimeout = 700 * time.Millisecond, 200 * time.Millisecond
	// readOverheadBytes approximates the memory of a cached read apart from its keys and values, and entryOverheadBytes that of an entry.
	readOverheadBytes, entryOverheadBytes = 450, 160
)

var errPendingWrite = errors.New("a write of the video is pending")

// Markers is the part of markerquorum.Prover that a Reader needs.
type Markers interface {
	CanProve() bool
	CountGateways() int
	CheckUnchanged(ctx context.Context, videoID string, position kv.Position, isAbsent bool) error
}

// Config holds the dependencies of a Reader.
type Config struct {
	Markers Markers
	// GetIncarnation returns that of the catalog when it was last found complete.
	GetIncarnation func() uint64
	// CacheBytes bounds the reads that are kept for an outage of all members.
	CacheBytes int64
	Metrics    prometheus.Registerer
}

// Reader implements kv.Fallback for the reads that show a client one video. It is safe for concurrent use.
type Reader struct {
	config    Config
	lastReads *otter.Cache[string, *cachedRead]
	counts    *prometheus.CounterVec
}

type positionedRead struct {
	kv.ReadResult
	position kv.Position
}

type cachedRead struct {
	positionedRead
	shard   *kv.Shard
	videoID string
	// confirmedBy is the last poll of the change log that has found the read current, or nil.
	confirmedBy atomic.Pointer[logPoll]
}

// getRenewedRead keeps the revision, so a storage node's later marker still refutes the read.
func (c *cachedRead) getRenewedRead() positionedRead {
	read := c.positionedRead
	if poll := c.confirmedBy.Load(); poll != nil && poll.startedAt.After(read.position.CurrentAt) {
		read.position.CurrentAt = poll.startedAt
	}
	return read
}

// NewReader returns a Reader with an empty cache.
func NewReader(config Config) *Reader {
	return &Reader{
		config:    config,
		lastReads: otter.Must(&otter.Options[string, *cachedRead]{MaximumWeight: uint64(max(1, config.CacheBytes)), Weigher: estimateBytes}),
		counts: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "fallback_reads_total", Help: "Reads of a video while its shard did not answer, by result: member, cache or failed.",
		}, []string{"result"}),
	}
}

func estimateBytes(key string, read *cachedRead) uint32 {
	byteCount := readOverheadBytes + len(key)
	for _, entries := range read.Entries {
		for _, entry := range entries {
			byteCount += entryOverheadBytes + len(entry.Key) + len(entry.Value)
		}
	}
	return uint32(byteCount)
}

// PrepareRead implements kv.Fallback. It recognizes a client's read of a video by the range of its pending writes.
func (r *Reader) PrepareRead(shard *kv.Shard, operations []clientv3.Op) kv.FallbackRead {
	if read := r.prepareVideoRead(shard, operations); read != nil {
		return read
	}
	return nil
}

func (r *Reader) prepareVideoRead(shard *kv.Shard, operations []clientv3.Op) *videoRead {
	read := &videoRead{reader: r, shard: shard, operations: operations}
	for index, operation := range operations {
		if rest, isPending := bytes.CutPrefix(operation.KeyBytes(), []byte(schema.PendingPrefix)); isPending {
			id, isOfVideo := strings.CutSuffix(string(rest), "!")
			if !isOfVideo || read.videoID != "" {
				return nil
			}
			read.videoID, read.pendingIndex = id, index
		}
	}
	if read.videoID == "" || len(operations) == 1 || !r.config.Markers.CanProve() {
		return nil
	}
	read.position = kv.Position{Incarnation: r.config.GetIncarnation(), CurrentAt: time.Now()}
	return read
}

type videoRead struct {
	reader       *Reader
	shard        *kv.Shard
	operations   []clientv3.Op
	videoID      string
	pendingIndex int
	position     kv.Position // of an answer of the majority, without its revision
}

// keyRange is one operation in a cache key.
type keyRange struct {
	_          struct{} `cbor:",toarray"`
	Start, End cbor.ByteString
	IsKeysOnly bool
}

func (v *videoRead) formatCacheKey() string {
	ranges := make([]keyRange, len(v.operations))
	for index, operation := range v.operations {
		ranges[index] = keyRange{Start: cbor.ByteString(operation.KeyBytes()), End: cbor.ByteString(operation.RangeBytes()), IsKeysOnly: operation.IsKeysOnly()}
	}
	key, _ := cbor.Marshal(ranges) // Every keyRange can be encoded.
	return string(key)
}

func parseCacheKey(key string) (operations []clientv3.Op) {
	var ranges []keyRange
	_ = cbor.Unmarshal([]byte(key), &ranges) // formatCacheKey has encoded it.
	for _, keys := range ranges {
		operation := clientv3.OpGet(string(keys.Start))
		if keys.End != "" {
			clientv3.WithRange(string(keys.End))(&operation)
		}
		if keys.IsKeysOnly {
			clientv3.WithKeysOnly()(&operation)
		}
		operations = append(operations, operation)
	}
	return operations
}

func (v *videoRead) storeRead(read positionedRead) {
	v.reader.lastReads.Set(v.formatCacheKey(), &cachedRead{positionedRead: read, shard: v.shard, videoID: v.videoID})
}

func (v *videoRead) RecordResult(result kv.ReadResult) {
	position := v.position
	position.Revision = result.Revision
	v.storeRead(positionedRead{result, position})
}

func (v *videoRead) Read(ctx context.Context) (kv.ReadResult, error) {
	read, source, err := v.readAnySource(ctx)
	if err == nil {
		err = v.proveRead(ctx, read)
	}
	if cached, isCached := v.reader.lastReads.GetIfPresent(v.formatCacheKey()); err != nil && source == "member" && isCached {
		// A member may have the cached revision, and yet be older than the renewal.
		if renewed := cached.getRenewedRead(); renewed.position.CurrentAt.After(read.position.CurrentAt) && v.proveRead(ctx, renewed) == nil {
			read, source, err = renewed, "cache", nil
		}
	}
	if err != nil {
		if ctx.Err() == nil {
			v.reader.counts.WithLabelValues("failed").Inc()
		}
		return kv.ReadResult{}, fmt.Errorf("video %q cannot be read without a majority: %w", v.videoID, err)
	}
	v.reader.counts.WithLabelValues(source).Inc()
	v.storeRead(read) // The last member may fail too.
	return read.ReadResult, nil
}

func (v *videoRead) proveRead(ctx context.Context, read positionedRead) error {
	if len(read.Entries[v.pendingIndex]) > 0 {
		return errPendingWrite
	}
	return v.reader.config.Markers.CheckUnchanged(ctx, v.videoID, read.position, v.isAbsent(read))
}

// readAnySource prefers a member, which knows of more moves and read replicas, unless it lags behind the cache.
func (v *videoRead) readAnySource(ctx context.Context) (read positionedRead, source string, err error) {
	cached, isCached := v.reader.lastReads.GetIfPresent(v.formatCacheKey())
	timeout := memberTimeout
	if isCached {
		timeout = cachedMemberTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, view := kv.WithStaleReads(ctx)
	read.Entries, read.Revision, err = v.shard.ReadWithRevision(ctx, v.operations...)
	read.position = view.GetPosition()
	switch {
	case isCached && (err != nil || read.position.Incarnation == cached.position.Incarnation && read.Revision < cached.Revision):
		return cached.getRenewedRead(), "cache", nil
	case err != nil:
		return read, "", errors.New("no member answers, and this gateway has not read the video recently")
	}
	return read, "member", nil
}

func (v *videoRead) isAbsent(read positionedRead) bool {
	index := slices.IndexFunc(v.operations, func(operation clientv3.Op) bool {
		return string(operation.KeyBytes()) == schema.CurrentPrefix+v.videoID
	})
	return index >= 0 && len(read.Entries[index]) == 0
}
