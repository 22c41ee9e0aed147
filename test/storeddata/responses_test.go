package storeddata_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
	"regexp"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

// unreferencedPaths are the files of each package that no playlist names.
var unreferencedPaths = []string{"poster.jpg", "hidden.jpg", "notes.txt"}

// gatewayClient sends plain HTTP requests, which every release understands.
type gatewayClient struct {
	t          require.TestingT
	url, token string
}

func (c gatewayClient) sendRequest(method, target string, body []byte) (status int, content []byte) {
	request, err := http.NewRequest(method, c.url+target, bytes.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, content
}

func (c gatewayClient) getBody(target string) []byte {
	status, content := c.sendRequest(http.MethodGet, target, nil)
	require.Equal(c.t, http.StatusOK, status, "%s: %.300s", target, content)
	return content
}

func (c gatewayClient) listVideos() []api.Video {
	var list api.VideoList
	require.NoError(c.t, json.Unmarshal(c.getBody("/v1/videos"), &list))
	return list.Videos
}

var uriPattern = regexp.MustCompile(`(?m)^([^#\s]\S*)|URI="([^"]+)"`)

func listURIs(playlist []byte) (uris []string) {
	for _, match := range uriPattern.FindAllSubmatch(playlist, -1) {
		uris = append(uris, string(match[1])+string(match[2]))
	}
	return uris
}

// readResponses describes the record, the source and every playlist and segment of each listed video.
func (c gatewayClient) readResponses(hasPublicFiles bool) map[string]string {
	responses := map[string]string{}
	addDigest := func(name, target string) []byte {
		content := c.getBody(target)
		responses[name] = fmt.Sprintf("%x", sha256.Sum256(content))
		return content
	}
	for _, record := range c.listVideos() {
		responses[record.ID] = fmt.Sprintln(record.Version, record.Size, record.SHA256, record.SegmentCount, record.DurationSeconds)
		addDigest(record.ID+" source", "/v1/videos/"+record.ID+"/source")
		var streamDirectory string
		for _, playlistURI := range listURIs(c.getBody(record.PlaybackPath)) {
			playlistPath := path.Join(path.Dir(record.PlaybackPath), playlistURI)
			streamDirectory = path.Dir(playlistPath)
			for _, uri := range listURIs(addDigest(record.ID+" "+path.Base(playlistPath), playlistPath)) {
				addDigest(record.ID+" "+path.Base(playlistPath)+" "+uri, path.Join(streamDirectory, uri))
			}
		}
		if hasPublicFiles && strings.HasPrefix(record.ID, "package") {
			for _, name := range unreferencedPaths {
				status, _ := c.sendRequest(http.MethodGet, path.Join(streamDirectory, name), nil)
				responses[record.ID+" "+name] = http.StatusText(status)
			}
		}
	}
	return responses
}
