package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestRebuildRefusesRetriesOfEarlierTakedowns(t *testing.T) {
	client, sentAt, patterns := catalogtest.Start(t, 1), time.Now(), []string{"poster.jpg"}
	client.SetFormatLevel(cluster.FormatLevel)
	require.NoError(t, client.BeginIncarnation(t.Context()))
	require.ErrorIs(t, client.DeleteVideo(newAttemptContext(t, sentAt), "pilot"), catalog.ErrOutcomeUnknown)
	require.ErrorIs(t, client.HideDuringRebuild(newAttemptContext(t, sentAt), "pilot", patterns), catalog.ErrOutcomeUnknown)
	takedowns, err := client.ListTakedowns(t.Context(), 0)
	require.NoError(t, err)
	require.Empty(t, takedowns)

	// No upload can have followed an attempt during the rebuild, so its retry needs no receipt.
	client.SetClock(func() time.Time { return time.Now().Add(2 * time.Hour) })
	hideContext := catalog.WithAttempt(t.Context(), catalog.NewAttempt("hide", sentAt.Add(time.Hour)))
	require.NoError(t, client.HideDuringRebuild(hideContext, "pilot", patterns))
	require.ErrorIs(t, client.DeleteVideo(newAttemptContext(t, sentAt.Add(time.Hour)), "pilot"), kv.ErrNotFound)
}

func TestRetryAfterARebuildIgnoresTheClockOfItsCommand(t *testing.T) {
	client := catalogtest.Start(t, 1)
	client.SetFormatLevel(cluster.FormatLevel)
	require.NoError(t, client.BeginIncarnationAfter(t.Context(), uint64(time.Now().Add(time.Hour).Unix())))
	catalogtest.CompleteRebuild(t, client)
	require.ErrorIs(t, client.DeletePremiere(newAttemptContext(t, time.Now().Add(-time.Minute)), "pilot"), catalog.ErrOutcomeUnknown)
	require.NoError(t, client.DeletePremiere(newAttemptContext(t, time.Now().Add(time.Minute)), "pilot"))
}

func TestFirstAttemptThatAGatewayHoldsAcrossARecoveryHasNoEffect(t *testing.T) {
	client := catalogtest.Start(t, 1)
	client.SetFormatLevel(cluster.FormatLevel)
	deleteVideo := func(heldFor time.Duration) error {
		attempt := catalog.NewAttempt(heldFor.String(), time.Time{})
		attempt.SetArrivalTime(time.Now().Add(-heldFor))
		return client.DeleteVideo(catalog.WithAttempt(t.Context(), attempt.DeriveAttempt("delete")), "pilot")
	}
	commitNewVersion(t, client, "pilot")
	require.NoError(t, deleteVideo(2*time.Hour))

	later := commitNewVersion(t, client, "pilot")
	require.NoError(t, client.BeginIncarnation(t.Context()))
	require.ErrorIs(t, deleteVideo(time.Hour), catalog.ErrOutcomeUnknown)
	catalogtest.CompleteRebuild(t, client)
	require.ErrorIs(t, deleteVideo(time.Hour), catalog.ErrOutcomeUnknown)
	requireCurrent(t, client, later)

	// A slow request that arrives directly after the rebuild is accepted.
	client.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
	require.NoError(t, deleteVideo(0))
}
