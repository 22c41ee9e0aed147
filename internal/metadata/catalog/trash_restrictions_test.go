package catalog_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// trashedVideo is the ID "pilot" of a catalog with a trash, in simulated time.
type trashedVideo struct {
	*testing.T
	*catalog.Catalog
}

func runWithTrash(t *testing.T, check func(trashedVideo)) {
	synctest.Test(t, func(t *testing.T) {
		v := trashedVideo{t, memoryetcd.Start(t, 1).Connect()}
		v.SetTrashRetention(time.Hour)
		check(v)
	})
}

func (v trashedVideo) uploadVersion() *video.Record {
	record := catalogtest.NewRecord("pilot", 1)
	require.NoError(v, v.BeginUpload(v.Context(), record.Reference(), record.Homes[:]))
	_, err := v.CommitUploadWithOptions(v.Context(), record, catalog.CommitOptions{PublicPatterns: []string{"*"}, RetainReplacedFor: 24 * time.Hour})
	require.NoError(v, err)
	return record
}

func (v trashedVideo) deleteAs(tokenName string) {
	time.Sleep(time.Second)
	if err := v.DeleteVideo(catalog.WithActor(v.Context(), video.Actor{TokenName: tokenName}), "pilot"); err != nil {
		require.ErrorIs(v, err, kv.ErrNotFound)
	}
}

func (v trashedVideo) listEntries(query catalog.TrashQuery) []*video.Record {
	entries, err := v.ListTrash(v.Context(), query, 1000)
	require.NoError(v, err)
	return entries
}

func (v trashedVideo) editAvailability(edit func(*video.Availability)) error {
	return v.EditStoredAvailability(v.Context(), "pilot", video.Precondition{}, func(availability *video.Availability) error {
		edit(availability)
		return nil
	})
}

func hidePoster(_ context.Context, edit *catalog.FileEdit) error {
	return edit.DenyList.Hide([]string{"poster.jpg"}, false)
}

func TestTakedownsApplyToEveryEntryOfTheTrash(t *testing.T) {
	runWithTrash(t, func(v trashedVideo) {
		const entryCount = 150 // more than one transaction takes
		first := v.uploadVersion()
		for v.deleteAs("script"); len(v.listEntries(catalog.TrashQuery{})) < entryCount; v.deleteAs("script") {
			v.uploadVersion()
		}
		until := time.Now().Add(time.Millisecond)
		v.deleteAs("script")
		require.Len(v, v.listEntries(catalog.TrashQuery{TokenName: "script"}), entryCount)
		require.Empty(v, v.listEntries(catalog.TrashQuery{Until: until}))
		v.deleteAs("operator")
		v.deleteAs("script")
		require.Empty(v, v.listEntries(catalog.TrashQuery{TokenName: "script"}))
		require.Empty(v, v.listEntries(catalog.TrashQuery{TokenName: "operator"}))

		require.ErrorIs(v, v.editAvailability(func(availability *video.Availability) { availability.Publish(time.Now()) }), kv.ErrNotFound)
		expected := video.Availability{IsWithdrawn: true, Period: video.Period{Until: until.UTC()}}
		require.NoError(v, v.editAvailability(func(availability *video.Availability) { availability.Until = expected.Until }))
		for range 2 {
			require.NoError(v, v.editAvailability(func(availability *video.Availability) { availability.IsWithdrawn = true }))
		}
		require.ErrorIs(v, v.editAvailability(func(availability *video.Availability) { availability.IsWithdrawn = false }), kv.ErrNotFound)
		require.NoError(v, v.HideFiles(v.Context(), "pilot", video.Precondition{}, hidePoster))
		require.ErrorIs(v, v.EditFiles(v.Context(), "pilot", video.Precondition{}, hidePoster), kv.ErrNotFound)
		entries := v.listEntries(catalog.TrashQuery{})
		require.Len(v, entries, entryCount)
		for _, entry := range entries {
			require.Equal(v, []any{expected, "operator"}, []any{entry.Availability, entry.Deletion.OtherActor.TokenName})
		}
		restored, err := v.UndeleteVideo(v.Context(), "pilot", &first.Version)
		require.NoError(v, err)
		require.Equal(v, expected, restored.Availability)
		require.False(v, isServed(v.T, v.Catalog, first, "poster.jpg"))
	})
}

func TestNewVideoInheritsTheAvailabilityOnlyFromTheTrash(t *testing.T) {
	runWithTrash(t, func(v trashedVideo) {
		v.uploadVersion()
		require.NoError(v, v.editAvailability(func(availability *video.Availability) { availability.IsWithdrawn = true }))
		v.deleteAs("script")
		require.True(v, v.uploadVersion().Availability.IsWithdrawn)
		v.deleteAs("script")
		_, err := v.EraseTrash(v.Context(), "pilot")
		require.NoError(v, err)
		require.Zero(v, v.uploadVersion().Availability)
	})
}

