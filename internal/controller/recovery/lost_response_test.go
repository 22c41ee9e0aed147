package recovery

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

// responseDroppingTransport delivers every request, but drops the responses of host.
type responseDroppingTransport struct {
	http.RoundTripper
	host string
}

func (t responseDroppingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil && request.URL.Host == t.host {
		return nil, errors.Join(io.ErrUnexpectedEOF, response.Body.Close())
	}
	return response, err
}

// No rebuild can tell the two deletes apart, so both are left to the operator.
func TestFailedAndAcknowledgedDeletesLeaveEqualLogsOnLostNodes(t *testing.T) {
	t.Parallel()
	var original *video.Record
	runDelete := func(droppedHost string, expectedErr error) map[video.NodeID][]video.Marker {
		logs := map[video.NodeID][]video.Marker{}
		runWithFixture(t, func(f *fixture) {
			f.publishMarkers()
			if original == nil {
				original = catalogtest.NewRecord("pilot", 10)
			}
			record := f.storeFiles(new(*original))
			require.NoError(f, catalogtest.Commit(f.Context(), f.catalog, record))
			f.setDownNodes(6, nodeCount)
			client := &http.Client{Transport: responseDroppingTransport{f.network.NewClient().Transport, droppedHost}}
			markers.Attach(f.catalog, client).SetNodes(f.registered)
			require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), expectedErr)
			for id, node := range f.nodes {
				_, err := markerlog.New(node.directory).Scan(f.Context(), func(marker *video.Marker) { logs[id] = append(logs[id], *marker) })
				require.NoError(f, err)
			}
			require.NotEmpty(f, logs[5])
			f.recoverWithLostNodes(5)
			f.requireCurrent(record)
			f.recoverWithoutNodes(0, 0)
			f.requireCurrent(record)
			f.salvageAll()
			require.Equal(f, "absent", f.describeVideo("pilot"))
		})
		return logs
	}
	require.Equal(t, runDelete("", nil), runDelete("storage-5:1", catalog.ErrTooFewMarkers))
}
