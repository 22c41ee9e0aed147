package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// mirrorTrash makes the cluster a standby, whose primary has only those versions in its trash that isTrashed selects.
func (f *fixture) mirrorTrash(id string, isTrashed func(video.Version) bool) {
	site, err := f.catalog.EditSite(f.Context(), func(state *catalog.SiteState) error {
		state.IsStandby, state.PeerID, state.Epoch = true, "primary", state.Epoch+1
		return nil
	})
	require.NoError(f, err)
	snapshots, err := f.catalog.GetSnapshots(f.Context(), []string{id})
	require.NoError(f, err)
	request := catalog.MirrorRequest{Source: snapshots[0], RetainFor: time.Hour}
	for index, version := range request.Source.Versions {
		request.Source.Versions[index].IsTrashed = isTrashed(version.Version)
	}
	request.Ticket, err = f.catalog.IssueMirrorTicket(f.Context(), site)
	require.NoError(f, err)
	_, err = f.catalog.ApplySnapshot(f.Context(), request)
	require.NoError(f, err)
}

func TestRebuildKeepsSingleVersionsOfAVideoInTheTrash(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var records []*video.Record
		for range 4 {
			records = append(records, f.uploadVideo("pilot", 1, 0))
			time.Sleep(time.Second)
		}
		for _, trashedCount := range []int{2, 1} {
			isTrashed := func(version video.Version) bool {
				return version == records[0].Version || trashedCount == 2 && version == records[1].Version
			}
			f.checkAcrossRebuilds(func() { f.mirrorTrash("pilot", isTrashed) }, func() {
				f.requireCurrent(records[3])
				for index, record := range records {
					_, err := f.catalog.GetVersion(f.Context(), record.Reference())
					require.Equal(f, index < trashedCount, err != nil, "version %d: %v", index, err)
				}
				entries, err := f.catalog.ListTrash(f.Context(), catalog.TrashQuery{}, 10)
				require.NoError(f, err)
				require.Len(f, entries, trashedCount)
			})
		}
	})
}
