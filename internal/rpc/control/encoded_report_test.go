package control

import (
	"context"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// fillFields gives each field another value, so that one which is added to a type and not packed fails the test.
func fillFields(value reflect.Value, next *int) {
	switch *next++; value.Kind() {
	case reflect.Struct:
		for _, field := range value.Fields() {
			if field.CanSet() {
				fillFields(field, next)
			}
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for index := range value.Len() {
			fillFields(value.Index(index), next)
		}
	default:
		value.Set(reflect.ValueOf(*next).Convert(value.Type()))
	}
}

func newFilledReport() *GatewayReport {
	report := &GatewayReport{Demand: model.Demand{Source: 7}, HasSecretsError: true}
	fillFields(reflect.ValueOf(&report.Demand.Videos).Elem(), new(int))
	report.Demand.Videos = append(report.Demand.Videos, model.VideoDemand{WaitingRate: 1})
	return report
}

func TestEveryCallerGetsTheWholeReportOfEveryGateway(t *testing.T) {
	expected, fence := newFilledReport(), cluster.Fence{Epoch: 3}
	handler := func(_ context.Context, poll *GatewayPoll) (*GatewayReport, error) {
		if poll.Fence != fence {
			return nil, ErrStaleFence
		}
		return expected, nil
	}
	packing, earlier := http.NewServeMux(), http.NewServeMux()
	HandleGatewayPolls(packing, handler)
	PollGateway.Handle(earlier, handler)
	var sizes []int
	for _, mux := range []*http.ServeMux{packing, earlier} {
		server := httptest.NewTLSServer(mux)
		defer server.Close()
		report, err := PollGateway.Call(t.Context(), server.Client(), server.Listener.Addr().String(), &GatewayPoll{Fence: fence})
		require.NoError(t, err)
		require.Equal(t, expected, report)
		encoded, err := Procedure[PackingPoll[*cbor.RawMessage], EncodedGatewayReport](PollGateway).Call(t.Context(), server.Client(), server.Listener.Addr().String(), NewPackingPoll(&EncodedGatewayPoll{Fence: fence}))
		require.NoError(t, err)
		report, err = DecodeGatewayReport(*encoded)
		require.NoError(t, err)
		require.Equal(t, expected, report)
		sizes = append(sizes, len(*encoded))
	}
	require.Less(t, sizes[0], sizes[1])
}

func TestTruncatedPackedVideosAreRefused(t *testing.T) {
	packed := PackGatewayReport(newFilledReport()).PackedVideos
	for length := range packed {
		_, err := unpackVideos(packed[:length])
		require.ErrorIs(t, err, errInvalidPackedVideos, "%d of %d bytes", length, len(packed))
	}
}
