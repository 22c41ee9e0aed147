package staging

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

const (
	indexFormat        = 1
	maxConcurrentReads = 16
	// bytesPerEntry estimates the memory of a cached object or operation.
	bytesPerEntry = 640
)

var indexDecoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func encodeIndex(operations []operation) ([]byte, error) {
	index := bytes.NewBuffer([]byte{indexFormat})
	err := cbor.MarshalToBuffer(operations, index)
	return index.Bytes(), err
}

func decodePack(record *video.Record, index []byte) (*pack, error) {
	decoded := &pack{version: record.Version, position: getPosition(record), indexBytes: int64(len(index))}
	if index[0] != indexFormat {
		return nil, fmt.Errorf("version %s of %q has index format %d, expected %d", record.Version, record.ID, index[0], indexFormat)
	}
	return decoded, indexDecoder.Unmarshal(index[1:], &decoded.operations)
}

func getPosition(record *video.Record) position { return position(record.CreatedAt.UnixNano()) }

func getStart(record *video.Record) position { return position(record.FirstCreatedAt.UnixNano()) }

// logKey gives a log another cachedLog once the catalog may have lost packs.
type logKey struct{ id, historyID string }

// cachedLog is the state of a log at some position.
type cachedLog struct {
	mutex sync.Mutex
	state *state
	// ownPacks holds the unapplied packs that this gateway has written, by the version of their predecessor.
	ownPacks    sync.Map
	lastVersion video.Version
	entryCount  atomic.Int64
}

// getLastLogKey returns a key whose history is the present one of id, or an earlier one.
func (s *Store) getLastLogKey(id string) logKey {
	value, _ := s.historyIDs.Load(s.Videos.Catalog.GetShardIndex(id))
	historyID, _ := value.(string)
	return logKey{id, historyID}
}

func (s *Store) getCachedLog(key logKey) *cachedLog {
	log, _ := s.logs.SetIfAbsent(key, &cachedLog{state: newState(0)})
	return log
}

// readLog calls read with the state after all acknowledged packs.
func (s *Store) readLog(ctx context.Context, id string, read func(*state) error) error {
	head, historyID, err := s.Videos.Catalog.GetStagingHead(ctx, id)
	if errors.Is(err, kv.ErrNotFound) {
		return read(newState(0))
	} else if err != nil {
		return err
	}
	s.historyIDs.Store(s.Videos.Catalog.GetShardIndex(id), historyID)
	key := logKey{id, historyID}
	log := s.getCachedLog(key)
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.state.Position < getPosition(&head.Record) {
		log.applyOwnPacks(&head.Record)
		if log.state.Position < getPosition(&head.Record) {
			if err := versions.RepeatAfterRemoval(func() error { return s.applyStoredPacks(ctx, id, log) }); err != nil {
				return err
			}
		}
		entryCount := len(log.state.Staged) + len(log.state.Uploads)
		for _, kept := range log.state.Snapshots {
			entryCount += len(kept.Objects)
		}
		log.entryCount.Store(int64(entryCount))
		s.logs.Set(key, log) // This updates its weight.
	}
	return read(log.state)
}

// loadArchive gives an archived snapshot of current its objects, in place of any other's.
func (s *Store) loadArchive(ctx context.Context, d directory, current *state, archived *snapshot) error {
	if !archived.isArchived() || archived.Objects != nil {
		return nil
	}
	placement, err := s.Videos.Catalog.GetVersion(ctx, video.Reference{ID: d.getLogID(), Version: archived.ArchivePack})
	if err != nil {
		return err
	}
	archive, err := s.readPack(ctx, &placement.Record)
	if err != nil {
		return err
	}
	for _, checkpoint := range archive.listCheckpoints() {
		if index := checkpoint.findSnapshot(archived.Version); index >= 0 && checkpoint.Snapshots[index].Objects != nil {
			current.unloadArchives()
			current.editSnapshot(current.findSnapshot(archived.Version), func(edited *snapshot) { edited.Objects = checkpoint.Snapshots[index].Objects })
			return nil
		}
	}
	return fmt.Errorf("version %s of %q lacks the objects of the video's version %s", archived.ArchivePack, placement.ID, archived.Version)
}

