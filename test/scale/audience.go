package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const videoCount, segmentCount, segmentBytes = 200, 15, 8000

type storedVideo struct {
	playbackPath string
	content      []byte
}

// audience plays random videos through random gateways, without retries, and compares every byte.
type audience struct {
	gateways []string
	videos   []storedVideo
	sender   *http.Client

	mutex  sync.Mutex
	counts map[string]int
	err    error
}

func newAudience(ctx context.Context, started *localcluster.Cluster) (*audience, error) {
	connection, err := started.NewClient()
	if err != nil {
		return nil, err
	}
	a := &audience{gateways: started.Gateways, counts: map[string]int{}, sender: &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	for index := range videoCount {
		content := make([]byte, segmentCount*segmentBytes)
		cryptorand.Read(content)
		record, err := connection.Upload(ctx, fmt.Sprint("video-", index), bytes.NewReader(content), int64(len(content)), client.UploadOptions{SegmentBytes: segmentBytes})
		if err != nil {
			return nil, err
		}
		a.videos = append(a.videos, storedVideo{record.PlaybackPath, content})
	}
	return a, nil
}

func (a *audience) start(ctx context.Context, viewerCount int) {
	for range viewerCount {
		go func() {
			for wait.Sleep(ctx, rand.N(video.SegmentDuration)) {
				a.playVideo(ctx, a.gateways[rand.N(len(a.gateways))], a.videos[rand.N(len(a.videos))])
			}
		}()
	}
}

// playVideo plays from a random segment to the end, so that starts are spread over time.
func (a *audience) playVideo(ctx context.Context, gateway string, stored storedVideo) {
	startedAt := time.Now()
	presentation, err := client.LoadPresentation(ctx, stored.playbackPath, func(ctx context.Context, path string) ([]byte, string, error) {
		body, err := a.getBody(ctx, gateway+path)
		return body, path, err
	})
	if a.recordOutcome("starts", startedAt, err); err != nil {
		return
	}
	for index := rand.N(segmentCount); index < segmentCount; index++ {
		startedAt = time.Now()
		body, err := a.getBody(ctx, gateway+presentation.Tracks[0].Segments[index].Path)
		if err == nil && !bytes.Equal(body, stored.content[index*segmentBytes:][:segmentBytes]) {
			err = errIncorrect
		}
		if a.recordOutcome("segments", startedAt, err); !wait.Sleep(ctx, video.SegmentDuration) {
			return
		}
	}
}

var errIncorrect = errors.New("a segment differs from its upload")

func (a *audience) getBody(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := a.sender.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}

func (a *audience) recordOutcome(kind string, startedAt time.Time, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case errors.Is(err, errIncorrect):
		a.err = err
	case err != nil:
		a.counts[kind+" failed"]++
	case time.Since(startedAt) > 2*time.Second:
		a.counts[kind+" over 2 s"]++
	default:
		a.counts[kind]++
	}
}

// printCounts prints the outcomes since its last call. It returns an error once a segment was incorrect.
func (a *audience) printCounts(phaseName string) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	fmt.Printf("| %s | viewers | %v |\n", phaseName, a.counts)
	clear(a.counts)
	return a.err
}
