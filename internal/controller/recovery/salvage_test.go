package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func (f *fixture) listLostWrites() (salvage *Salvage, descriptions []string) {
	salvage, err := ListLostWrites(f.Context(), f.catalog, f.network.NewClient())
	require.NoError(f, err)
	for _, write := range salvage.Writes {
		descriptions = append(descriptions, fmt.Sprint(write.ID, " ", write.Kind))
	}
	return salvage, descriptions
}

func (f *fixture) salvageAll() {
	salvage, _ := f.listLostWrites()
	for _, write := range salvage.Writes {
		_, err := salvage.ApplyWrites(f.Context(), write.ID, func(*LostWrite) bool { return true })
		assert.NoError(f, err, write.ID)
	}
	_, remaining := f.listLostWrites()
	assert.Empty(f, remaining)
}

func (f *fixture) rollBack(record *video.Record) {
	_, _, err := f.catalog.RollBack(f.Context(), record.Reference(), video.Precondition{}, time.Hour)
	require.NoError(f, err)
}

// loseWrites runs write while only nodes 1 to 12 are up. They are then declared lost, and return.
func (f *fixture) loseWrites(write func()) {
	f.setDownNodes(13, nodeCount)
	time.Sleep(time.Second)
	write()
	f.recoverWithLostNodes(12)
}

func TestSalvageAppliesEachKindOfLostWrite(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		first, second := map[string]*video.Record{}, map[string]*video.Record{}
		for _, id := range []string{"deleted", "purged", "recreated", "replaced", "rolled-back", "unchanged", "withdrawn"} {
			first[id], second[id] = f.uploadVideo(id, 13, 0), f.uploadVideo(id, 13, 0)
		}
		var expected map[video.Reference]string
		f.loseWrites(func() {
			f.uploadVideo("created", 1, 0)
			f.deleteVideo("deleted")
			require.NoError(f, f.catalog.RunRepeatableWrite(f.Context(), "purged", func(ctx context.Context) error { return f.catalog.PurgeVersion(ctx, first["purged"].Reference()) }))
			f.deleteVideo("recreated")
			f.uploadVideo("recreated", 1, 0)
			f.uploadVideo("replaced", 1, 0)
			f.uploadVideo("replaced", 1, 0)
			f.rollBack(first["rolled-back"])
			f.uploadVideo("temporary", 1, 0)
			f.deleteVideo("temporary")
			f.uploadVideo("withdrawn", 1, 0)
			f.rollBack(first["withdrawn"])
			require.NoError(f, f.catalog.RunRepeatableWrite(f.Context(), "withdrawn", func(ctx context.Context) error { return f.catalog.PurgeVersion(ctx, second["withdrawn"].Reference()) }))
			expected = f.listRoles()
		})
		rebuilt := f.listRoles()
		f.rebuildRunningCatalog()
		require.Equal(f, rebuilt, f.listRoles(), "a rebuild has read the logs of retired nodes")

		_, listed := f.listLostWrites()
		require.Equal(f, []string{
			"created upload", "deleted delete", "purged purge", "recreated delete", "recreated upload", "replaced upload", "replaced upload",
			"rolled-back rollback", "withdrawn rollback", "withdrawn upload", "withdrawn purge",
		}, listed)
		f.salvageAll()
		require.Equal(f, expected, f.listRoles())
		f.requireRevoked(second["recreated"])
		for _, lastUnread := range []video.NodeID{0, 16} {
			f.recoverWithoutNodes(1, lastUnread)
			require.Equal(f, expected, f.listRoles())
		}
	})
}

// listRoles returns "current" or "retained" for each version.
func (f *fixture) listRoles() map[video.Reference]string {
	roles := map[video.Reference]string{}
	for shardIndex := range f.catalog.ShardCount() {
		require.NoError(f, f.catalog.ScanPlacements(f.Context(), shardIndex, func(placement *video.Placement) error {
			if roles[placement.Reference()] = "retained"; placement.ExpiresAt.IsZero() {
				roles[placement.Reference()] = "current"
			}
			return nil
		}))
	}
	return roles
}

func TestSalvageUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("uploaded-later", 13, 0)
		f.loseWrites(func() {
			f.uploadVideo("deleted-later", 1, 0)
			f.deleteVideo("uploaded-later")
		})
		salvage, listed := f.listLostWrites()
		require.Equal(f, []string{"deleted-later upload", "uploaded-later delete"}, listed)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "deleted-later"), kv.ErrNotFound)
		later := f.uploadVideo("uploaded-later", 13, 0)
		for _, write := range salvage.Writes {
			_, err := salvage.ApplyWrites(f.Context(), write.ID, func(*LostWrite) bool { return true })
			require.NoError(f, err)
		}
		require.Equal(f, map[video.Reference]string{later.Reference(): "current"}, f.listRoles())
	})
}

func TestSalvagedVersionHasNoPublicFiles(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		var lost *video.Record
		f.loseWrites(func() {
			lost = f.uploadVideo("pilot", 1, 0)
			f.setPatterns(lost, "poster.jpg")
		})
		salvage, _ := f.listLostWrites()
		require.Equal(f, []string{"poster.jpg"}, salvage.Writes[0].Patterns)
		for _, recoverVersion := range []func(){f.salvageAll, func() { f.recoverWithoutNodes(0, 0) }} {
			recoverVersion()
			f.requireCurrent(lost)
			require.Empty(f, f.getPatterns(lost))
		}
	})
}

func TestSalvageRefusesAnUploadWithTooFewFragments(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.loseWrites(func() {
			record := f.uploadVideo("pilot", 1, 0)
			f.deleteFiles(record, record.Homes[:5])
		})
		salvage, _ := f.listLostWrites()
		_, err := salvage.ApplyWrites(f.Context(), "pilot", func(*LostWrite) bool { return true })
		require.ErrorContains(f, err, "7 fragments are available")
	})
}

func TestSalvageHidesFilesAndPublishesNone(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		hidden, restricted := f.uploadVideo("hidden", 13, 0), f.uploadVideo("restricted", 13, 0)
		f.setPatterns(hidden, "*.jpg")
		f.setPatterns(restricted, "poster.jpg", "still.jpg")
		f.loseWrites(func() {
			require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "hidden", []string{"poster.jpg"}))
			f.setPatterns(restricted, "still.jpg", "added.jpg")
		})
		require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "hidden", []string{"later.jpg"}))
		require.True(f, f.isServed(hidden, "poster.jpg") && f.isServed(restricted, "poster.jpg"))
		_, listed := f.listLostWrites()
		require.Equal(f, []string{"hidden hide", "restricted restriction"}, listed)
		for _, recoverFiles := range []func(){f.salvageAll, func() { f.recoverWithoutNodes(0, 0) }} {
			recoverFiles()
			for _, record := range []*video.Record{hidden, restricted} {
				require.Equal(f, []bool{false, true, false}, []bool{f.isServed(record, "poster.jpg"), f.isServed(record, "still.jpg"), f.isServed(record, "later.jpg")})
			}
			require.False(f, f.isServed(restricted, "added.jpg"))
		}
	})
}

func TestSalvagedDeleteKeepsALaterLostUploadListed(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		deleted := f.uploadVideo("pilot", 13, 0)
		var later *video.Record
		f.loseWrites(func() {
			f.deleteVideo("pilot")
			later = f.uploadVideo("pilot", 1, 0)
		})
		salvage, _ := f.listLostWrites()
		_, err := salvage.ApplyWrites(f.Context(), "pilot", (*LostWrite).IsTakedown)
		require.NoError(f, err)
		f.recoverWithoutNodes(0, 0)
		require.Equal(f, "absent", f.describeVideo("pilot"))
		for _, recoverVersion := range []func(){f.salvageAll, func() { f.recoverWithoutNodes(0, 0) }} {
			recoverVersion()
			f.requireCurrent(later)
			f.requireRevoked(deleted)
		}
	})
}

