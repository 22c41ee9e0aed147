package console

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandler(t *testing.T) {
	get := func(path, entityTag string) *httptest.ResponseRecorder {
		request, recorder := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("If-None-Match", entityTag)
		Handler().ServeHTTP(recorder, request)
		return recorder
	}
	for path, contentType := range map[string]string{"/": "html", "/watch": "html", "/assets/app.js": "javascript", "/assets/hls.min.js": "javascript"} {
		response := get(path, "")
		require.Equal(t, http.StatusOK, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Type"), contentType)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'self'")
		require.Equal(t, http.StatusNotModified, get(path, response.Header().Get("ETag")).Code)
	}
	for _, path := range []string{"/other", "/assets/", "/assets/../index.html"} {
		require.Equal(t, http.StatusNotFound, get(path, "").Code, path)
	}
}
