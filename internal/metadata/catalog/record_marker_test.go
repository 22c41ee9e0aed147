package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestRecordMarkerOmitsReplicas(t *testing.T) {
	require.Equal(t, NewRecordMarker(&video.Record{ID: "pilot"}).Record, NewRecordMarker(&video.Record{ID: "pilot", ReplicaSection: "replicas"}).Record)
}