func (f *fixture) editAvailability(id string, edit func(*video.Availability)) {
	_, err := f.catalog.EditAvailability(f.Context(), id, video.Precondition{}, func(availability *video.Availability) error {
		edit(availability)
		return nil
	})
	require.NoError(f, err)
}

func (f *fixture) setWithdrawn(id string, isWithdrawn bool) {
	f.editAvailability(id, func(availability *video.Availability) { availability.IsWithdrawn = isWithdrawn })
}

func (f *fixture) setLicenseEnd(id string) {
	f.editAvailability(id, func(availability *video.Availability) { availability.Until = time.Now().Add(1000 * time.Hour) })
}

func (f *fixture) trashVideo(id string) {
	f.catalog.SetTrashRetention(24 * time.Hour)
	defer f.catalog.SetTrashRetention(0)
	f.deleteVideo(id)
}

func (f *fixture) undeleteVideo(id string) *video.Record {
	restored, err := f.catalog.UndeleteVideo(catalog.WithActor(f.Context(), video.Actor{TokenName: "client"}), id, nil)
	require.NoError(f, err)
	return &restored.Record
}

// salvageTakedowns is a separate run, whose writes must not supersede those of a later one.
func (f *fixture) salvageTakedowns() {
	salvage, _ := f.listLostWrites()
	for _, write := range salvage.Writes {
		// The purge of the current version needs the upload which replaced it.
		if _, err := salvage.ApplyWrites(f.Context(), write.ID, (*LostWrite).IsTakedown); !errors.Is(err, catalog.ErrVersionCurrent) {
			assert.NoError(f, err, write.ID)
		}
	}
	time.Sleep(time.Second)
}

// salvageCase describes one video, which has two versions before its lost writes.
type salvageCase struct {
	before, lost, later string // names of writes
	// expected is the current version by the number of its upload, or "trash" and the one that an undelete restores.
	expected                    string
	isWithdrawn, revokesOldLink bool
	// replaced, unless empty, has the numbers of the replaced versions, the last one first.
	replaced string
}

var salvageCases = []salvageCase{
	{lost: "withdraw", expected: "2", isWithdrawn: true},
	{before: "period", lost: "upload withdraw", expected: "3", isWithdrawn: true},
	{lost: "rollback withdraw", expected: "1", isWithdrawn: true},
	{lost: "withdraw", later: "upload", expected: "3", isWithdrawn: true},
	{lost: "withdraw", later: "period", expected: "2", isWithdrawn: true},
	{lost: "withdraw", later: "trash", expected: "trash 2", isWithdrawn: true},
	{lost: "withdraw publish", expected: "2"},
	{before: "withdraw", lost: "upload", later: "publish", expected: "3"},
	{before: "withdraw", lost: "upload", later: "publish upload", expected: "4"},
	{lost: "withdraw", later: "withdraw publish", expected: "2"},
	{lost: "upload", later: "period", expected: "3"},
	{lost: "rollback", later: "period", expected: "1"},
	{lost: "upload", later: "rollback", expected: "1"},
	{lost: "trash", expected: "trash 2"},
	{lost: "trash", later: "period", expected: "trash 2"},
	{lost: "trash", later: "rollback", expected: "trash 1"},
	{lost: "trash", later: "upload", expected: "3", revokesOldLink: true},
	{lost: "erase", later: "upload", expected: "3", revokesOldLink: true},
	{lost: "erase", later: "upload rollback", expected: "3", revokesOldLink: true},
	{lost: "trash empty", later: "upload rollback", expected: "3", revokesOldLink: true},
	{lost: "erase", later: "period", expected: "absent"},
	{lost: "trash empty", expected: "absent"},
	{lost: "trash empty upload", expected: "3", revokesOldLink: true},
	{lost: "trash empty upload trash", expected: "trash 3"},
	{before: "trash", lost: "empty", expected: "absent"},
	{lost: "withdraw trash", expected: "trash 2", isWithdrawn: true},
	{lost: "withdraw trash upload", expected: "3", isWithdrawn: true, revokesOldLink: true},
	{lost: "trash undelete", expected: "2"},
	{lost: "trash", later: "trash undelete", expected: "2"},
	{lost: "upload trash", expected: "trash 3"},
	{lost: "upload upload trash", expected: "trash 4"},
	{lost: "upload purge trash", expected: "trash 3"},
	{lost: "upload", later: "trash", expected: "trash 2"},
	{before: "erase", lost: "upload trash", expected: "trash 3"},
	{before: "trash", lost: "undelete", expected: "2"},
	{before: "trash", lost: "undelete withdraw", expected: "2", isWithdrawn: true},
	{before: "trash", lost: "undelete upload", expected: "3"},
	{before: "trash", lost: "undelete rollback", expected: "1"},
	{before: "trash", lost: "undelete trash", expected: "trash 2"},
	{before: "trash", lost: "undelete", later: "upload", expected: "3", revokesOldLink: true},
	{before: "trash", lost: "undelete trash", later: "undelete", expected: "2", replaced: "[1]"},
	{before: "trash", lost: "undelete trash", later: "undelete rollback", expected: "1", replaced: "[2]"},
	{before: "trash", lost: "undelete withdraw trash", later: "undelete", expected: "2", isWithdrawn: true},
	{before: "trash", lost: "upload upload trash", later: "undelete", expected: "2", replaced: "[1]"},
	{before: "trash undelete", lost: "trash", later: "rollback", expected: "trash 1"},
	{lost: "rollback upload", expected: "3", replaced: "[1 2]"},
	{lost: "rollback upload", later: "period", expected: "3", replaced: "[1 2]"},
	{lost: "upload upload", later: "period", expected: "4", replaced: "[3 2 1]"},
	{lost: "upload rollback upload", expected: "4", replaced: "[1 3 2]"},
	{lost: "rollback upload", later: "upload", expected: "4"},
	{before: "trash", lost: "undelete rollback upload", expected: "3", replaced: "[1 2]"},
}

