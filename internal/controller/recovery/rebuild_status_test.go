package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/election"
	"github.com/sovira/vodstore/internal/metadata/registry"
)

func TestDeposedControllerReportsNoProgressOfTheNextRebuild(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.replaceCatalog(nil)
		rebuilder := &Rebuilder{Catalog: f.electController()}
		require.NoError(f, rebuilder.updateState(f.Context(), func(state *registry.RebuildState) { state.PartitionCount = 5 }))
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		require.ErrorIs(f, rebuilder.updateState(f.Context(), func(state *registry.RebuildState) { state.AppliedPartitionCount = 3 }), election.ErrDeposed)
		require.Zero(f, rebuilder.GetStatus().AppliedFraction)
	})
}
