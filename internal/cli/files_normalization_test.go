package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
)

func TestHideSelectsEquivalentNames(t *testing.T) {
	const composed, decomposed = "\u00e4.jpg", "a\u0308.jpg"
	for name, test := range map[string]struct {
		pattern                     string
		selectsAll, isUnlisted      bool
		current, retained, expected []string
	}{
		"AllVideos":       {pattern: composed, selectsAll: true, current: []string{decomposed, "a.jpg"}, expected: []string{decomposed}},
		"RetainedVersion": {pattern: composed, current: []string{composed}, retained: []string{decomposed}, expected: []string{composed, decomposed}},
		"CurrentVersion":  {pattern: composed, current: []string{decomposed}, retained: []string{composed}, expected: []string{composed, decomposed}},
		"DistinctFiles":   {pattern: composed, current: []string{composed, decomposed}, expected: []string{composed}},
		"CharacterClass":  {pattern: "[\u00e4]*", isUnlisted: true, current: []string{composed, "a.jpg", "[a\u0308].jpg"}, expected: []string{composed, "[a\u0308].jpg"}},
		"TextBesideClass": {pattern: "[b\u00e4]" + composed, selectsAll: true, current: []string{"a" + decomposed, "b" + decomposed}, expected: []string{"b" + decomposed}},
		"ASCIIClass":      {pattern: "[12]" + composed, isUnlisted: true, current: []string{"1" + decomposed}, expected: []string{"1" + decomposed}},
	} {
		t.Run(name, func(t *testing.T) {
			var hiddenPaths []string
			mux := http.NewServeMux()
			mux.HandleFunc("GET /v1/videos", func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = writer.Write([]byte(`{"videos": [{"id": "film"}]}`))
			})
			mux.HandleFunc("GET /v1/videos/film/public-files", func(writer http.ResponseWriter, _ *http.Request) {
				var files api.PublicFiles
				for _, path := range test.current {
					files.Unreferenced = append(files.Unreferenced, api.UnreferencedFile{Path: path})
				}
				assert.NoError(t, json.NewEncoder(writer).Encode(files))
			})
			mux.HandleFunc("POST /v1/videos/film/hidden-files", func(writer http.ResponseWriter, request *http.Request) {
				var input api.PublicPatterns
				assert.NoError(t, json.NewDecoder(request.Body).Decode(&input))
				selected, err := video.ParsePublicFiles(input.Patterns)
				assert.NoError(t, err)
				result := api.HiddenFiles{Unlisted: test.isUnlisted}
				for _, path := range slices.Concat(test.current, test.retained) {
					if selected.Contains(path) {
						hiddenPaths, result.Hidden = append(hiddenPaths, path), append(result.Hidden, api.UnreferencedFile{Path: path})
					}
				}
				assert.NoError(t, json.NewEncoder(writer).Encode(result))
			})
			gateway := httptest.NewServer(mux)
			connection, err := client.New(client.Config{Gateways: []string{gateway.URL}, Token: "token"})
			require.NoError(t, err)
			command := filesHideCommand{fileChange{Patterns: []string{test.pattern}, All: test.selectsAll}}
			if !test.selectsAll {
				command.Change.Selection.IDs = []string{"film"}
			}
			assert.NoError(t, command.Run(t.Context(), connection))
			gateway.Close()
			require.Equal(t, test.expected, hiddenPaths)
		})
	}
}

func TestHideReadsItsJSONOutputAfterTheLastChange(t *testing.T) {
	var methods []string
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		methods = append(methods, request.Method)
		assert.NoError(t, json.NewEncoder(writer).Encode(api.PublicFiles{Unreferenced: []api.UnreferencedFile{{Path: "\u00e4.jpg"}}}))
	}))
	connection, err := client.New(client.Config{Gateways: []string{gateway.URL}, Token: "token"})
	require.NoError(t, err)
	command := filesHideCommand{fileChange{Patterns: []string{"\u00e4*"}}}
	command.Change.Selection.IDs, command.Change.Selection.JSON = []string{"film"}, true
	assert.NoError(t, command.Run(t.Context(), connection))
	gateway.Close()
	require.Equal(t, http.MethodGet, methods[len(methods)-1])
}
