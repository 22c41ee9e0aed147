package etcdadapter

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

func TestPostingListsMergeToTheDistinctRevisionsInOrder(t *testing.T) {
	random, lists := rand.New(rand.NewPCG(1, 2)), make([]postingList, 3)
	var expected []mvcc.Revision
	for main := int64(1); len(expected) < 1000; main += 1 + random.Int64N(1<<random.IntN(30)) {
		for sub := random.Int64N(5); sub < 300; sub += 1 + random.Int64N(500) {
			expected = append(expected, mvcc.Revision{Main: main, Sub: sub})
			for _, index := range random.Perm(len(lists))[:1+random.IntN(len(lists))] {
				lists[index].add(expected[len(expected)-1])
			}
		}
	}
	require.Equal(t, expected, mergeLists(lists))
}
