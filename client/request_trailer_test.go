package client

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func TestUploadStreamSendsNoTrailerOverHTTP2(t *testing.T) {
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(api.DigestHeader) == api.DigestSuffix { // as a gateway of v0.8.0 does
			api.NewProblem(http.StatusBadRequest, "the digest is %q", api.DigestSuffix).Write(writer)
			return
		}
		content, _ := io.ReadAll(request.Body)
		declaredDigest := request.Trailer.Get(api.DigestHeader)
		if request.ProtoMajor == 2 && declaredDigest != "" {
			panic(http.ErrAbortHandler) // as nginx does
		}
		_ = json.NewEncoder(writer).Encode(api.Video{SHA256: fmt.Sprintf("%x", sha256.Sum256(content)), Version: declaredDigest})
	}))
	proxy.EnableHTTP2, proxy.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	proxy.StartTLS()
	defer proxy.Close()
	proxy.Client().Transport.(*http.Transport).ExpectContinueTimeout = time.Minute
	for _, custom := range []*http.Client{nil, proxy.Client()} {
		uploader, err := New(Config{Gateways: []string{proxy.URL}, HTTPClient: custom})
		require.NoError(t, err)
		if custom == nil {
			for _, created := range []*http.Client{uploader.config.HTTPClient, uploader.trailerClient} {
				created.Transport.(*http.Transport).ExpectContinueTimeout = time.Minute
				created.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: proxy.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
			}
		}
		record, err := uploader.UploadStream(t.Context(), "clip", strings.NewReader("content"), UploadOptions{})
		if assert.NoError(t, err) {
			assert.Equal(t, custom == nil, record.Version != "", "the default client declares the digest")
		}
	}
}