func (l *cachedLog) resetUnlessStart(start position) {
	if l.state.Start != start {
		l.state, l.lastVersion = newState(start), video.Version{}
	}
}

// applyOwnPacks needs no read while this gateway is the only writer.
func (l *cachedLog) applyOwnPacks(head *video.Record) {
	l.resetUnlessStart(getStart(head))
	for {
		value, found := l.ownPacks.LoadAndDelete(l.lastVersion)
		next, _ := value.(*pack)
		// A first pack has no predecessor, and may be that of another log with the ID.
		if !found || l.state.Position == 0 && next.position != l.state.Start {
			return
		}
		l.state.applyPack(next)
		l.lastVersion = next.version
	}
}

// listPacks returns the records of a log in order, and any that the erasure of an earlier one has left.
func (s *Store) listPacks(ctx context.Context, id string) (records, erased []video.Record, err error) {
	head, retained, err := s.Videos.Catalog.ListVersions(ctx, id)
	if head == nil {
		return nil, retained, err
	}
	for _, record := range append(retained, *head) {
		if getStart(&record) == getStart(head) {
			records = append(records, record)
		} else {
			erased = append(erased, record)
		}
	}
	slices.SortFunc(records, func(x, y video.Record) int { return cmp.Compare(getPosition(&x), getPosition(&y)) })
	return records, erased, nil
}

func (s *Store) applyStoredPacks(ctx context.Context, id string, log *cachedLog) error {
	records, _, err := s.listPacks(ctx, id)
	if err != nil {
		return err
	} else if len(records) == 0 {
		log.resetUnlessStart(0)
		return nil
	}
	head := records[len(records)-1]
	log.resetUnlessStart(getStart(&head))
	records = slices.DeleteFunc(records, func(record video.Record) bool { return getPosition(&record) <= log.state.Position })
	ownPacks := map[video.Version]*pack{}
	for predecessor, value := range log.ownPacks.Range {
		if own := value.(*pack); own.position <= getPosition(&head) {
			ownPacks[own.version] = own
			log.ownPacks.Delete(predecessor)
		}
	}
	// The packs before a checkpoint need no read, so the latest come first, in batches of increasing size.
	var packs []*pack
	for len(records) > 0 {
		first := max(0, len(records)-len(packs)-1)
		batch, err := s.readPacks(ctx, records[first:], ownPacks)
		if err != nil {
			return err
		}
		packs, records = append(batch, packs...), records[:first]
		for _, next := range batch {
			for _, checkpoint := range next.listCheckpoints() {
				records = slices.DeleteFunc(records, func(record video.Record) bool {
					return checkpoint.Start == log.state.Start && getPosition(&record) <= checkpoint.Position
				})
			}
		}
	}
	log.state.applyPacks(packs)
	log.lastVersion = head.Version
	return nil
}

// readPacks reads those of records that ownPacks lacks.
func (s *Store) readPacks(ctx context.Context, records []video.Record, ownPacks map[video.Version]*pack) ([]*pack, error) {
	packs := make([]*pack, len(records))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for index, record := range records {
		if packs[index] = ownPacks[record.Version]; packs[index] == nil {
			group.Go(func() (err error) {
				packs[index], err = s.readPack(ctx, &record)
				return err
			})
		}
	}
	return packs, group.Wait()
}

func (s *Store) readPack(ctx context.Context, record *video.Record) (*pack, error) {
	version, err := s.Videos.Versions.OpenForDownload(ctx, &video.Placement{Record: *record})
	if err != nil {
		return nil, err
	}
	var index bytes.Buffer
	if err := s.Videos.Downloads.Copy(ctx, &index, version.NewDownloadSource(), 0, int64(version.Layout.Manifest.Objects[0].Size)); err != nil {
		return nil, err
	} else if index.Len() == 0 {
		return nil, errors.New("a pack has an empty index")
	}
	return decodePack(record, index.Bytes())
}