// runWrites appends the versions that it uploads to records.
func (f *fixture) runWrites(id, names string, firstNode video.NodeID, records []*video.Record) []*video.Record {
	for name := range strings.FieldsSeq(names) {
		time.Sleep(time.Second)
		map[string]func(){
			"upload":   func() { records = append(records, f.uploadVideo(id, firstNode, 0)) },
			"rollback": func() { f.rollBack(records[0]) },
			"purge": func() {
				require.NoError(f, f.catalog.RunRepeatableWrite(f.Context(), id, func(ctx context.Context) error { return f.catalog.PurgeVersion(ctx, records[1].Reference()) }))
			},
			"withdraw": func() { f.setWithdrawn(id, true) },
			"publish":  func() { f.setWithdrawn(id, false) },
			"period":   func() { f.setLicenseEnd(id) },
			"trash":    func() { f.trashVideo(id) },
			"erase":    func() { f.deleteVideo(id) },
			"undelete": func() { f.undeleteVideo(id) },
			"empty": func() {
				_, err := f.catalog.EraseTrash(f.Context(), id)
				require.NoError(f, err)
			},
		}[name]()
	}
	return records
}

func (f *fixture) checkSalvageCase(id string, test salvageCase, records []*video.Record) {
	var description string
	current, err := f.catalog.GetVideo(f.Context(), id)
	if errors.Is(err, kv.ErrNotFound) {
		description = "trash "
		current, err = f.catalog.UndeleteVideo(f.Context(), id, nil)
	}
	if errors.Is(err, kv.ErrNotFound) {
		assert.Equal(f, test.expected, "absent", "%+v", test)
		return
	}
	require.NoError(f, err)
	number := 1 + slices.IndexFunc(records, func(record *video.Record) bool { return record.Version == current.Version })
	assert.Equal(f, []any{test.expected, test.isWithdrawn}, []any{fmt.Sprint(description, number), current.Availability.IsWithdrawn}, "%+v", test)
	if test.replaced != "" {
		_, retained, err := f.catalog.ListVersions(f.Context(), id)
		require.NoError(f, err)
		var numbers []int
		for _, replaced := range retained {
			numbers = append(numbers, 1+slices.IndexFunc(records, func(record *video.Record) bool { return record.Version == replaced.Version }))
		}
		assert.Equal(f, test.replaced, fmt.Sprint(numbers), "%+v", test)
	}
	if test.revokesOldLink {
		_, err := f.catalog.GetVideoSince(f.Context(), id, records[1].CreatedAt)
		assert.ErrorIs(f, err, kv.ErrNotFound, "%+v", test)
	}
}

