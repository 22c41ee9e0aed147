package changelog

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// CursorNow stands for the end of the log, and the empty cursor for its oldest entry.
	CursorNow = "now"
	// maxSegmentEntries bounds a segment: a write has at most 16 entries.
	maxSegmentEntries = 16 * writesPerSegment
	// maxScanCount bounds the entries of a shard that one Read compares with a filter.
	maxScanCount = 50_000
)

var (
	// ErrCursorExpired means that changes after a cursor may be missing from the log.
	ErrCursorExpired = errors.New("the cursor has expired")
	// ErrInvalidCursor means that a cursor is malformed.
	ErrInvalidCursor = errors.New("invalid cursor")
)

// Filter selects entries. A zero field selects all.
type Filter struct {
	ID, TokenName string
	Operations    []videostate.Operation
	Since         time.Time
}

func (f *Filter) accepts(change *videostate.Change) bool {
	return (f.ID == "" || change.ID == f.ID) && (f.TokenName == "" || change.Actor.TokenName == f.TokenName) &&
		(len(f.Operations) == 0 || slices.Contains(f.Operations, change.Operation)) && !time.UnixMicro(change.UnixMicro).Before(f.Since)
}

// Page is entries in commit order for each ID, and about in order of time.
type Page struct {
	Changes []videostate.Change
	// PurgesAfterExpiry has the entries with IsAfterExpiry, so that a replay of Changes removes no version twice.
	PurgesAfterExpiry []videostate.Change
	Cursor            string
	// HasMore means that the log has entries after Cursor. The filter may reject them all.
	HasMore bool
}

// ShardReader executes reads at one revision of a complete shard.
type ShardReader func(context.Context, ...clientv3.Op) ([][]*mvccpb.KeyValue, error)

// position has the number of the last entry that was read, in one history of one shard.
type position struct {
	historyHash uint32
	number      uint64
}

func parseCursor(cursor string, shardCount int) (positions []position, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(cursor)
	const checksumBytes = 4
	end := len(encoded) - checksumBytes
	if err != nil || end < 0 || binary.BigEndian.Uint32(encoded[end:]) != uint32(xxh3.Hash(encoded[:end])) {
		return nil, fmt.Errorf("%w %.40q, expected that of an earlier response, or %q", ErrInvalidCursor, cursor, CursorNow)
	}
	for rest := encoded[:end]; len(rest) > 0; {
		number, length := binary.Uvarint(rest)
		if length <= 0 || len(rest) < length+4 {
			return nil, fmt.Errorf("%w %.40q: it is truncated", ErrInvalidCursor, cursor)
		}
		positions, rest = append(positions, position{binary.BigEndian.Uint32(rest[length:]), number}), rest[length+4:]
	}
	if len(positions) != shardCount {
		return nil, fmt.Errorf("%w: it is of a catalog with %d shards, expected %d", ErrCursorExpired, len(positions), shardCount)
	}
	return positions, nil
}

func formatCursor(positions []position) string {
	var encoded []byte
	for _, next := range positions {
		encoded = binary.BigEndian.AppendUint32(binary.AppendUvarint(encoded, next.number), next.historyHash)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, uint32(xxh3.Hash(encoded))))
}

// HasPassed reports whether a reader at cursor has read every entry before other. Both are of a catalog with shardCount shards.
func HasPassed(cursor, other string, shardCount int) bool {
	positions, err := parseCursor(cursor, shardCount)
	others, otherErr := parseCursor(other, shardCount)
	return err == nil && otherErr == nil && slices.EqualFunc(positions, others, func(a, b position) bool { return a.historyHash == b.historyHash && a.number >= b.number })
}

// Read returns up to limit entries after cursor, from the logs of all shards of the cluster.
func Read(ctx context.Context, clusterID string, shards []ShardReader, cursor string, filter Filter, limit int) (page Page, err error) {
	positions := make([]position, len(shards))
	if cursor != "" && cursor != CursorNow {
		if positions, err = parseCursor(cursor, len(shards)); err != nil {
			return page, err
		}
	}
	scans := make([]shardScan, len(shards))
	reads, ctx := errgroup.WithContext(ctx)
	for index, read := range shards {
		scans[index] = shardScan{read: read, clusterID: clusterID, position: positions[index]}
		reads.Go(func() error { return scans[index].run(ctx, cursor, &filter, limit) })
	}
	if err := reads.Wait(); err != nil {
		return page, err
	}
	for range limit {
		var oldest *shardScan
		for index := range scans {
			if scan := &scans[index]; len(scan.matches) > 0 && (oldest == nil || scan.matches[0].UnixMicro < oldest.matches[0].UnixMicro) {
				oldest = scan
			}
		}
		if oldest == nil {
			break
		}
		if change := oldest.matches[0].Change; change.IsAfterExpiry {
			page.PurgesAfterExpiry = append(page.PurgesAfterExpiry, change)
		} else {
			page.Changes = append(page.Changes, change)
		}
		oldest.matches = oldest.matches[1:]
	}
	for index, scan := range scans {
		if positions[index] = scan.position; len(scan.matches) > 0 {
			positions[index].number = scan.matches[0].number - 1
		}
		page.HasMore = page.HasMore || positions[index].number < scan.lastNumber
	}
	page.Cursor = formatCursor(positions)
	return page, nil
}

