package faults_test

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing/fstest"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	posterName = "poster.jpg"
	// The publisher edits activePackageCount packages, each in maxPackageRounds rounds. More writes of unknown outcome
	// would make the linearizability check slow.
	activePackageCount, maxPackageRounds = 8, 5
)

// buildPackage returns an HLS package whose only unreferenced file has the bytes of poster.
func buildPackage(poster []byte) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	if err := errors.Join(writer.AddFS(fstest.MapFS{
		"master.m3u8": {Data: []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=2000\nmedia.m3u8\n")},
		"media.m3u8":  {Data: []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n")},
		"0.ts":        {Data: contentPool()[:1000]},
		posterName:    {Data: poster},
	}), writer.Close()); err != nil {
		panic(err)
	}
	return archive.Bytes()
}

// publishedPackage is a video with two versions, each uploaded with a public poster of its own.
type publishedPackage struct {
	id, linkPath string
	versions     []string
	roundCount   int
}

// runPublisher races hides, publishes and rollbacks until ctx ends. It keeps reading the packages that it no longer edits,
// so that a fault that undoes an earlier write shows.
func (w *workload) runPublisher(ctx context.Context) {
	var packages recorder[*publishedPackage]
	var group sync.WaitGroup
	for index := range activePackageCount {
		group.Go(func() {
			var active *publishedPackage
			for random := newRandom("publisher", index); ctx.Err() == nil; wait.Sleep(ctx, drawDuration(random, 0, 6*time.Second)) {
				if active == nil || active.roundCount == maxPackageRounds {
					if active = w.uploadPackage(random); active == nil {
						continue
					}
					packages.add(active)
				}
				var writers sync.WaitGroup
				for range 1 + random.IntN(2) {
					writerRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
					writers.Go(func() { w.editPackage(writerRandom, active) })
				}
				writers.Wait()
				active.roundCount++
				w.readPoster(chooseOne(random, w.gateways), chooseOne(random, packages.list()))
			}
		})
	}
	group.Wait()
	for index, published := range packages.list() {
		w.readPoster(w.gateways[index%len(w.gateways)], published)
	}
}

// uploadPackage returns nil after a failure.
func (w *workload) uploadPackage(random *rand.Rand) *publishedPackage {
	published, gateway := &publishedPackage{id: w.newID(editedPurpose + "-package")}, chooseOne(random, w.gateways)
	for range 2 {
		sent := w.newContent(2000, 0)
		sent.IsPoster = true
		record := w.upload(gateway, published.id, sent)
		if record == nil {
			return nil
		}
		published.versions = append(published.versions, record.Version)
	}
	next := operation{Kind: kindLink, ID: published.id, Gateway: gateway}
	w.send(next, http.MethodGet, "/v1/videos/"+published.id+"/link?type=file&file="+posterName, nil, func(result *operation, _ http.Header, body []byte) {
		var link api.Link
		if err := json.Unmarshal(body, &link); err != nil {
			result.Error = err.Error()
		}
		published.linkPath = link.Path
	})
	if published.linkPath == "" {
		return nil
	}
	return published
}

// editPackage sends one random write, and then requests the poster from every gateway.
func (w *workload) editPackage(random *rand.Rand, published *publishedPackage) {
	next := operation{ID: published.id, Gateway: chooseOne(random, w.gateways), Kind: chooseOne(random, []operationKind{kindHide, kindPublish, kindRollback})}
	switch next.Kind {
	case kindHide:
		w.send(next, http.MethodPost, "/v1/videos/"+next.ID+"/hidden-files", []byte(`{"patterns": ["`+posterName+`"]}`), nil)
	case kindPublish:
		w.send(next, http.MethodPut, "/v1/videos/"+next.ID+"/public-files", []byte(`{"patterns": ["`+posterName+`"], "additive": true}`), nil)
	default:
		next.Version = chooseOne(random, published.versions)
		w.sendForRecord(next, http.MethodPost, "/versions/"+next.Version+"/rollback", nil)
	}
	var readers sync.WaitGroup
	for _, gateway := range w.gateways {
		readers.Go(func() { w.readPoster(gateway, published) })
	}
	readers.Wait()
}

// readPoster does not use the proxy, which may cache the response to a file link for 8 s.
func (w *workload) readPoster(gateway string, published *publishedPackage) {
	w.sendRequest(operation{Kind: kindFile, ID: published.id, Gateway: gateway}, w.newRequest(http.MethodGet, gateway+published.linkPath, nil), hashBody)
}

func (o *operation) isHiddenFileRefusal() bool {
	return o.Kind == kindFile && o.Status == http.StatusNotFound && strings.Contains(o.Error, "has no public file")
}

// findPosterUpload returns the upload of the poster that read has received, or nil.
func (c *checker) findPosterUpload(read *operation) *operation {
	for _, write := range c.byID[read.ID] {
		if write.Content.IsPoster && matchesBody(read, write.Content.getPoolBytes()) {
			return write
		}
	}
	return nil
}
