package playback

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func newLinkServer(t *testing.T) *Server {
	store := memoryetcd.Start(t, 1).Connect()
	getKeys := func() signing.Keys { return signing.Keys{"key"} }
	return &Server{Config: Config{Catalog: store, GetSigningKeys: getKeys, GetAcceptedKeys: getKeys}, files: newFileAccess(store, nil)}
}

func commitPublicVersion(t *testing.T, server *Server) *video.Record {
	require.NoError(t, catalogtest.Commit(t.Context(), server.Catalog, catalogtest.NewRecord("film", 1)))
	require.NoError(t, server.Catalog.SetPublicPatterns(t.Context(), "film", video.Precondition{}, []string{"poster.jpg"}))
	record, _, err := server.Catalog.ListVersions(t.Context(), "film")
	require.NoError(t, err)
	return record
}

func requestLink(server *Server, method, linkPath, headerName string, record *video.Record) (*httptest.ResponseRecorder, error) {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(method, linkPath, nil)
	request.Header.Set(headerName, record.Version.FormatEntityTag())
	return recorder, server.serveDirectLink(recorder, request)
}

func TestOpenResponseIsNotApprovedWithoutManifest(t *testing.T) {
	credentials := transporttest.CreateCredentials(t)
	synctest.Test(t, func(t *testing.T) {
		server, reader := newLinkServer(t), fetch.NewReader(fetch.Config{Credentials: credentials})
		defer reader.Close()
		server.Versions = versions.NewTable(server.Catalog, reader, 1<<20, nil)
		record := commitPublicVersion(t, server)
		require.NoError(t, server.Catalog.SetPublicPatterns(t.Context(), "film", video.Precondition{}, []string{"*"}))
		_, err := requestLink(server, http.MethodHead, server.signFilePath(record, "content.key", linkTerms{}), openResponseHeader, record)
		time.Sleep(2 * time.Minute) // The read outlasts the request.
		var problem *api.Problem
		require.ErrorAs(t, err, &problem)
		require.Equal(t, http.StatusServiceUnavailable, problem.Status)
	})
}

func TestOnlyTakedownEndsOpenFileLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newLinkServer(t)
		record := commitPublicVersion(t, server)
		linkPath := server.signFilePath(record, "poster.jpg", linkTerms{expiresAt: time.Now().Add(time.Second)})
		requireStatus := func(expected int, method string, record *video.Record) {
			t.Helper()
			recorder, err := requestLink(server, method, linkPath, "Vodstore-Open-Response", record)
			if expected == http.StatusNoContent {
				require.NoError(t, err)
				require.Equal(t, expected, recorder.Code)
				return
			}
			var problem *api.Problem
			require.ErrorAs(t, err, &problem)
			require.Equal(t, expected, problem.Status)
		}
		time.Sleep(time.Minute)
		requireStatus(http.StatusNoContent, http.MethodHead, record)
		requireStatus(http.StatusForbidden, http.MethodGet, record)
		replacement := commitPublicVersion(t, server)
		requireStatus(http.StatusNoContent, http.MethodHead, record)
		requireStatus(http.StatusNotFound, http.MethodHead, &video.Record{})

		require.NoError(t, server.Catalog.EditPublicPatterns(t.Context(), "film", video.Precondition{}, func(_ context.Context, versions []catalog.VersionPatterns) error {
			versions[1].Patterns = []string{}
			return nil
		}))
		requireStatus(http.StatusNotFound, http.MethodHead, record)
		requireStatus(http.StatusNoContent, http.MethodHead, replacement)
		server.GetAcceptedKeys = func() signing.Keys { return signing.Keys{"other"} }
		requireStatus(http.StatusForbidden, http.MethodHead, replacement)
	})
}

func TestFileLinkIsNotCachedBeyondExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newLinkServer(t)
		record := commitPublicVersion(t, server)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1500 * time.Millisecond)))
		for expiresAt, expected := range map[time.Time]string{
			{}:                              "public, max-age=300, s-maxage=8",
			time.Now().Add(time.Minute):     "public, max-age=59, s-maxage=8",
			time.Now().Add(3 * time.Second): "public, max-age=2, s-maxage=2",
		} {
			recorder, err := requestLink(server, http.MethodGet, server.signFilePath(record, "poster.jpg", linkTerms{expiresAt: expiresAt}), "If-None-Match", record)
			require.NoError(t, err)
			require.Equal(t, expected, recorder.Header().Get("Cache-Control"))
		}
	})
}

func TestFileOfPurgedVersionIsLookedUpAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newLinkServer(t)
		replaced := &video.Placement{Record: *commitPublicVersion(t, server)}
		require.NoError(t, catalogtest.Commit(t.Context(), server.Catalog, catalogtest.NewRecord("film", 1)))
		require.NoError(t, server.Catalog.PurgeVersion(t.Context(), replaced.Reference()))
		require.ErrorIs(t, server.checkFileIsPublic(t.Context(), replaced, "poster.jpg"), catalog.ErrVersionNotFound)

		current, err := server.Catalog.GetVideo(t.Context(), "film")
		require.NoError(t, err)
		var problem *api.Problem
		require.ErrorAs(t, server.checkFileIsPublic(t.Context(), current, "poster.jpg"), &problem)
		require.Equal(t, http.StatusNotFound, problem.Status)
	})
}

func TestLinkOfAThumbnailTrackCoversOnlyImages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newLinkServer(t)
		record := commitPublicVersion(t, server)
		isValid := func(linkedName, requestedName string) bool {
			link, _ := parseDirectLink(strings.Replace(server.signFilePath(record, linkedName, linkTerms{}), linkedName, requestedName, 1))
			_, err := server.verifyDirectLink(&link, time.Now())
			return err == nil
		}
		require.False(t, isValid("a/track.vtt", "a/sprite.jpg"), "a gateway of v0.7.0 may be running")
		server.Catalog.NewNodeWatcher(func([]cluster.Node) {}).Refresh(t.Context())
		for name, expected := range map[string]bool{"a/track.vtt": true, "a/sprite.jpg": true, "b.WEBP": true, "a/other.vtt": false, "content.key": false} {
			require.Equal(t, expected, isValid("a/track.vtt", name), name)
		}
		require.False(t, isValid("poster.jpg", "sprite.jpg"))

		link, _ := parseDirectLink(server.signFilePath(record, "track.vtt", linkTerms{}))
		trackToken, imagesToken, _ := strings.Cut(link.token, ".")
		for _, link.name = range []string{"track.vtt", "sprite.jpg"} {
			for _, link.token = range []string{trackToken + ".A", "." + imagesToken, imagesToken + "." + imagesToken} {
				_, err := server.verifyDirectLink(&link, time.Now())
				require.Error(t, err, link)
			}
		}
	})
}
