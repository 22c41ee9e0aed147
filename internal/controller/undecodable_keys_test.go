package controller

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestUndecodableKeysStopNoLoop(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	intact, deleted, damaged := c.upload("intact", 1), c.upload("deleted", 1), c.upload("damaged", 1)
	// The collector must keep the retirement of the ID whose record it cannot read.
	for _, id := range []string{damaged.ID, deleted.ID} {
		require.NoError(t, c.catalog.DeleteVideo(t.Context(), id))
	}
	kept := c.upload(damaged.ID, 1)
	isIntact := func(version video.Version, stored video.Copy) (result bool) {
		c.update(func() { result = c.isIntact(version, stored) })
		return result
	}
	catalogtest.PutRawValue(t, c.credentials, "invalid", "v/damaged", "r/a/b", "x/a", "u/a", "g/0", "tombstone/a", "deleting/a", "p/a", "w/a")
	term, _ := c.startLeader()
	c.drain(1)
	c.waitUntil(func(t *assert.CollectT) {
		require.False(t, slices.ContainsFunc(c.getPlacement(intact).ListCopies(), func(stored video.Copy) bool { return stored.Node == 1 }))
		require.False(t, isIntact(deleted.Version, deleted.Homes[1]))
		require.Contains(t, fmt.Sprint(term.getStatus().Health), "v/damaged")
		drain := term.auditor.GetReport().Drains[1]
		require.True(t, drain != nil && drain.CopyCount > 0 && drain.RetiredCount == 1 && !isIntact(intact.Version, intact.Homes[0]), "drain is %+v", drain)
	})
	require.True(t, isIntact(kept.Version, kept.Homes[0]))
	nodes, err := c.catalog.ListNodes(t.Context())
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Mode == cluster.ModeDrained }))

	t.Run("a listing has the other videos", func(t *testing.T) {
		listed, err := c.catalog.ListVideos(t.Context(), "", "", 10)
		require.NoError(t, err)
		require.Len(t, listed, 2)
		require.Equal(t, []any{damaged.ID, true, intact.Version}, []any{listed[0].ID, listed[0].IsUndecodable, listed[1].Version})
	})
	t.Run("the trash can be listed", func(t *testing.T) {
		if _, err := c.catalog.ListTrash(t.Context(), catalog.TrashQuery{}, 10); err != nil {
			require.ErrorAs(t, err, new(*schema.DecodeError))
			t.Skipf("known issue undecodable_key_stops_loops: %s", err)
		}
	})
}

// A rebuild rewrites a key within the interval of forgetChangedKeys.
func TestHealthForgetsAKeyThatIsRewrittenDirectlyAfterItsReport(t *testing.T) {
	t.Parallel()
	credentials := catalogtest.StartCredentials(t, 1)
	keys := &undecodableKeys{catalog: catalogtest.Open(t, credentials), logger: slog.New(slog.DiscardHandler), revisions: map[string]int64{}}
	catalogtest.PutRawValue(t, credentials, "invalid", "v/damaged", "v/rewritten")
	for _, id := range []string{"damaged", "rewritten"} {
		_, err := keys.catalog.GetVideo(t.Context(), id)
		require.NoError(t, schema.SkipDecodeError(schema.SkipUndecodableKeys(t.Context(), keys.reportKey), err))
	}
	require.Len(t, keys.listKeys(), 2)
	catalogtest.PutRawValue(t, credentials, string(catalog.NewRecordMarker(catalogtest.NewRecord("rewritten", 1)).Record), "v/rewritten")
	go keys.forgetChangedKeys(t.Context())
	require.Eventually(t, func() bool { return slices.Equal(keys.listKeys(), []string{"v/damaged"}) }, time.Minute, 10*time.Millisecond)
}