// shardScan advances position, and collects the matches before it.
type shardScan struct {
	read      ShardReader
	clusterID string
	position
	lastNumber uint64
	matches    []numberedChange
}

type numberedChange struct {
	videostate.Change
	number uint64
}

func (s *shardScan) run(ctx context.Context, cursor string, filter *Filter, limit int) error {
	if cursor == "" || cursor == CursorNow {
		if err := s.findStart(ctx, cursor == CursorNow); err != nil {
			return err
		}
	}
	for scanEnd, step := s.number+maxScanCount, uint64(limit); ; step *= 4 {
		hash, segments, err := s.readSegments(ctx, s.number+1, s.number+min(step, maxScanCount)+maxSegmentEntries)
		if err != nil {
			return err
		} else if hash != s.historyHash || s.number > s.lastNumber {
			return fmt.Errorf("%w: the catalog has been restored or rebuilt since, or is that of another cluster", ErrCursorExpired)
		} else if len(segments) == 0 && s.number < s.lastNumber {
			return errEntriesRemoved
		}
		for _, entry := range segments {
			if err := s.addSegment(entry, filter); err != nil {
				return err
			}
		}
		if len(s.matches) >= limit || s.number >= min(s.lastNumber, scanEnd) {
			return nil
		}
	}
}

var errEntriesRemoved = fmt.Errorf("%w: a shard's log keeps at most %d entries, for %d days", ErrCursorExpired, MaxEntryCount, Retention/(24*time.Hour))

// findStart moves to the end of the log, or before its oldest entry.
func (s *shardScan) findStart(ctx context.Context, isEnd bool) (err error) {
	if s.historyHash, _, err = s.readSegments(ctx, 0, 0); err != nil || isEnd {
		s.number = s.lastNumber
		return err
	}
	// A limit would make etcd count all segments.
	for s.number = 0; s.number < s.lastNumber; s.number = min(s.number+maxScanCount/4, s.lastNumber) {
		if s.lastNumber > MaxEntryCount+maxSegmentEntries {
			s.number = max(s.number, s.lastNumber-MaxEntryCount-maxSegmentEntries)
		}
		_, segments, err := s.readSegments(ctx, s.number+1, s.number+maxScanCount/4)
		if err != nil {
			return err
		} else if len(segments) > 0 {
			s.number, _, err = decodeSegment(segments[0])
			return err
		}
	}
	return nil
}

// readSegments returns those that end from firstNumber to lastNumber, and sets s.lastNumber.
func (s *shardScan) readSegments(ctx context.Context, firstNumber, lastNumber uint64) (historyHash uint32, segments []*mvccpb.KeyValue, err error) {
	results, err := s.read(ctx, clientv3.OpGet(schema.HistoryKey), clientv3.OpGet(schema.LogEndKey),
		clientv3.OpGet(formatSegmentKey(firstNumber), clientv3.WithRange(formatSegmentKey(lastNumber)+"\x00")), clientv3.OpGet(schema.InstallationKey))
	if err != nil {
		return 0, nil, err
	}
	s.lastNumber = 0
	_, err = schema.DecodeOptionalValue(results[1], &s.lastNumber)
	history, installation := append(results[0], nil)[0].GetValue(), append(results[3], nil)[0].GetValue()
	return uint32(xxh3.HashString(s.clusterID + string(history) + string(installation))), results[2], err
}

// decodeSegment also returns the number of the entry before the segment.
func decodeSegment(entry *mvccpb.KeyValue) (previousNumber uint64, stored segment, err error) {
	lastNumber, err := parseSegmentKey(entry.Key)
	if err != nil {
		return 0, stored, schema.NewDecodeError(entry.Key, "catalog key %q: %w", err)
	} else if schema.DecodeValue(entry, &stored) != nil {
		return lastNumber, segment{}, nil // Its entries count as removed.
	}
	return lastNumber - uint64(len(stored.Changes)), stored, nil
}

func (s *shardScan) addSegment(entry *mvccpb.KeyValue, filter *Filter) error {
	number, stored, err := decodeSegment(entry)
	if err != nil {
		return err
	} else if number > s.number {
		return errEntriesRemoved
	}
	for _, change := range stored.Changes {
		if number++; number > s.number && filter.accepts(&change) {
			s.matches = append(s.matches, numberedChange{change, number})
		}
	}
	s.number = number
	return nil
}
