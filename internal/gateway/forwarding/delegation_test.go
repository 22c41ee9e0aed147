package forwarding

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestOwnerKeepsTheWindowAndTheBodyIfTheSenderIsSilent(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts connections, as for a paused process.
	require.NoError(t, err)
	defer silent.Close()
	owner := startGateway(t, "owner")
	owner.queryClient = transport.NewClient(transport.ClientConfig{TLS: &tls.Config{ServerName: "sender"}, Lazy: true})
	defer owner.queryClient.Close()
	owner.SetNodes([]cluster.Node{{Name: "sender", Role: cluster.RoleGateway, Address: silent.Addr().String()}})

	recorder, sender := httptest.NewRecorder(), (*owner.peers.Load())[newGatewayID("sender")]
	_, request := addDelegate(recorder, &http.Request{Header: http.Header{senderHeader: {"sender"}}}, sender)
	require.Nil(t, GetDelegate(request.Context()), "an earlier release offers no read")
	writer, request := addDelegate(recorder, &http.Request{Header: http.Header{senderHeader: {"sender"}, requestIDHeader: {"1"}}}, sender)
	delegate, window := GetDelegate(request.Context()), &fetch.PortableWindow{End: 2}
	for range 2 {
		result, err := delegate.Read(t.Context(), ReadOrder{Assignment: &fetch.Assignment{Window: window}})
		require.ErrorIs(t, err, errSilentSender)
		require.Same(t, window, result.Window)
	}
	require.False(t, delegate.HasRead())
	writer.Header().Set("Content-Length", "3")
	writer.WriteHeader(http.StatusOK)
	require.Equal(t, http.Header{"Content-Length": {"3"}}, recorder.Header())
}

func TestSenderRefusesInvalidAndLateOrders(t *testing.T) {
	sender, assignment := startGateway(t, "sender"), &fetch.Assignment{Object: manifest.Object{Size: 10}}
	ended := sender.beginRequest(t.Context())
	sender.endRequest(ended)
	for _, test := range []struct {
		order         ReadOrder
		expectedError string
	}{
		{ReadOrder{}, "invalid read order"},
		{ReadOrder{Assignment: assignment, Offset: 5, Length: 6}, "invalid read order"},
		{ReadOrder{Assignment: assignment, Offset: -1, Length: 1}, "invalid read order"},
		{ReadOrder{Assignment: assignment, Length: 10, ReturnedOffset: 11}, "invalid read order"},
		{ReadOrder{RequestID: ended.id, Assignment: assignment, Length: 10}, errRequestEnded.Error()},
	} {
		encoded, err := cbor.Marshal(test.order)
		require.NoError(t, err)
		_, err = sender.handleReadOrder(encoded)
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestBodyThatTheSenderHasNotReadNeverReachesTheViewer(t *testing.T) {
	gateways, streamID := startGateways(t, 2)
	gateways[0].answerForwarded.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(delegatedLengthHeader, "100")
	})))
	require.Equal(t, "1", gateways[1].get(t, streamID))
}
