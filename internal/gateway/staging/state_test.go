package staging

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// simulatedLog runs the steps of commits and compactions separately, so that they interleave and can be abandoned.
type simulatedLog struct {
	stored   []*pack
	position position
	current  *video.Placement
	// expected has the ETag of each key.
	expected map[string]string
	steps    []func()
}

func (l *simulatedLog) appendPack(t require.TestingT, operations ...operation) {
	index, err := encodeIndex(operations)
	require.NoError(t, err)
	l.position++
	decoded, err := decodePack(&video.Record{Version: video.NewVersion(), CreatedAt: time.Unix(0, int64(l.position))}, index)
	require.NoError(t, err)
	l.stored = append(l.stored, decoded)
}

func (l *simulatedLog) readView(cached *state) *view {
	cached.applyPacks(slices.DeleteFunc(slices.Clone(l.stored), func(stored *pack) bool { return stored.position <= cached.Position }))
	return newView(cached, catalog.VideoLookup{Current: l.current})
}

func (l *simulatedLog) beginCommit(t *rapid.T, v *view) {
	next, previous := &snapshot{Version: video.NewVersion(), Position: v.Position}, l.current
	for _, object := range v.listObjects() {
		next.Objects = append(next.Objects, &Object{Key: object.Key, ETag: object.ETag, Extents: []extent{{Version: next.Version, IsOfVideo: true}}})
	}
	l.steps = append(l.steps, func() {
		l.appendPack(t, operation{Kind: prepareCommit, Snapshot: next})
		l.steps = append(l.steps, func() {
			if l.current == previous {
				l.current = &video.Placement{Record: video.Record{Version: next.Version}}
			}
		})
	})
}

func (l *simulatedLog) beginCompaction(t *rapid.T, v *view) {
	planned := v.planCompaction()
	planned.planSnapshots([]video.Version{v.committed.Version}, time.Time{}, true)
	l.steps = append(l.steps, func() {
		l.appendPack(t, planned.listPackOperations()...)
		for _, stored := range l.stored {
			if !planned.needsPack(stored.version, stored.position) {
				l.steps = append(l.steps, func() { l.stored = slices.DeleteFunc(l.stored, func(other *pack) bool { return other == stored }) })
			}
		}
	})
}

func TestCommitsAndCompactionsChangeNoObject(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, gateways := &simulatedLog{expected: map[string]string{}}, []*state{newState(0), newState(0)}
		for range 150 {
			key := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "key")
			switch action := rapid.IntRange(0, 11).Draw(t, "action"); {
			case action == 0:
				l.expected[key] = video.NewVersion().String()
				l.appendPack(t, operation{Kind: putObject, Object: &Object{Key: key, ETag: l.expected[key], Size: 1}})
			case action == 1:
				delete(l.expected, key)
				l.appendPack(t, operation{Kind: stageDeletion, Object: &Object{Key: key}})
			case action == 2:
				l.beginCommit(t, l.readView(gateways[0]))
			case action == 3:
				l.beginCompaction(t, l.readView(gateways[len(l.steps)%2]))
			case len(l.steps) > 0:
				index := rapid.IntRange(0, len(l.steps)-1).Draw(t, "step")
				step := l.steps[index]
				l.steps = slices.Delete(l.steps, index, index+1)
				step()
			}
			for _, cached := range []*state{newState(0), gateways[0].clone(), gateways[1].clone()} {
				actual := map[string]string{}
				for _, object := range l.readView(cached).listObjects() {
					source := object.Extents[0]
					actual[object.Key] = object.ETag
					require.True(t, source.IsOfVideo && source.Version == l.current.Version || slices.ContainsFunc(l.stored, func(stored *pack) bool { return stored.version == source.Version }))
				}
				require.Equal(t, l.expected, actual)
			}
		}
	})
}

func TestPlaylistBesideTheMPDOfAnEarlierReleaseIsAnEntry(t *testing.T) {
	stored, d := newState(1), directory{"media", "a/", "a"}
	stored.Snapshots = []*snapshot{{Version: video.NewVersion(), Objects: []*Object{{Key: "a/0.ts"}, {Key: "a/index.m3u8"}, {Key: "a/manifest.mpd"}}, EntryKeys: []string{"a/manifest.mpd"}}}
	v := newView(stored, catalog.VideoLookup{Current: &video.Placement{Record: video.Record{Version: stored.Snapshots[0].Version}}})
	for key, expected := range map[string]bool{"a/index.m3u8": true, "a/absent.m3u8": false, "a/0.ts": false} {
		require.Equal(t, expected, v.planDeletion(d, []string{key}, false, time.Time{}).deletesVideo, key)
	}
}

func TestStoredIndexKeepsItsEncoding(t *testing.T) {
	object := &Object{"k", 1, "e", time.Unix(2, 0), map[string]string{"h": "v"}, "u", 3, []extent{{Version: video.Version{4}, Length: 5}}, 6, true, 0, video.Version{}, 0, 0, 0, 0, false, ""}
	checkpoint := newState(7)
	checkpoint.Snapshots = []*snapshot{{Position: 8, PreparedAt: time.Unix(9, 0)}}
	index, err := encodeIndex([]operation{{Kind: storeCheckpoint, Object: object, Parts: []Part{{1, "e"}}, State: checkpoint}})
	require.NoError(t, err)
	require.Equal(t, "0181a4010c02aa01616b0201036165040205a16168617606617507030881845004000000000000000000000000000000f4000509060af50381a2664e756d626572016445546167616506a66553746172740768506f736974696f6e0066537461676564a06755706c6f616473a0655061727473a069536e617073686f747381a66756657273696f6e500000000000000000000000000000000068506f736974696f6e08674f626a65637473f669456e7472794b657973f66a50726570617265644174096a497352656c6561736564f4", hex.EncodeToString(index))
}

func TestUploadEndsIfItsFileIsOverwrittenBeforeTheCompaction(t *testing.T) {
	log, cached := &simulatedLog{}, newState(0)
	log.appendPack(t, operation{Kind: beginUpload, Object: &Object{Key: "film.mp4", UploadID: "upload"}})
	for _, uploadID := range []string{"upload", ""} {
		plan := log.readView(cached).planFileCommit(directory{}, &Object{Key: "film.mp4", UploadID: uploadID}, nil)
		plan.next.Version = video.NewVersion()
		log.appendPack(t, plan.listOperations(plan.next)...)
		log.current = &video.Placement{Record: video.Record{Version: plan.next.Version}}
	}
	require.Empty(t, log.readView(cached).listUploads())
}
