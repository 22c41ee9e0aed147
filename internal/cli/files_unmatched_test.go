package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

func TestHideFailsForUnmatchedPath(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body any = api.PublicFiles{Unreferenced: []api.UnreferencedFile{{Path: "cafe\u0301.jpg", Public: true}, {Path: "stills/[1].jpg"}}}
		if request.Method == http.MethodPost {
			body = api.HiddenFiles{Hidden: []api.UnreferencedFile{{Path: "retained.jpg"}}}
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(body))
	}))
	defer gateway.Close()
	connection, err := client.New(client.Config{Gateways: []string{gateway.URL}, Token: "token"})
	require.NoError(t, err)
	hideListed := func(list string) error {
		path := filepath.Join(t.TempDir(), "list.tsv")
		require.NoError(t, os.WriteFile(path, []byte(list), 0o600))
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		return (&filesHideCommand{fileChange{From: file}}).Run(t.Context(), connection)
	}
	require.NoError(t, hideListed("film\tretained.jpg\nfilm\tstills/[1].jpg\nfilm\tstills\n"))
	assert.ErrorContains(t, hideListed("film\tretained.jpg\nfilm\tcaf\u00e9.jpg\n"), "1 failed")
	command := filesHideCommand{fileChange{Patterns: []string{"caf\u00e9.*"}, Selection: packageSelection{IDs: []string{"film"}}}}
	require.ErrorContains(t, command.Run(t.Context(), connection), "1 failed")
}

func TestHideAcceptsPathOfAnotherVersion(t *testing.T) {
	for name, body := range map[string]string{"retained": `{"versions": [{}, {}]}`, "expired": `{"has_predecessor": true, "versions": [{}]}`, "unlisted": `{"unlisted": true}`} {
		t.Run(name, func(t *testing.T) {
			var hiddenPatterns []string
			gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasSuffix(request.URL.Path, "/hidden-files") {
					var input api.PublicPatterns
					assert.NoError(t, json.NewDecoder(request.Body).Decode(&input))
					hiddenPatterns = append(hiddenPatterns, input.Patterns...)
				}
				_, _ = writer.Write([]byte(body))
			}))
			connection, err := client.New(client.Config{Gateways: []string{gateway.URL}, Token: "token"})
			require.NoError(t, err)
			command := filesHideCommand{fileChange{Patterns: []string{"caf\u00e9.jpg"}, Selection: packageSelection{IDs: []string{"film"}}}}
			assert.NoError(t, command.Run(t.Context(), connection))
			gateway.Close()
			require.Equal(t, []string{"caf\u00e9.jpg", "cafe\u0301.jpg"}, hiddenPatterns)
		})
	}
}

func TestHideOfReplacedVideoFailsForMisspelledPublicFile(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body any = api.PublicFiles{HasPredecessor: true, Unreferenced: []api.UnreferencedFile{
			{Path: "poster.jpg", Public: true}, {Path: "stills/take 12.jpg", Public: true}, {Path: "cafe\u0301.png", Public: true}, {Path: "notes.txt"},
		}}
		if request.Method == http.MethodPost {
			var input api.PublicPatterns
			assert.NoError(t, json.NewDecoder(request.Body).Decode(&input))
			if body = (api.HiddenFiles{}); slices.Contains(input.Patterns, "cafe\u0301.png") {
				body = api.HiddenFiles{Hidden: []api.UnreferencedFile{{Path: "cafe\u0301.png"}}}
			}
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(body))
	}))
	defer gateway.Close()
	connection, err := client.New(client.Config{Gateways: []string{gateway.URL}, Token: "token"})
	require.NoError(t, err)
	hideListed := func(listedPath string) error {
		path := filepath.Join(t.TempDir(), "list.tsv")
		require.NoError(t, os.WriteFile(path, []byte("film\t"+listedPath+"\n"), 0o600))
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		return (&filesHideCommand{fileChange{From: file}}).Run(t.Context(), connection)
	}
	for _, path := range []string{
		"poster.jpeg", "poster.png", "poster", "Poster.JPG ", "postr.jpg", "psoter.jpg", "posters.jpg", "pister.jpg", "film/poster.jpg",
		"take 12.jpg", "stills/take_12.jpg", "stils", "cafe.png",
	} {
		assert.ErrorContains(t, hideListed(path), "1 failed", path)
	}
	for _, path := range []string{"cover.jpg", "note.txt", "stills/take 13.jpg", "stills/take 21.jpg", "stills/take 120.jpg", "stills/other.jpg", "caf\u00e9.png"} {
		assert.NoError(t, hideListed(path), path)
	}
}
