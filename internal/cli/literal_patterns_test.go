package cli

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/upload"
	"github.com/sovira/vodstore/internal/format/video"
)

func listPublicFiles(paths []string) (files []api.UnreferencedFile) {
	for _, filePath := range paths {
		files = append(files, api.UnreferencedFile{Path: filePath, Public: true})
	}
	return files
}

func TestPatternSelectsBracketedName(t *testing.T) {
	paths := []string{"caf\u00e9 [x].jpg", "cuts [2027]/a.jpg", `old\b.jpg`, "still1.jpg", "still2.jpg", "still[1].jpg"}
	listing, directory := api.PublicFiles{Revision: api.InitialRevision}, t.TempDir()
	for _, filePath := range paths {
		listing.Unreferenced = append(listing.Unreferenced, api.UnreferencedFile{Path: filePath})
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, filePath)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, filePath), []byte("x"), 0o600))
	}
	job := upload.NewJob(&discovery.Title{ID: "film"}, directory, nil)
	requestedPatterns := make(chan []string, 10)
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		var result any = listing
		if patterns := request.URL.Query()["public"]; patterns != nil {
			result = api.Video{SHA256: fmt.Sprintf("%x", sha256.Sum256(body))}
			requestedPatterns <- patterns
		} else if request.Method != http.MethodGet {
			var input api.PublicPatterns
			assert.NoError(t, json.Unmarshal(body, &input))
			if unmatched := listUnmatchedPatterns(input.Patterns, listPublicFiles(paths)); request.Method == http.MethodPost && len(unmatched) > 0 {
				writer.Header().Set("Content-Type", "application/problem+json")
				writer.WriteHeader(http.StatusUnprocessableEntity)
				result = api.Problem{Status: http.StatusUnprocessableEntity, Detail: "nothing was hidden", Unmatched: unmatched}
			} else {
				requestedPatterns <- input.Patterns
			}
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(result))
	}))
	defer gateway.Close()
	connection, err := client.New(client.Config{Gateways: []string{gateway.URL}, Token: "token"})
	require.NoError(t, err)
	listSelected := func(selected *video.PublicFiles) []string {
		return slices.DeleteFunc(slices.Clone(paths), func(filePath string) bool { return !selected.Contains(filePath) })
	}
	listRequested := func(commandErr error) []string {
		require.NoError(t, commandErr)
		var patterns []string
		for len(requestedPatterns) > 0 {
			patterns = append(patterns, <-requestedPatterns...)
		}
		selected, err := video.ParsePublicFiles(patterns)
		require.NoError(t, err)
		return listSelected(selected)
	}
	display := command.StartProgress(t.Context(), false)
	defer display.Stop()
	for pattern, expected := range map[string]struct{ published, hidden []string }{
		"caf\u00e9 [x].jpg": {paths[:1], paths[:1]},
		"cuts [2027]":       {paths[1:2], paths[1:2]},
		"cuts [2027]/*.jpg": {paths[1:2], paths[1:2]},
		`old\b.jpg`:         {paths[2:3], paths[2:3]},
		"still[12].jpg":     {paths[3:5], paths[3:5]},
		"still[1].jpg":      {paths[5:], paths[5:]},
		`still\[1].jpg`:     {paths[5:], paths[5:]},
	} {
		patterns := []string{pattern}
		change := fileChange{Patterns: patterns, Selection: packageSelection{IDs: []string{"film"}}}
		assert.Equal(t, expected.hidden, listRequested((&filesHideCommand{change}).Run(t.Context(), connection)), "hide %s", pattern)
		assert.Equal(t, expected.published, listRequested((&filesPublishCommand{change}).Run(t.Context(), connection)), "publish %s", pattern)
		assert.Equal(t, expected.published, listRequested(upload.PublishAfterSkip(t.Context(), connection, &api.Video{ID: "film"}, patterns)), "skipped upload %s", pattern)
		input, err := job.OpenSource()
		require.NoError(t, err)
		_, err = (&upload.Command{Public: patterns, ResumableBytes: 1 << 20}).SendSource(t.Context(), connection, display, job, input, client.Precondition{})
		assert.Equal(t, expected.published, listRequested(err), "upload %s", pattern)
	}
}
