package staging

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func TestReplayAppliesACheckpointWhoseEarlierPacksWerePurged(t *testing.T) {
	write := func(kind operationKind, key string) operation {
		return operation{Kind: kind, Object: &Object{Key: key}}
	}
	current := newState(1)
	current.applyPack(&pack{position: 1, operations: []operation{write(putObject, "kept"), write(putObject, "deleted")}})
	// Only the pack with the part's bytes and that of the checkpoint remain.
	part := &pack{version: video.Version{2}, position: 2, operations: []operation{
		{Kind: beginUpload, Object: &Object{Key: "joined", UploadID: "u"}},
		{Kind: putPart, Object: &Object{Key: "joined", UploadID: "u", PartNumber: 1, Size: 1}},
	}}
	committed := &snapshot{Version: video.Version{9}, Position: 1}
	for name, testCase := range map[string]struct {
		remaining []*pack
		purged    []operation
		expected  []operation
	}{
		"deletion":     {nil, []operation{write(stageDeletion, "deleted")}, []operation{write(stageDeletion, "deleted")}},
		"empty object": {nil, []operation{write(putObject, "empty")}, []operation{write(putObject, "empty")}},
		"commit":       {nil, []operation{{Kind: prepareCommit, Snapshot: committed}}, []operation{{Kind: prepareCommit}}},
		"completion": {
			[]*pack{part},
			[]operation{{Kind: completeUpload, Object: &Object{Key: "joined", UploadID: "u", Size: 1}, Parts: []Part{{Number: 1}}}},
			[]operation{write(putObject, "joined")},
		},
	} {
		checkpoint := current.clone()
		checkpoint.applyPacks(append(testCase.remaining, &pack{position: 3, operations: testCase.purged}))
		lost := &lostLog{start: 1, records: map[video.Version]*video.Record{part.version: {}}, storedVersions: []video.Version{committed.Version}}
		lost.setPacks(append(testCase.remaining, &pack{position: 4, operations: []operation{{Kind: storeCheckpoint, State: checkpoint}}}))
		var actual []operation
		for _, replayed := range lost.listOperations(newView(current, catalog.VideoLookup{})) {
			if actual = append(actual, operation{Kind: replayed.Kind}); replayed.Object != nil {
				actual[len(actual)-1].Object = &Object{Key: replayed.Object.Key}
			}
		}
		require.Equal(t, testCase.expected, actual, name)
	}
}

func TestReplayRestoresAnUploadWhoseFirstPackWasPurged(t *testing.T) {
	checkpoint := newState(1)
	checkpoint.applyPack(&pack{position: 2, operations: []operation{{Kind: beginUpload, Object: &Object{Key: "film", UploadID: "u"}}}})
	checkpoint.applyPack(&pack{position: 3})
	lost := &lostLog{start: 1}
	lost.setPacks([]*pack{{position: 4, operations: []operation{{Kind: storeCheckpoint, State: checkpoint}}}})
	for name, testCase := range map[string]struct {
		later      operation
		isRestored bool
	}{
		"another key": {operation{Kind: putObject, Object: &Object{Key: "other", ModifiedAt: time.Unix(0, 5)}}, true},
		"abort":       {newAbortRecord("u"), false},
		"completion":  {operation{Kind: putObject, Object: &Object{Key: "film", ModifiedAt: time.Unix(0, 5)}}, false},
		"deletion":    {operation{Kind: recordDeletion, Object: &Object{Key: "film"}}, false},
	} {
		current := newState(1)
		current.applyPack(&pack{position: 5, operations: []operation{testCase.later}})
		operations := lost.listOperations(newView(current, catalog.VideoLookup{}))
		require.Equal(t, testCase.isRestored, slices.ContainsFunc(operations, func(next operation) bool { return next.Kind == beginUpload }), name)
	}
}
