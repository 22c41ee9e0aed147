package versions

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// The stream plays a replaced version. A gap is a change before the monitor's first poll.
func TestStreamsAndLeasesFollowTheTrashAndTheAvailability(t *testing.T) {
	for name, hasGap := range map[string]bool{"log": false, "gap": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, record := memoryetcd.Start(t, 1).Connect(), catalogtest.NewRecord("pilot", 1)
				store.SetFormatLevel(cluster.FormatLevel)
				store.SetTrashRetention(time.Hour)
				require.NoError(t, catalogtest.Commit(t.Context(), store, record))
				require.NoError(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("pilot", 1)))
				table := NewTable(store, nil, 1, nil)
				version, leases := &Version{table: table}, make([]takedown.Lease, 2)
				applyChange := func(change func() error) {
					placement, err := store.GetVersion(t.Context(), record.Reference())
					require.NoError(t, err)
					version.placement.Store(placement)
					table.versions.Set(record.Version, version)
					leases[0] = takedown.NewLease(&placement.Record, time.Now())
					leases[1] = takedown.Lease{Reference: record.Reference(), CommitOrder: takedown.UnknownCommitOrder, TrackedAt: time.Now()}
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					if !hasGap {
						go table.Takedowns.Run(ctx)
					}
					time.Sleep(1500 * time.Millisecond)
					if require.NoError(t, change()); hasGap {
						go table.Takedowns.Run(ctx)
					}
					time.Sleep(2 * time.Second)
				}

				applyChange(func() error {
					_, err := store.EditAvailability(t.Context(), "pilot", video.Precondition{}, func(availability *video.Availability) error {
						availability.IsWithdrawn = true
						return nil
					})
					return err
				})
				require.NoError(t, table.CheckEvidence(t.Context(), version, takedown.MaxEvidenceAge))
				require.True(t, version.GetPlacement().Availability.IsWithdrawn)
				for index := range leases {
					require.NoError(t, table.Takedowns.RenewLease(t.Context(), &leases[index]))
					require.True(t, leases[index].Availability.IsWithdrawn)
				}

				applyChange(func() error { return store.DeleteVideo(t.Context(), "pilot") })
				require.False(t, table.IsOpen(record.Version))
				require.ErrorIs(t, table.CheckEvidence(t.Context(), version, takedown.MaxEvidenceAge), kv.ErrNotFound)
				for index := range leases {
					require.ErrorIs(t, table.Takedowns.RenewLease(t.Context(), &leases[index]), kv.ErrNotFound)
				}

				_, err := store.UndeleteVideo(t.Context(), "pilot", nil)
				require.NoError(t, err)
				require.NoError(t, table.CheckEvidence(t.Context(), version, takedown.MaxEvidenceAge))
				require.NoError(t, table.Takedowns.RenewLease(t.Context(), &leases[0]))
			})
		})
	}
}

func TestRequestThatJoinsASlowOpenSeesALaterDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, record := memoryetcd.Start(t, 1).Connect(), catalogtest.NewRecord("pilot", 1)
		store.SetFormatLevel(cluster.FormatLevel)
		store.SetTrashRetention(time.Hour)
		require.NoError(t, catalogtest.Commit(t.Context(), store, record))
		table := NewTable(store, nil, 1<<20, nil)
		go table.Takedowns.Run(t.Context())
		time.Sleep(2 * time.Second)
		version := &Version{table: table, lookedUpAt: time.Now()}
		placement, err := store.GetVersion(t.Context(), record.Reference())
		require.NoError(t, err)
		version.placement.Store(placement)
		go func() {
			_, _ = table.versions.Get(t.Context(), record.Version, otter.LoaderFunc[video.Version, *Version](func(context.Context, video.Version) (*Version, error) {
				time.Sleep(14 * time.Second)
				return version, nil
			}))
		}()
		require.NoError(t, store.DeleteVideo(t.Context(), "pilot"))
		time.Sleep(13 * time.Second)
		joined := make(chan error)
		go func() {
			_, err := table.OpenReference(t.Context(), record.Reference(), time.Now())
			joined <- err
		}()
		require.ErrorIs(t, <-joined, kv.ErrNotFound)
	})
}

func TestPendingExtensionStopsNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, record := memoryetcd.Start(t, 1).Connect(), catalogtest.NewRecord("pilot", 1)
		store.SetFormatLevel(cluster.FormatLevel)
		var lacksMarkers atomic.Bool
		store.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error {
			if lacksMarkers.Load() {
				return catalog.ErrTooFewMarkers
			}
			return nil
		})
		setEnd := func(until time.Time) error {
			_, err := store.EditAvailability(t.Context(), "pilot", video.Precondition{}, func(availability *video.Availability) error {
				availability.Until = until
				return nil
			})
			time.Sleep(2 * time.Second)
			return err
		}
		until := time.Now().Add(time.Hour).UTC()
		require.NoError(t, catalogtest.Commit(t.Context(), store, record))
		require.NoError(t, setEnd(until))
		table := NewTable(store, nil, 1<<20, nil)
		go table.Takedowns.Run(t.Context())
		time.Sleep(1500 * time.Millisecond)
		placement, err := store.GetVersion(t.Context(), record.Reference())
		require.NoError(t, err)
		version, lease := table.newVersion(placement), takedown.NewLease(&placement.Record, time.Now())
		table.versions.Set(record.Version, version)
		requireStream := func(expectedEnd time.Time) {
			t.Helper()
			require.True(t, table.IsOpen(record.Version))
			_, err := table.OpenReference(t.Context(), record.Reference(), time.Now())
			require.NoError(t, err)
			require.NoError(t, table.Takedowns.RenewLease(t.Context(), &lease))
			synctest.Wait()
			require.WithinDuration(t, expectedEnd, version.GetPlacement().Availability.Until, 0)
		}

		require.NoError(t, setEnd(until.Add(time.Hour)))
		requireStream(until.Add(time.Hour))

		lacksMarkers.Store(true)
		require.ErrorIs(t, setEnd(until.Add(2*time.Hour)), catalog.ErrTooFewMarkers)
		requireStream(until.Add(time.Hour))
		lacksMarkers.Store(false)
		time.Sleep(refreshRetryInterval)
		requireStream(until.Add(2 * time.Hour))

		lacksMarkers.Store(true)
		require.ErrorIs(t, setEnd(until), catalog.ErrTooFewMarkers)
		require.False(t, table.IsOpen(record.Version), "a shorter period is a takedown")
		require.ErrorIs(t, table.Takedowns.RenewLease(t.Context(), &lease), kv.ErrUnavailable)
	})
}
