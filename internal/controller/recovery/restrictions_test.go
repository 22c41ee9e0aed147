package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

func (f *fixture) applyRestrictions(id string, restrictions videostate.Restrictions) {
	f.Helper()
	for _, expected := range []bool{true, false} {
		isChanged, err := f.catalog.ApplyRestrictions(f.Context(), id, restrictions, time.Hour)
		require.NoError(f, err)
		require.Equal(f, expected, isChanged)
	}
}

func (f *fixture) getRestrictions(id string) videostate.Restrictions {
	state, err := f.catalog.GetVideoState(f.Context(), id)
	require.NoError(f, err)
	return state.GetRestrictions(time.Now())
}

// checkAcrossRebuilds calls check after apply, after a restore of a backup from before it, and after a rebuild without a backup.
func (f *fixture) checkAcrossRebuilds(apply, check func()) {
	archive := f.writeBackup()
	apply()
	check()
	for _, archive := range [][]byte{archive, nil} {
		f.recoverCatalog(archive)
		check()
	}
}

func newRestrictions() videostate.Restrictions {
	return videostate.Restrictions{
		Deletions:    schema.Deletions{TrashOrder: schema.EncodeTime(time.Now())},
		Availability: video.Availability{IsWithdrawn: true, Period: video.Period{From: time.Now().Add(time.Hour).UTC()}},
		DenyList:     video.DenyList{Entries: []video.DenyEntry{{Pattern: "stills", Exceptions: []string{"stills/1.jpg"}}}},
	}
}

func TestRestrictionsSurviveRebuildsWithoutACurrentVersion(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"unknown": func(*fixture) {},
		"current": func(f *fixture) { f.uploadVideo("pilot", 1, 0) },
		"trashed": func(f *fixture) {
			f.catalog.SetTrashRetention(time.Hour)
			for range 40 { // more than one step
				f.uploadVideo("pilot", 1, 0)
				f.deleteVideo("pilot")
				time.Sleep(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				prepare(f)
				time.Sleep(time.Second)
				expected := newRestrictions()
				f.checkAcrossRebuilds(func() { f.applyRestrictions("pilot", expected) }, func() {
					actual := f.getRestrictions("pilot")
					require.GreaterOrEqual(f, actual.Deletions.TrashOrder, expected.Deletions.TrashOrder)
					require.Equal(f, expected.Availability, actual.Availability)
					require.Equal(f, expected.DenyList.Entries, actual.DenyList.Entries)
					entries, err := f.catalog.ListTrash(f.Context(), catalog.TrashQuery{}, 100)
					require.NoError(f, err)
					require.Len(f, entries, map[string]int{"current": 1, "trashed": 40}[name])
					for _, entry := range entries {
						require.Equal(f, expected.Availability, entry.Availability)
					}
				})
				require.Equal(f, expected.Availability, f.uploadVideo("pilot", 1, 0).Availability, "the next video inherits it")
			})
		})
	}
}

func TestLateDeleteCoversOnlyEarlierVersions(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var records []*video.Record
		for range 4 {
			records = append(records, f.uploadVideo("pilot", 1, 0))
			time.Sleep(time.Minute)
		}
		order := schema.EncodeTime(records[1].CreatedAt.Add(time.Second))
		f.checkAcrossRebuilds(func() {
			f.applyRestrictions("pilot", videostate.Restrictions{Deletions: schema.Deletions{ErasureOrder: order}})
		}, func() {
			f.requireCurrent(records[3])
			for index, record := range records {
				_, err := f.catalog.GetStoredVersion(f.Context(), record.Reference())
				require.NoError(f, err)
				_, err = f.catalog.GetVersion(f.Context(), record.Reference())
				require.Equal(f, index < 2, err != nil, "version %d", index)
				_, err = f.catalog.GetVideoSince(f.Context(), "pilot", record.CreatedAt)
				require.Equal(f, index < 2, err != nil, "playback path of version %d", index)
			}
			entries, err := f.catalog.ListTrash(f.Context(), catalog.TrashQuery{}, 10)
			require.NoError(f, err)
			require.Len(f, entries, 1)
			require.Equal(f, records[1].Version, entries[0].Version)
		})
	})
}

func TestLatePurgeRemovesARetainedVersionAndWithdrawsTheCurrentOne(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		first, second := f.uploadVideo("pilot", 1, 0), f.uploadVideo("pilot", 1, 0)
		f.checkAcrossRebuilds(func() {
			f.applyRestrictions("pilot", videostate.Restrictions{Removals: map[video.Version]uint64{first.Version: 1, second.Version: 1}})
		}, func() {
			require.True(f, f.requireCurrent(second).Availability.IsWithdrawn)
			_, err := f.catalog.GetVersion(f.Context(), first.Reference())
			require.ErrorIs(f, err, catalog.ErrVersionNotFound)
		})
	})
}
