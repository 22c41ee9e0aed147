package controller

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// A restored record names 5 corrupt homes whose repaired copies it does not know.
func TestUnreferencedCopiesReplaceCorruptHomes(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 18, 1)
	record := c.upload("pilot", 1)
	for _, home := range record.Homes[:5] {
		c.getNode(home.Node).isCorrupt[home.Key(record.Version)] = true
		c.getNode(home.Node + 12).isCorrupt[video.CopyKey{Version: record.Version, Fragment: home.Fragment, ID: video.NewCopyID()}] = false
	}
	c.startLeader()
	c.waitUntilConverged(0)
}

func TestExtraCopyIsKeptWhileItsHomeIsCorrupt(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	record := c.upload("pilot", 1)
	term := c.newIdleLeader()
	extras := []video.Copy{{Node: 13, Fragment: 0, ID: video.NewCopyID()}, {Node: 13, Fragment: 1, ID: video.NewCopyID()}}
	for _, extra := range extras {
		require.NoError(t, term.mover.CreateCopy(t.Context(), mover.Job{Purpose: mover.PurposeExtra, Placement: c.getPlacement(record), Target: extra}))
	}
	c.update(func() { c.getNode(1).isCorrupt[record.Homes[0].Key(record.Version)] = true })
	require.ErrorContains(t, term.mover.RemoveExtra(t.Context(), record.Reference(), extras[0]), "its home is corrupt")
	require.NoError(t, term.mover.RemoveExtra(t.Context(), record.Reference(), extras[1]))
	require.Equal(t, extras[:1], c.getPlacement(record).Extras)
}

// The catalog is from a moment during 5 moves, which were completed later: it has their intents, and names the deleted homes.
func TestCopiesOfIntentsReplaceMissingHomes(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 18, 1)
	record := c.upload("pilot", 1)
	former := c.newIdleLeader()
	for _, home := range record.Homes[:5] {
		moved := video.Copy{Node: home.Node + 12, Fragment: home.Fragment, ID: video.NewCopyID()}
		_, results, err := former.catalog.EditPlacement(t.Context(), record.Reference(), []catalog.Edit{{Kind: catalog.BeginCopy, Copy: moved}}, 0)
		require.NoError(t, errors.Join(append(results, err)...))
		delete(c.getNode(home.Node).isCorrupt, home.Key(record.Version))
		c.getNode(moved.Node).isCorrupt[moved.Key(record.Version)] = false
	}
	c.startLeader()
	c.waitUntilConverged(0)
}

func TestReplicaIsKeptWhileFiveHomesAreMissing(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	record, term := c.upload("pilot", 1), c.newIdleLeader()
	replica := video.NewReplica(13, video.NewCopyID(), video.ObjectRange{Count: 1})
	require.NoError(t, term.mover.CreateCopy(t.Context(), mover.Job{Purpose: mover.PurposeReplica, Placement: c.getPlacement(record), Target: replica}))
	for _, home := range record.Homes[:5] {
		term.verifier.RecordState(record.Version, home, api.CopyMissing, term.fleet.GetView().Get(home.Node).Session)
	}
	require.ErrorContains(t, term.mover.RemoveExtra(t.Context(), record.Reference(), replica), "7 homes are readable")
	term.verifier.RemoveStates(record.Version, record.Homes[0].IsSameFile)
	require.NoError(t, term.mover.RemoveExtra(t.Context(), record.Reference(), replica))
}
