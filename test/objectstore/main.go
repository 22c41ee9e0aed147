// Command objectstore plays a scenario against an object store that holds one object for each
// segment and playlist. The bucket must allow anonymous reads and writes.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"time"

	"github.com/alecthomas/kong"
	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/viewer"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

const concurrentUploads = 16

type options struct {
	Action   string         `arg:"" enum:"upload,play" help:"upload the catalog, or play and print a report for 'vodstore bench merge'."`
	Scenario string         `arg:"" help:"Scenario file."`
	Set      []string       `sep:"none" help:"YAML that overrides keys of the file."`
	Endpoint []string       `required:"" help:"URLs of the store's servers."`
	Bucket   string         `default:"video" help:"Name of the bucket."`
	Shard    workload.Shard `default:"0/1" help:"Part of the videos or of the viewers, as INDEX/COUNT."`
	StartAt  time.Time      `help:"RFC 3339 time of the preroll, the same for all shards."`
}

func main() {
	var o options
	parser := kong.Parse(&o)
	s, err := scenario.Load(o.Scenario, o.Set...)
	parser.FatalIfErrorf(err)
	run := o.playScenario
	if o.Action == "upload" {
		run = o.uploadCatalog
	}
	parser.FatalIfErrorf(run(context.Background(), s))
}

func (o *options) uploadCatalog(ctx context.Context, s *scenario.Scenario) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentUploads)
	for _, video := range o.Shard.SelectVideos(workload.New(s).Videos) {
		for _, file := range video.ListFiles() {
			url := o.Endpoint[rand.N(len(o.Endpoint))] + path.Join("/", o.Bucket, video.ID, file.Path)
			group.Go(func() error {
				_, err := backoff.Retry(ctx, func() (any, error) { return nil, putObject(ctx, url, file.Generate()) }, backoff.WithMaxTries(5))
				return err
			})
		}
	}
	return group.Wait()
}

func putObject(ctx context.Context, url string, content []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("PUT %s: status %d, expected 200", url, response.StatusCode)
	}
	return nil
}

func (o *options) playScenario(ctx context.Context, s *scenario.Scenario) error {
	generated := workload.New(s)
	sessions := generated.ListSessions(o.Shard, s.Duration+viewer.Grace)
	s.Cluster.Policy = "object-store"
	audience := viewer.Audience{
		Scenario: s, Gateways: o.Endpoint, PlaybackPaths: map[string]string{}, Recorder: report.NewRecorder(s, o.Shard.Index, o.Shard.Count),
		Clock: viewer.Clock{Origin: time.Now().Add(max(0, time.Until(o.StartAt)) + s.Preroll + s.Warmup)},
	}
	for _, video := range generated.Videos {
		audience.PlaybackPaths[video.ID] = path.Join("/", o.Bucket, video.ID, workload.MultivariantPath)
	}
	audience.Play(ctx, sessions)
	return json.NewEncoder(os.Stdout).Encode(audience.Recorder.Report())
}