var salvageSchedules = map[string]func(*fixture){
	"at once":         (*fixture).salvageAll,
	"takedowns first": func(f *fixture) { f.salvageTakedowns(); f.salvageAll() },
	"before a rebuild": func(f *fixture) {
		f.salvageAll()
		f.recoverWithoutNodes(0, 0)
		f.salvageAll()
	},
}

func TestSalvageKeepsTheRestrictionsOfBothHistories(t *testing.T) {
	t.Parallel()
	for name, salvage := range salvageSchedules {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				records := make([][]*video.Record, len(salvageCases))
				runAll := func(firstNode video.NodeID, getNames func(salvageCase) string) {
					for index, test := range salvageCases {
						records[index] = f.runWrites(fmt.Sprint("video-", index), getNames(test), firstNode, records[index])
					}
				}
				runAll(13, func(test salvageCase) string { return "upload upload " + test.before })
				f.loseWrites(func() { runAll(1, func(test salvageCase) string { return test.lost }) })
				runAll(13, func(test salvageCase) string { return test.later })
				salvage(f)
				for index, test := range salvageCases {
					f.checkSalvageCase(fmt.Sprint("video-", index), test, records[index])
				}
			})
		})
	}
}

func TestLostUploadOutlastsItsDeleteAndALaterPeriod(t *testing.T) {
	t.Parallel()
	for name, appliesTakedownsFirst := range map[string]bool{"at once": false, "takedowns first": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				records := f.runWrites("video", "upload upload", 13, nil)
				f.loseWrites(func() { records = f.runWrites("video", "trash upload", 1, records) })
				f.runWrites("video", "period", 13, records)
				if appliesTakedownsFirst {
					f.salvageTakedowns()
				}
				f.salvageAll()
				f.checkSalvageCase("video", salvageCase{expected: "3", revokesOldLink: true}, records)
			})
		})
	}
}

func TestSalvageKeepsAnUndeleteThatTheChangeLogHasLost(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		records := f.runWrites("video", "upload upload trash", 13, nil)
		f.loseWrites(func() { f.runWrites("video", "undelete trash", 1, records) })
		f.runWrites("video", "undelete", 13, records)
		f.recoverWithoutNodes(0, 0)
		f.salvageAll()
		f.checkSalvageCase("video", salvageCase{expected: "2"}, records)
	})
}

func TestSalvageListsALostChangeOfTheRole(t *testing.T) {
	t.Parallel()
	for expected, isStandby := range map[WriteKind]bool{WriteDemotion: true, WritePromotion: false} {
		t.Run(string(expected), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				setRole := func(isStandby bool) {
					_, err := f.catalog.EditSite(f.Context(), func(state *catalog.SiteState) error {
						state.IsStandby = isStandby
						return nil
					})
					require.NoError(f, err)
				}
				f.publishMarkers()
				setRole(!isStandby)
				f.loseWrites(func() { setRole(isStandby) })
				salvage, _ := f.listLostWrites()
				require.Len(f, salvage.Writes, 1)
				require.Equal(f, expected, salvage.Writes[0].Kind)
				_, err := salvage.ApplyWrites(f.Context(), salvage.Writes[0].ID, func(*LostWrite) bool { return true })
				require.ErrorContains(f, err, "run vodstore site")
				setRole(isStandby)
				setRole(!isStandby)
				_, listed := f.listLostWrites()
				require.Empty(f, listed, "after a later change of the role")
			})
		})
	}
}
