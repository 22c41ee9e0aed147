package versions

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// pauseStream starts a stream, replaces its version, and has other streams evict that.
func (table *testTable) pauseStream(t *testing.T) video.Reference {
	table.catalog.SetFormatLevel(cluster.FormatLevel)
	table.catalog.SetTrashRetention(time.Hour)
	records := make([]*video.Record, 21)
	for index := range records {
		records[index] = catalogtest.NewRecord(string(rune('a'+index)), 1)
		require.NoError(t, catalogtest.Commit(t.Context(), table.catalog, records[index]))
	}
	require.NoError(t, catalogtest.Commit(t.Context(), table.catalog, catalogtest.NewRecord(records[0].ID, 1)))
	for index, record := range records {
		_, err := table.OpenPlacement(t.Context(), &video.Placement{Record: *record}, time.Now())
		require.NoError(t, err)
		if index == 0 {
			time.Sleep(maxIdleTime + time.Second)
		}
	}
	require.False(t, table.IsOpen(records[0].Version))
	return records[0].Reference()
}

// stopMembers blocks every call until the test ends.
func (table *testTable) stopMembers(t *testing.T) {
	table.members.BeforeCall.Store(new(func(int) { <-t.Context().Done() }))
}

func TestStreamOfAnEvictedVersionContinuesWithoutMetadata(t *testing.T) {
	for name, openVersion := range map[string]func(*testing.T, *testTable, video.Reference) error{
		"local": func(t *testing.T, table *testTable, reference video.Reference) error {
			_, err := table.OpenReference(t.Context(), reference, time.Now())
			return err
		},
		"forwarded": func(t *testing.T, table *testTable, reference video.Reference) error {
			_, err := table.OpenWithLookupTimeout(t.Context(), reference, time.Now(), time.Second)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table := startTestTable(t)
				go table.Takedowns.Run(t.Context())
				time.Sleep(time.Second)
				reference := table.pauseStream(t)
				table.stopMembers(t)
				result := make(chan error, 1)
				go func() { result <- openVersion(t, table, reference) }()
				time.Sleep(2 * manifestReadTime)
				require.Len(t, result, 1, "the request waits for metadata")
				require.NoError(t, <-result)
			})
		})
	}
}

func TestEvictedVersionNeedsEvidenceAgainstATakedown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := startTestTable(t)
		go table.Takedowns.Run(t.Context())
		time.Sleep(time.Second)
		reference := table.pauseStream(t)
		table.stopMembers(t)
		time.Sleep(takedown.MaxEvidenceAge)
		_, err := table.OpenReference(t.Context(), reference, time.Now())
		require.ErrorIs(t, err, kv.ErrUnavailable)
	})
}

// A gap is a change before the monitor's first poll.
func TestEvictedVersionFollowsTakedowns(t *testing.T) {
	for name, hasGap := range map[string]bool{"log": false, "gap": true} {
		for _, isWithdrawal := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					table := startTestTable(t)
					if !hasGap {
						go table.Takedowns.Run(t.Context())
						time.Sleep(time.Second)
					}
					reference := table.pauseStream(t)
					if isWithdrawal {
						_, err := table.catalog.EditAvailability(t.Context(), reference.ID, video.Precondition{}, func(availability *video.Availability) error {
							availability.IsWithdrawn = true
							return nil
						})
						require.NoError(t, err)
					} else {
						require.NoError(t, table.catalog.DeleteVideo(t.Context(), reference.ID))
					}
					if hasGap {
						go table.Takedowns.Run(t.Context())
					}
					time.Sleep(2 * time.Second)
					version, err := table.OpenReference(t.Context(), reference, time.Now())
					if isWithdrawal {
						require.NoError(t, err)
						require.True(t, version.GetPlacement().Availability.IsWithdrawn)
					} else {
						require.ErrorIs(t, err, kv.ErrNotFound)
					}
				})
			})
		}
	}
}
