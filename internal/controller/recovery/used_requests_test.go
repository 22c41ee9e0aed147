package recovery

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// newAttemptContext is for an attempt of the request key. firstSentAt is zero for the first one.
func (f *fixture) newAttemptContext(key string, firstSentAt time.Time) context.Context {
	return catalog.WithAttempt(f.Context(), catalog.NewAttempt(key, firstSentAt))
}

func TestFirstAttemptThatOutlastsTheCatalogHasNoEffect(t *testing.T) {
	t.Parallel()
	writes := map[string]func(context.Context, *fixture, *video.Record) error{
		"delete": func(ctx context.Context, f *fixture, _ *video.Record) error {
			return f.catalog.DeleteVideo(ctx, "pilot")
		},
		"upload": func(ctx context.Context, f *fixture, _ *video.Record) error {
			return catalogtest.Commit(ctx, f.catalog, f.storeFiles(catalogtest.NewRecord("pilot", 1)))
		},
		"rollback": func(ctx context.Context, f *fixture, retained *video.Record) error {
			_, _, err := f.catalog.RollBack(ctx, retained.Reference(), video.Precondition{}, time.Hour)
			return err
		},
		"purge": func(ctx context.Context, f *fixture, _ *video.Record) error {
			_, err := f.catalog.PurgeRetainedVersions(ctx, "pilot", nil, video.Precondition{})
			return err
		},
		"publish": func(ctx context.Context, f *fixture, _ *video.Record) error {
			return f.catalog.SetPublicPatterns(ctx, "pilot", video.Precondition{}, []string{"poster.jpg"})
		},
	}
	for name, write := range writes {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				retained := f.uploadVideo("pilot", 1, 0)
				f.uploadVideo("pilot", 1, 0)
				backup := f.writeBackup()
				require.NoError(f, write(f.newAttemptContext("key", time.Now()), f, retained))
				later := f.uploadVideo("pilot", 1, 0)
				for _, restored := range [][]byte{backup, nil} {
					f.recoverCatalog(restored)
					expected := f.describeVideo("pilot")
					require.ErrorIs(f, write(f.newAttemptContext("key", time.Time{}), f, retained), catalog.ErrOutcomeUnknown)
					require.Equal(f, expected, f.describeVideo("pilot"))
					f.requireCurrent(later)
				}
				require.NoError(f, write(f.newAttemptContext("other-key", time.Time{}), f, retained))
			})
		})
	}
}

func TestRefusalOfARetryOutlastsTheCatalog(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		retry := f.newAttemptContext("key", time.Now())
		require.NoError(f, f.catalog.RecordResponse(retry, "pilot"))
		f.setDownNodes(5, nodeCount)
		_, err := f.catalog.ResumeWrite(retry, "pilot")
		require.ErrorIs(f, err, kv.ErrUnavailable)
		f.setDownNodes(6, nodeCount)
		_, err = f.catalog.ResumeWrite(f.newAttemptContext("key", time.Now()), "pilot")
		require.NoError(f, err)
		f.setDownNodes(0, 0)
		later := f.uploadVideo("pilot", 1, 0)
		// The first rebuild reads one of the 5 holders, and discards the logs of the others.
		for _, firstUnread := range []video.NodeID{1, 5} {
			f.recoverWithoutNodes(firstUnread, firstUnread+3)
			require.ErrorIs(f, f.catalog.DeleteVideo(f.newAttemptContext("key", time.Time{}), "pilot"), catalog.ErrOutcomeUnknown)
			f.requireCurrent(later)
		}
	})
}

func TestRebuildRestoresNoExpiredRequest(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.catalog.SetClock(func() time.Time { return time.Now().Add(-catalog.UsedRequestRetention - time.Hour) })
		require.NoError(f, catalogtest.Commit(f.newAttemptContext("key", time.Time{}), f.catalog, f.storeFiles(catalogtest.NewRecord("pilot", 1))))
		f.recoverCatalog(nil)
		require.NoError(f, f.catalog.DeleteVideo(f.newAttemptContext("key", time.Time{}), "pilot"))
	})
}

// A tus client sends its last byte again if the gateway died before its response.
func TestUploadWithoutAKeyCanBeRepeatedAfterARebuild(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		newContext := func() context.Context {
			return catalog.WithAttempt(f.Context(), catalog.NewKeylessAttempt("/v1/uploads/1"))
		}
		record := f.storeFiles(catalogtest.NewRecord("pilot", 1))
		require.NoError(f, catalogtest.Commit(newContext(), f.catalog, record))
		f.recoverCatalog(nil)
		require.ErrorIs(f, catalogtest.Commit(newContext(), f.catalog, f.storeFiles(catalogtest.NewRecord("pilot", 1))), catalog.ErrOutcomeUnknown)
		receipt, err := f.catalog.ResumeCommittedUpload(newContext(), "pilot", record.SHA256)
		require.NoError(f, err)
		committed, _, err := receipt.DecodeRecords("pilot")
		require.NoError(f, err)
		require.Equal(f, f.requireCurrent(record).Version, committed.Version)
	})
}

func TestRetriedDeleteOfAnAbsentVideoOutlastsTheCatalog(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		require.ErrorIs(f, f.catalog.DeleteVideo(f.newAttemptContext("key", time.Now()), "pilot"), kv.ErrNotFound)
		later := f.uploadVideo("pilot", 1, 0)
		f.recoverCatalog(nil)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.newAttemptContext("key", time.Time{}), "pilot"), catalog.ErrOutcomeUnknown)
		f.requireCurrent(later)
	})
}

func TestFirstAttemptThatArrivesDuringARebuildHasNoEffect(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		newContext := func(key, challenge string) context.Context {
			attempt := catalog.NewAttempt(key, time.Time{})
			attempt.RequireChallenge(challenge)
			return catalog.WithAttempt(f.Context(), attempt)
		}
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		f.replaceCatalog(nil)
		refusal, found := errors.AsType[*catalog.ChallengeError](f.catalog.DeleteVideo(newContext("delete", ""), "pilot"))
		require.True(f, found)
		require.ErrorIs(f, f.catalog.DeleteVideo(newContext("delete", refusal.Challenge), "pilot"), kv.ErrNotFound)
		require.Nil(f, f.runRebuilder())
		require.Equal(f, "absent", f.describeVideo("pilot"))

		later, patterns := f.uploadVideo("pilot", 1, 0), []string{"poster.jpg"}
		f.setPatterns(later, patterns...)
		f.replaceCatalog(nil)
		for _, challenge := range []string{"", refusal.Challenge} {
			require.ErrorIs(f, f.catalog.DeleteVideo(newContext("delete", challenge), "pilot"), kv.ErrUnavailable)
			require.ErrorIs(f, f.catalog.HideDuringRebuild(newContext("hide", challenge), "pilot", patterns), kv.ErrUnavailable)
		}
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(later)
		require.True(f, f.isServed(later, "poster.jpg"))
	})
}
