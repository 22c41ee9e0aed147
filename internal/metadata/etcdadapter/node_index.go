package etcdadapter

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// postingList holds increasing revisions in about 2 bytes each, without pointers. An entry is the
// varint of the increase of Main times 4 plus Sub; a Sub from escapedSub up follows as its own varint.
type postingList struct {
	encoded  []byte
	lastMain int64
}

const escapedSub = 3

func (l *postingList) add(revision mvcc.Revision) {
	l.encoded = binary.AppendUvarint(l.encoded, uint64((revision.Main-l.lastMain)<<2|min(revision.Sub, escapedSub)))
	if l.lastMain = revision.Main; revision.Sub >= escapedSub {
		l.encoded = binary.AppendUvarint(l.encoded, uint64(revision.Sub))
	}
}

func (l postingList) appendTo(revisions []mvcc.Revision) []mvcc.Revision {
	readVarint := func() int64 {
		value, length := binary.Uvarint(l.encoded)
		l.encoded = l.encoded[length:]
		return int64(value)
	}
	for revision := (mvcc.Revision{}); len(l.encoded) > 0; revisions = append(revisions, revision) {
		packed := readVarint()
		if revision.Main, revision.Sub = revision.Main+packed>>2, packed&escapedSub; revision.Sub == escapedSub {
			revision.Sub = readVarint()
		}
	}
	return revisions
}

// nodeIndex maps each storage node to the revisions that wrote a record with a home or a read
// replica on it. It is derived from the database and never stored. See journal/node-index.md.
type nodeIndex struct {
	lists    map[video.NodeID]*postingList
	nextMain int64 // the first revision that is not indexed
	// newest holds the last revision of each key that was overwritten or deleted since the last compaction.
	newest map[string]mvcc.Revision
	// staleCount of the recordCount indexed revisions have been superseded.
	recordCount, staleCount int
}

func newNodeIndex() *nodeIndex {
	return &nodeIndex{lists: map[video.NodeID]*postingList{}, newest: map[string]mvcc.Revision{}}
}

// addRevisions indexes what the database has gained since the previous call.
func (i *nodeIndex) addRevisions(ctx context.Context, database databaseSnapshot) error {
	var entry mvccpb.KeyValue
	for revision, value := range database.iterateFrom(mvcc.Revision{Main: i.nextMain}) {
		stored := storedRevision{revision: revision}
		if stored.revision.Main >= i.nextMain && ctx.Err() != nil {
			return ctx.Err()
		}
		if err := stored.parse(value); err != nil {
			return err
		}
		if schema.IsRecordKey(stored.key) {
			entry.Key, entry.Value = stored.key, stored.value
			if err := i.addRecord(stored, &entry, database.compacted); err != nil {
				return err
			}
		}
		i.nextMain = stored.revision.Main + 1
	}
	maps.DeleteFunc(i.newest, func(_ string, revision mvcc.Revision) bool { return revision.Main <= database.compacted.Main })
	return database.damage.getError()
}

func (i *nodeIndex) addRecord(stored storedRevision, entry *mvccpb.KeyValue, compacted mvcc.Revision) error {
	if stored.revision.Main > compacted.Main {
		stored.recordIfRewritten(i.newest)
	}
	if stored.version != 1 {
		i.staleCount++
	}
	if stored.version == 0 {
		return nil
	}
	i.recordCount++
	return schema.VisitRecordNodes(entry, func(id video.NodeID) {
		list := i.lists[id]
		if list == nil {
			list = &postingList{}
			i.lists[id] = list
		}
		list.add(stored.revision)
	})
}

// copyLists returns the lists of nodes, which later additions do not change.
func (i *nodeIndex) copyLists(nodes []video.NodeID) (lists []postingList) {
	for _, id := range nodes {
		if list := i.lists[id]; list != nil {
			lists = append(lists, *list)
		}
	}
	return lists
}

// mergeLists returns the distinct revisions of lists in order.
func mergeLists(lists []postingList) (revisions []mvcc.Revision) {
	for _, list := range lists {
		revisions = list.appendTo(revisions)
	}
	slices.SortFunc(revisions, func(a, b mvcc.Revision) int { return cmp.Or(cmp.Compare(a.Main, b.Main), cmp.Compare(a.Sub, b.Sub)) })
	return slices.Compact(revisions)
}
