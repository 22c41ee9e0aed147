package cluster_test

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// buildIrregularTransportStream has two keyframes, of which the second lacks the parameter sets.
func buildIrregularTransportStream() (stream []byte) {
	const pesHeader = "\x21\x10\x00\x00\x01\xe0\x00\x00\x80\x80\x05\x21\x00"
	for _, packet := range []string{
		"\x00\x10\x00\x00\xb0\x0d\x00\x01\xc1\x00\x00\x00\x01\xe0\x20",
		"\x20\x10\x00\x02\xb0\x12\x00\x01\xc1\x00\x00\xe0\x21\xf0\x00\x1b\xe0\x21\xf0\x00",
		pesHeader + "\x01\x00\x01\x00\x00\x01\x67\x64\x00\x1e\x80\x00\x00\x01\x68\x80\x00\x00\x01\x65",
		pesHeader + "\x03\x00\x01\x00\x00\x01\x65",
	} {
		stream = append(stream, "\x47\x40"+packet+strings.Repeat("\xff", 186-len(packet))...)
	}
	return stream
}

func TestSourceFormatAndPartOrder(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	t.Run("RepeatedPartKeepsItsPosition", func(t *testing.T) {
		h.send(t, http.MethodPut, "/v1/videos/title", media.GenerateDemo()).requireStatus(t, http.StatusCreated)
		for _, name := range []string{"de.vtt", "en.vtt", "de.vtt"} {
			h.send(t, http.MethodPut, "/v1/videos/title/tracks/"+name, []byte("WEBVTT\n")).requireStatus(t, http.StatusOK)
		}
		require.Regexp(t, "main.mp4.*de.vtt.*en.vtt", string(h.send(t, http.MethodGet, "/v1/videos/title/tracks", nil).body))
	})
	t.Run("LargeEditOutlastsContinuousSmallOnes", func(t *testing.T) {
		h.send(t, http.MethodPut, "/v1/videos/contended", media.GenerateDemo()).requireStatus(t, http.StatusCreated)
		ctx, stopEdits := context.WithCancel(t.Context())
		var edits sync.WaitGroup
		defer edits.Wait()
		defer stopEdits()
		for range 2 {
			edits.Go(func() {
				for ctx.Err() == nil {
					assert.Equal(t, http.StatusOK, h.selectGateway(1).send(t, http.MethodPut, "/v1/videos/contended/tracks/de.vtt", []byte("WEBVTT\n")).status)
				}
			})
		}
		large := append(bytes.Clone(media.GenerateDemo()), mp4.BuildBox("free", make([]byte, 20<<20))...)
		h.send(t, http.MethodPut, "/v1/videos/contended/tracks/large.mp4", large).requireStatus(t, http.StatusOK)
	})
	t.Run("MovieWithoutFileTypeBoxHasALink", func(t *testing.T) {
		h.send(t, http.MethodPut, "/v1/videos/movie", bytes.Replace(media.GenerateDemo(), []byte("ftyp"), []byte("free"), 1)).requireStatus(t, http.StatusCreated)
		h.send(t, http.MethodGet, "/v1/videos/movie/link?type=mp4", nil).requireStatus(t, http.StatusOK)
	})
	t.Run("RemuxedTransportStreamHasNoParts", func(t *testing.T) {
		h.send(t, http.MethodPut, "/v1/videos/stream", buildIrregularTransportStream()).requireStatus(t, http.StatusCreated)
		h.send(t, http.MethodPut, "/v1/videos/stream/tracks/de.vtt", []byte("WEBVTT\n")).requireStatus(t, http.StatusConflict)
		h.send(t, http.MethodGet, "/v1/videos/stream/link?type=mp4", nil).requireStatus(t, http.StatusConflict)
	})
}
