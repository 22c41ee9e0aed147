package catalog_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestSearchMatchesAFilterOfAllIDs(t *testing.T) {
	client, random := catalogtest.Start(t, 2), rand.New(rand.NewPCG(1, 2))
	drawID := func(maxLength int) string {
		id := string("aAzZ0"[random.IntN(5)])
		for range random.IntN(maxLength) {
			id += string("aAzZ0-._"[random.IntN(8)])
		}
		return id
	}
	records := map[string]*video.Record{}
	for len(records) < 400 {
		id := drawID(5)
		records[id] = catalogtest.NewRecord(id, 1)
	}
	require.NoError(t, backup.LoadRecords(t.Context(), client, maps.Values(records)))
	normalize := strings.NewReplacer("A", "a", "Z", "z", ".", "-", "_", "-").Replace
	for range 100 {
		prefix, after, limit := drawID(3), drawID(4)[random.IntN(2):], 1+random.IntN(20)
		var expected, actual []string
		for _, id := range slices.Sorted(maps.Keys(records)) {
			if id > after && strings.HasPrefix(normalize(id), normalize(prefix)) && len(expected) < limit {
				expected = append(expected, id)
			}
		}
		matches, err := client.SearchVideos(t.Context(), after, prefix, limit)
		require.NoError(t, err)
		for _, match := range matches {
			actual = append(actual, match.ID)
		}
		require.Equal(t, expected, actual, "prefix=%q after=%q limit=%d", prefix, after, limit)
	}
}
