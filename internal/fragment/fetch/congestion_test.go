package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/fetch"
)

func TestCongestionDelaysAReadAndIsReported(t *testing.T) {
	var f *fixture
	setCongested := func(isCongested bool) {
		for _, node := range f.nodes[4:] {
			node.congested.Store(isCongested)
		}
	}
	f = newFixture(t, fetch.Config{Policy: parsePolicy(t, "full"), OnCongestion: func() { setCongested(false) }}, 1000)
	setCongested(true)
	require.NoError(t, f.readObject(t, 0))
	require.EqualValues(t, 1, f.nodes[0].readCount.Load(), "a received fragment is kept")
}
