package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/cli/command"
)

func TestInterruptedBatchFails(t *testing.T) {
	var ids []string
	for index := range 17 {
		ids = append(ids, fmt.Sprint("video-", index))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := writeEachVideo(ctx, &command.Connection{}, ids, "deleted", func(string) error { return nil })
	require.ErrorContains(t, err, "stopped before 1 videos, which are unchanged: video-16")
	err = (&videoArguments{IDs: ids[:2]}).printAvailabilities(ctx, func(context.Context, string) (*api.Availability, error) { return &api.Availability{}, nil })
	require.ErrorContains(t, err, "unchanged: video-1")
	require.NoError(t, writeEachVideo(ctx, &command.Connection{}, ids[:1], "deleted", func(string) error { return nil }))
}

func TestBatchContinuesAfterConflict(t *testing.T) {
	videoCount, failureCount, err := processVideos(t.Context(), nil, &packageSelection{IDs: []string{"full", "other"}}, func(_ context.Context, id string) (string, error) {
		if id == "full" {
			return "", api.NewProblem(http.StatusConflict, "the deny list is full")
		}
		return id, nil
	}, func(string) error { return nil })
	require.NoError(t, err)
	require.Equal(t, []int{2, 1}, []int{videoCount, failureCount})
}

func TestEraseFailsAfterUndelete(t *testing.T) {
	for _, purgedCount := range []int{0, 1} {
		err := (&DeleteCommand{IDs: []string{"film"}, Erase: true}).Run(t.Context(), connectWithoutRetries(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/trash/film" {
				assert.NoError(t, json.NewEncoder(writer).Encode(api.Purge{PurgedCount: purgedCount}))
			} else if request.Method == http.MethodGet {
				assert.NoError(t, json.NewEncoder(writer).Encode(api.Video{ID: "film"}))
			}
		}))
		require.ErrorContains(t, err, "is not erased", "purged_count=%d", purgedCount)
	}
}

func TestUndeleteByTimeNamesTheLaterDeletes(t *testing.T) {
	first, last := strings.Repeat("a", 32), strings.Repeat("b", 32)
	output, err := os.Create(t.TempDir() + "/stderr")
	require.NoError(t, err)
	defer func(stderr *os.File) { os.Stderr = stderr }(os.Stderr)
	os.Stderr = output
	undelete := &UndeleteCommand{Selection: trashSelection{DeletedBy: "script"}}
	require.NoError(t, undelete.Run(t.Context(), connectWithoutRetries(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"videos": [{"id": "pilot", "version": %q, "deleted_at": %q}, {"id": "pilot", "version": %q}]}`, last, time.Now().Format(time.RFC3339), first)
	})))
	warning, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	require.Regexp(t, "version "+first+" is restored.*"+last+" stay in the trash", string(warning))
}

func TestLongPublishListIsSentLiterally(t *testing.T) {
	files, list := api.PublicFiles{VideoID: "film", Version: "v1"}, ""
	for index := range patternBatchSize + 1 {
		files.Unreferenced = append(files.Unreferenced, api.UnreferencedFile{Path: fmt.Sprintf("thumbnails/%04d.jpg", index), Denied: true})
		list += "film\t" + files.Unreferenced[index].Path + "\n"
	}
	path := t.TempDir() + "/list.tsv"
	require.NoError(t, os.WriteFile(path, []byte(list), 0o600))
	input, err := os.Open(path)
	require.NoError(t, err)
	defer input.Close()
	var patternCount atomic.Int64
	publish := &filesPublishCommand{Change: fileChange{From: input, Selection: packageSelection{Connection: command.Connection{JSON: true}}}}
	require.NoError(t, publish.Run(t.Context(), connectWithoutRetries(t, func(writer http.ResponseWriter, request *http.Request) {
		var update api.PublicFilesUpdate
		if request.Method == http.MethodGet {
			assert.NoError(t, json.NewEncoder(writer).Encode(files))
		} else if assert.NoError(t, json.NewDecoder(request.Body).Decode(&update)) {
			patternCount.Add(int64(len(update.Patterns)))
		}
	})))
	require.EqualValues(t, len(files.Unreferenced), patternCount.Load())
}
