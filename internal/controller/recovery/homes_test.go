package recovery

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// restoredVideo is a restored catalog whose one record has the homes 1 to 12, and 20 storage nodes.
type restoredVideo struct {
	t       *testing.T
	catalog *catalog.Leadership
	nodes   nodeSet
	// latest includes the moves that the catalog has lost.
	backedUp, latest video.Record
	markers          map[video.Copy]video.Marker
	isDeleted        map[video.CopyKey]bool
}

func newRestoredVideo(t *testing.T) *restoredVideo {
	store, record := catalogtest.Open(t, catalogtest.StartCredentials(t, 1)), catalogtest.NewRecord("pilot", 1)
	require.NoError(t, catalogtest.Commit(t.Context(), store, record))
	require.NoError(t, store.BeginIncarnation(t.Context()))
	leadership, err := store.Campaign(t.Context(), cluster.Node{Name: "controller-0"})
	require.NoError(t, err)
	v := &restoredVideo{t: t, catalog: leadership, backedUp: *record, markers: map[video.Copy]video.Marker{}, isDeleted: map[video.CopyKey]bool{}}
	v.latest = v.getRecord()
	mux := http.NewServeMux()
	control.VerifyCopy.Handle(mux, func(_ context.Context, request *control.VerifyRequest) (*control.VerifyCopyResult, error) {
		return &control.VerifyCopyResult{Missing: v.isDeleted[request.Key]}, nil
	})
	server := httptest.NewTLSServer(mux)
	t.Cleanup(server.Close)
	v.nodes = newNodeSet(server.Client(), nil)
	for id := video.NodeID(1); id <= 20; id++ {
		v.nodes.byID[id] = cluster.Node{ID: id, Mode: cluster.ModeActive, Address: server.Listener.Addr().String()}
	}
	return v
}

func (v *restoredVideo) getRecord() video.Record {
	placement, err := v.catalog.GetVersion(v.t.Context(), v.backedUp.Reference())
	require.NoError(v.t, err)
	return placement.Record
}

func (v *restoredVideo) moveFragment(fragment uint8, node video.NodeID, deletesSource bool) video.Copy {
	target, marker := video.Copy{Node: node, Fragment: fragment, ID: video.NewCopyID()}, catalog.NewMarker(&v.latest, false)
	marker.Key = target.Key(v.latest.Version)
	v.markers[target], v.isDeleted[v.latest.Homes[fragment].Key(v.latest.Version)] = marker, deletesSource
	v.latest.Homes[fragment] = target
	v.latest.Generation++
	return target
}

func (v *restoredVideo) runPass() video.Record {
	evidence := evidenceSet{}
	for stored, marker := range v.markers {
		if _, isUp := v.nodes.byID[stored.Node]; isUp {
			evidence.addMarker(stored.Node, &marker, !v.isDeleted[marker.Key])
		}
	}
	require.NoError(v.t, newRebuildPass(v.catalog.Catalog, v.nodes).applyEvidence(v.t.Context(), evidence))
	return v.getRecord()
}

func (v *restoredVideo) applyEdit(kind catalog.EditKind, target video.Copy) {
	edit := catalog.Edit{Kind: kind, Copy: target, Home: v.backedUp.Homes[target.Fragment]}
	_, results, err := v.catalog.EditPlacement(v.t.Context(), v.backedUp.Reference(), []catalog.Edit{edit}, time.Hour)
	require.NoError(v.t, err)
	require.NoError(v.t, results[0])
}

func TestRebuildRecoversLostMovesAndRetiresNothing(t *testing.T) {
	v := newRestoredVideo(t)
	for fragment := range uint8(video.ParityFragments + 1) {
		v.moveFragment(fragment, 13+video.NodeID(fragment), true)
	}
	v.moveFragment(0, 18, false) // a second move
	v.moveFragment(5, 1, true)   // to the recorded node of fragment 0
	v.moveFragment(6, 7, false)  // a repair on the same node
	lateNode := v.nodes.byID[14]
	delete(v.nodes.byID, lateNode.ID)
	delete(v.nodes.byID, 3)
	expected := v.latest.Homes
	expected[1] = v.backedUp.Homes[1]
	require.Equal(t, expected, v.runPass().Homes)

	v.nodes.byID[lateNode.ID] = lateNode
	recovered := v.runPass()
	require.Equal(t, v.latest.Homes, recovered.Homes)
	require.Equal(t, recovered, v.runPass(), "a pass must be idempotent")
	require.NoError(t, v.catalog.ScanRetirements(t.Context(), 0, func(retirement catalog.StoredRetirement) error {
		require.Empty(t, retirement.Copies)
		return nil
	}))
}

func TestRebuildReferencesNoCopyThatMayBeDeleted(t *testing.T) {
	v := newRestoredVideo(t)
	outdated := v.getRecord()
	v.latest.Generation += 10
	v.applyEdit(catalog.RetireUnreferenced, v.moveFragment(0, 13, true))
	v.applyEdit(catalog.BeginCopy, v.moveFragment(1, 14, true))
	require.Equal(t, v.backedUp.Homes, v.runPass().Homes)

	_, err := v.catalog.RecoverHomes(t.Context(), &outdated, v.latest.Homes)
	require.ErrorIs(t, err, catalog.ErrEditConflict, "the retirement followed the read of the record")

	require.NoError(t, v.catalog.ResumeDeletion(t.Context(), 0))
	v.moveFragment(2, 15, true)
	require.Equal(t, v.backedUp.Homes, v.runPass().Homes)
}

func TestRebuildDoesNotReduceTheAvailableHomes(t *testing.T) {
	v := newRestoredVideo(t)
	delete(v.nodes.byID, v.moveFragment(0, 13, false).Node)
	v.moveFragment(1, 1, false)
	require.Equal(t, v.backedUp.Homes, v.runPass().Homes)
}
