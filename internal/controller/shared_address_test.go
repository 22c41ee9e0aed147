package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// requireFileIsKept offers the file of the first home for retirement, as a file of node 13.
func (c *fakeCluster) requireFileIsKept(term *leader, record *video.Record) {
	sameFile := record.Homes[0]
	sameFile.Node = 13
	require.NoError(c.t, term.mover.RetireUnreferencedCopies(c.t.Context(), c.getPlacement(record), []video.Copy{sameFile}))
	require.NoError(c.t, c.catalog.ScanRetirements(c.t.Context(), 0, func(retirement catalog.StoredRetirement) error {
		c.t.Errorf("retired %+v, the only file of its fragment", retirement.Copies)
		return nil
	}))
}

// The fake nodes ignore the expected node ID, as v0.6.0 does.
func TestFileIsNotVerifiedAsItsOwnReplacement(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	record := c.upload("pilot", 1)
	_, _, err := c.catalog.RegisterNode(t.Context(), cluster.Node{Name: "storage-renamed", Role: cluster.RoleStorage, Address: c.getNode(1).Address})
	require.NoError(t, err)
	c.nodes = append(c.nodes, c.getNode(1))
	c.requireFileIsKept(c.newIdleLeader(), record)
}

func TestCachedVerificationDoesNotRetireFileThatChangedNodes(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	record := c.upload("pilot", 1)
	term, key := c.newIdleLeader(), record.Homes[0].Key(record.Version)
	state, _ := term.verifier.VerifyCopy(t.Context(), c.getPlacement(record), record.Homes[0], false)
	require.Equal(t, api.CopyHealthy, state)
	c.update(func() {
		delete(c.getNode(1).isCorrupt, key)
		c.getNode(13).isCorrupt[key] = false
	})
	c.requireFileIsKept(term, record)
}