func TestUploadInheritsNothingFromATrashThatIsErasedBeforeItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memoryetcd.Start(t, 1)
		v, eraser := trashedVideo{t, store.Connect()}, store.Connect()
		v.SetTrashRetention(time.Hour)
		v.uploadVersion()
		require.NoError(v, v.editAvailability(func(availability *video.Availability) { availability.Until = time.Now().UTC() }))
		v.deleteAs("script")
		record := catalogtest.NewRecord("pilot", 1)
		require.NoError(t, v.BeginUpload(t.Context(), record.Reference(), record.Homes[:]))
		v.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) {
			_, err := eraser.EraseTrash(t.Context(), "pilot")
			require.NoError(t, err)
			send()
		})
		require.NoError(t, catalogtest.CommitIntent(t.Context(), v.Catalog, record, time.Hour))
		current, err := v.GetVideo(t.Context(), "pilot")
		require.NoError(t, err)
		require.Zero(t, current.Availability)
	})
}

func TestWithdrawalBesideAnErasureIsLoggedOrRefused(t *testing.T) {
	for readCount := 1; readCount <= 8; readCount++ {
		synctest.Test(t, func(t *testing.T) {
			store := memoryetcd.Start(t, 1)
			v, eraser := trashedVideo{t, store.Connect()}, store.Connect()
			v.SetTrashRetention(time.Hour)
			v.uploadVersion()
			v.deleteAs("script")
			v.CallAfterReads(readCount, func() {
				_, err := eraser.EraseTrash(t.Context(), "pilot")
				require.NoError(t, err)
			})
			err := v.editAvailability(func(availability *video.Availability) { availability.IsWithdrawn = true })
			changes, _ := readChanges(t, eraser, "", changelog.Filter{Operations: []videostate.Operation{videostate.OperationAvailability}}, 10)
			if len(changes) == 0 {
				require.ErrorIs(t, err, kv.ErrNotFound, "the erasure follows read %d", readCount)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestRetryThatSpansAPromotionRequiresAnUnchangedVideo(t *testing.T) {
	runWithTrash(t, func(v trashedVideo) {
		deleteVideo := func(key string, firstSentAt time.Time) error {
			return v.DeleteVideo(catalog.WithAttempt(v.Context(), catalog.NewAttempt(key, firstSentAt)), "pilot")
		}
		promoteSite := func() {
			_, err := v.EditSite(v.Context(), func(state *catalog.SiteState) error {
				state.Site = state.Promote(time.Now(), time.Now())
				return nil
			})
			require.NoError(v, err)
			time.Sleep(time.Minute)
		}
		firstSentAt := time.Now()
		v.uploadVersion()
		promoteSite()
		require.ErrorIs(v, deleteVideo("before the upload", firstSentAt), catalog.ErrOutcomeUnknown)
		firstSentAt = time.Now()
		v.uploadVersion()
		require.NoError(v, deleteVideo("after the promotion", firstSentAt))
		v.uploadVersion()
		time.Sleep(time.Minute)
		firstSentAt = time.Now()
		promoteSite()
		require.NoError(v, deleteVideo("after the last upload", firstSentAt))
	})
}

func TestHideSucceedsDespiteAnUploadInEachPass(t *testing.T) {
	runWithTrash(t, func(v trashedVideo) {
		last := v.uploadVersion()
		require.NoError(v, v.HideFiles(v.Context(), "pilot", video.Precondition{}, func(ctx context.Context, edit *catalog.FileEdit) error {
			last = v.uploadVersion()
			time.Sleep(time.Second)
			return hidePoster(ctx, edit)
		}))
		require.False(v, isServed(v.T, v.Catalog, last, "poster.jpg"))
	})
}

func TestLateRetryIsRefusedAfterAHide(t *testing.T) {
	runWithTrash(t, func(v trashedVideo) {
		v.uploadVersion()
		time.Sleep(time.Minute)
		attempt := catalog.NewAttempt("key", time.Now())
		require.NoError(v, v.HideFiles(v.Context(), "pilot", video.Precondition{}, hidePoster))
		time.Sleep(11 * time.Minute)
		require.ErrorIs(v, v.SetPublicPatterns(catalog.WithAttempt(v.Context(), attempt), "pilot", video.Precondition{}, []string{"poster.jpg"}), catalog.ErrOutcomeUnknown)
	})
}

// The undelete interrupts each reading of the clock in turn, of which every transaction has one.
func TestUndeleteDuringTheExpiryRestoresAllVersionsOrNone(t *testing.T) {
	for interruptedIndex := range int64(10) {
		runWithTrash(t, func(v trashedVideo) {
			replaced := v.uploadVersion()
			v.uploadVersion()
			v.deleteAs("script")
			entry, undeleteErr := v.listEntries(catalog.TrashQuery{})[0], kv.ErrNotFound
			var readingCount atomic.Int64
			v.SetClock(func() time.Time {
				if readingCount.Add(1) == interruptedIndex+1 {
					_, undeleteErr = v.UndeleteVideo(v.Context(), "pilot", nil)
				}
				return time.Now()
			})
			require.NoError(v, v.PurgeVersions(v.Context(), *entry))
			_, err := v.GetStoredVersion(v.Context(), replaced.Reference())
			require.Equal(v, undeleteErr == nil, err == nil, "the undelete returned %v, and the lookup of the replaced version %v", undeleteErr, err)
		})
	}
}
