package export

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

// exportVersion returns the record that follows previous, for a version and a digest that repeat digit.
func exportVersion(previous *record, digit string, stored api.StoredRestrictions) *record {
	next := &record{VideoSettings: api.VideoSettings{Version: strings.Repeat(digit, 32), SHA256: digit}, Orders: stored.Orders}
	stored.Versions = append(stored.Versions, next.Version)
	next.inheritHistory(previous, &stored)
	return next
}

func TestHistoryRecordsAPurgeAfterTheExpiry(t *testing.T) {
	first := exportVersion(nil, "1", api.StoredRestrictions{})
	expired := api.StoredRestrictions{ExpiredVersions: []string{first.Version}}
	third := exportVersion(exportVersion(first, "2", expired), "3", expired)
	require.Empty(t, third.History.Purged)
	require.Equal(t, []string{"1"}, exportVersion(third, "3", api.StoredRestrictions{PurgedVersions: []string{first.Version}}).History.Purged)
}

func TestTakeOverRecordsNoDeleteOfTheRestoredContent(t *testing.T) {
	previous := exportVersion(nil, "1", api.StoredRestrictions{Orders: api.RestrictionOrders{Delete: 10, Availability: 20}})
	stored := api.StoredRestrictions{Versions: []string{strings.Repeat("2", 32)}, Orders: api.RestrictionOrders{Delete: 30, Availability: 40}}
	stored.Restored.DeleteOrder = previous.Orders.Delete
	next := &record{VideoSettings: api.VideoSettings{Version: stored.Versions[0], SHA256: previous.SHA256}}
	next.inheritHistory(previous, &stored)
	require.Zero(t, next.History)
}
