package operations_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// newInterruptedClient returns a client that loses the response to its first request with method, calls
// interleave, and then cannot reach that gateway.
func (f *fixture) newInterruptedClient(t *testing.T, method string, interleave func()) *client.Client {
	failedHost := ""
	transport := roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if request.URL.Host == failedHost {
			return nil, errors.New("unreachable")
		}
		response, err := http.DefaultTransport.RoundTrip(request)
		if err != nil || failedHost != "" || request.Method != method {
			return response, err
		}
		failedHost = request.URL.Host
		interleave()
		return nil, errors.Join(io.ErrUnexpectedEOF, response.Body.Close())
	})
	connection, err := client.New(client.Config{Gateways: f.cluster.Gateways, Token: f.cluster.Token, HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	return connection
}

func (f *fixture) requireVersionOrder(t *testing.T, expected ...*api.Video) {
	t.Helper()
	list, err := f.client.ListVersions(t.Context(), expected[0].ID)
	require.NoError(t, err)
	require.Len(t, list.Versions, len(expected))
	for index, record := range expected {
		require.Equal(t, record.Version, list.Versions[index].Version)
	}
}

func TestRetriedWritesTakeEffectOnce(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 2}), t.Context()
	uploadVersion := func(t *testing.T, id string) *api.Video {
		record, _ := f.uploadSynthetic(t, id)
		return record
	}
	var later *api.Video

	t.Run("Delete", func(t *testing.T) {
		first := uploadVersion(t, "delete")
		connection := f.newInterruptedClient(t, http.MethodDelete, func() { later = uploadVersion(t, first.ID) })
		require.NoError(t, connection.DeleteVideo(ctx, first.ID))
		f.requireVersionOrder(t, later)
		require.NoError(t, f.newInterruptedClient(t, http.MethodDelete, func() {}).DeleteVideoIf(ctx, first.ID, client.Precondition{IfVersion: later.Version}))
	})
	t.Run("Upload", func(t *testing.T) {
		for _, method := range []string{http.MethodPut, http.MethodPatch} {
			for _, isConditional := range []bool{false, true} {
				first, options := uploadVersion(t, "upload"), client.UploadOptions{SegmentBytes: segmentBytes}
				if isConditional {
					options.Precondition.IfVersion = first.Version
				}
				connection := f.newInterruptedClient(t, method, func() { require.NoError(t, f.client.DeleteVideo(ctx, first.ID)) })
				var record *api.Video
				var err error
				if source := strings.NewReader("content"); method == http.MethodPut {
					record, err = connection.Upload(ctx, first.ID, source, source.Size(), options)
				} else {
					record, err = connection.UploadResumable(ctx, first.ID, source, source.Size(), client.ResumableOptions{UploadOptions: options})
				}
				require.NoError(t, err)
				require.NotNil(t, record.Replaced)
				require.Equal(t, first.Version, record.Replaced.Version)
				require.Equal(t, http.StatusNotFound, f.callAPI(t, http.MethodGet, "/v1/videos/upload", "").status)
			}
		}
	})
	t.Run("Warnings", f.testRepeatedUploadHasSameWarnings)
	t.Run("Purge", func(t *testing.T) {
		_, second := uploadVersion(t, "purge"), uploadVersion(t, "purge")
		purge, err := f.newInterruptedClient(t, http.MethodDelete, func() { later = uploadVersion(t, "purge") }).PurgeVersions(ctx, "purge", client.Precondition{})
		require.NoError(t, err)
		require.Equal(t, 1, purge.PurgedCount)
		f.requireVersionOrder(t, later, second)
		purge, err = f.newInterruptedClient(t, http.MethodDelete, func() {}).PurgeVersion(ctx, "purge", second.Version)
		require.NoError(t, err)
		require.Equal(t, 1, purge.PurgedCount)
	})
	t.Run("Rollback", func(t *testing.T) {
		first, second := uploadVersion(t, "rollback"), uploadVersion(t, "rollback")
		record, err := f.newInterruptedClient(t, http.MethodPost, func() { later = uploadVersion(t, first.ID) }).RollBack(ctx, first.ID, first.Version, client.Precondition{})
		require.NoError(t, err)
		require.Equal(t, second.Version, record.Replaced.Version)
		f.requireVersionOrder(t, later, first, second)
	})
	t.Run("Tracks", func(t *testing.T) {
		demo, subtitles := bytes.NewReader(media.GenerateDemo()), strings.NewReader("WEBVTT\n\n00:00.000 --> 00:01.000\nText\n")
		first, err := f.client.Upload(ctx, "tracks", demo, demo.Size(), client.UploadOptions{})
		require.NoError(t, err)
		addTrack := func(connection *client.Client) *api.Video {
			record, err := connection.AddTrack(ctx, first.ID, "en.vtt", subtitles, subtitles.Size(), client.Precondition{})
			require.NoError(t, err)
			return record
		}
		added := addTrack(f.newInterruptedClient(t, http.MethodPut, func() {}))
		removed, err := f.newInterruptedClient(t, http.MethodDelete, func() { later = addTrack(f.client) }).DeleteTrack(ctx, first.ID, "en.vtt", client.Precondition{})
		require.NoError(t, err)
		f.requireVersionOrder(t, later, removed, added, first)
	})
	t.Run("PublicFiles", func(t *testing.T) {
		uploadVersion(t, "files")
		connection := f.newInterruptedClient(t, http.MethodPut, func() { require.NoError(t, f.client.SetPublicFiles(ctx, "files", nil, client.Precondition{})) })
		require.NoError(t, connection.SetPublicFiles(ctx, "files", []string{"*"}, client.Precondition{}))
		files, err := f.client.GetPublicFiles(ctx, "files")
		require.NoError(t, err)
		require.Empty(t, files.Patterns)
	})
	t.Run("Premiere", func(t *testing.T) {
		uploadVersion(t, "premiere")
		connection := f.newInterruptedClient(t, http.MethodPut, func() { require.NoError(t, f.client.CancelPremiere(ctx, "premiere")) })
		require.NoError(t, connection.AnnouncePremiere(ctx, "premiere", api.Premiere{StartsAt: time.Now().Add(time.Hour), ExpectedViewers: 1}))
		_, err := f.client.GetPremiere(ctx, "premiere")
		require.True(t, client.HasStatus(err, http.StatusNotFound), "error: %v", err)
	})
	t.Run("Maintenance", func(t *testing.T) {
		var committedAt time.Time
		started, err := f.newInterruptedClient(t, http.MethodPut, func() {
			committedAt = time.Now()
			time.Sleep(2 * time.Second)
		}).StartNodeMaintenance(ctx, uploadVersion(t, "maintenance").Fragments[0][0], time.Hour)
		require.NoError(t, err)
		require.Less(t, started.Until.Sub(committedAt), time.Hour+time.Second)
	})
	t.Run("RefusalIsFinal", func(t *testing.T) {
		uploadVersion(t, "refusal")
		options := client.UploadOptions{SegmentBytes: segmentBytes, Precondition: client.Precondition{IfAbsent: true}}
		connection := f.newInterruptedClient(t, http.MethodPut, func() { require.NoError(t, f.client.DeleteVideo(ctx, "refusal")) })
		_, err := connection.Upload(ctx, "refusal", strings.NewReader("a"), 1, options)
		require.True(t, client.HasStatus(err, http.StatusPreconditionFailed), "error: %v", err)
	})
	t.Run("DotSegment", func(t *testing.T) {
		record := uploadVersion(t, "dots")
		request, err := http.NewRequestWithContext(ctx, http.MethodDelete, f.cluster.Gateways[0]+"/v1/videos/dots/tracks/..", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+f.cluster.Token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusBadRequest, response.StatusCode)
		f.requireVersionOrder(t, record)
	})
}
