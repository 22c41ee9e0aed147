package console

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAssetsIgnoreRanges(t *testing.T) {
	request, recorder := httptest.NewRequest(http.MethodGet, "/assets/dom.js", nil), httptest.NewRecorder()
	request.Header.Set("Range", "bytes=0-5,6-11")
	Handler().ServeHTTP(recorder, request)
	require.Equal(t, http.StatusOK, recorder.Code)
}
