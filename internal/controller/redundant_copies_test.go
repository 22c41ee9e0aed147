package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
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
