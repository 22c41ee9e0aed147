package restapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestPremiereAfterTheYear9999IsRefused(t *testing.T) {
	request := httptest.NewRequest(http.MethodPut, "/", strings.NewReader(`{"starts_at": "9999-12-31T23:59:59-05:00", "expected_viewers": 1}`))
	require.ErrorContains(t, new(Server).putPremiere(httptest.NewRecorder(), request, "film", video.Precondition{}), "year 10000")
}
