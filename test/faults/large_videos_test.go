package faults_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
)

// With gatewayMemory, responses move to files beyond 16 MiB, which slowViewerCount large segments exceed.
const (
	gatewayMemory   = "1GiB"
	slowViewerCount = 16
)

// largeVideo is an acknowledged upload of one of mediaFiles.
type largeVideo struct {
	record *api.Video
	file   *mediaFile
}

func chooseMediaName(random *rand.Rand) string {
	return chooseOne(random, slices.Sorted(maps.Keys(mediaFiles)))
}

func (w *workload) newID(purpose string) string {
	return fmt.Sprintf("%s%s-%d", w.prefix, purpose, w.uploadCount.Add(1))
}

// replaceLargeVideo uploads a media file under a new ID, and deletes its previous upload. Sometimes
// an overwrite follows whose client disconnects when the gateway is already storing it.
func (w *workload) replaceLargeVideo(random *rand.Rand, name string) {
	upload := w.upload
	if random.IntN(2) == 0 {
		upload = func(gateway, id string, sent content) *api.Video { return w.uploadResumable(random, gateway, id, sent) }
	}
	record := upload(chooseOne(random, w.gateways), w.newID(name), getMediaContent(name))
	if record == nil {
		return
	}
	if random.IntN(3) == 0 {
		const size = 8 << 20
		w.interruptUpload(chooseOne(random, w.gateways), record.ID, w.newContent(size, 1<<20), size-1-random.IntN(2<<20))
	}
	if previous, found := w.largeVideos.Swap(name, &largeVideo{record, mediaFiles[name]}); found {
		w.deleteVideo(chooseOne(random, w.gateways), previous.(*largeVideo).record.ID)
	}
}

// startLargeVideo returns nil without an upload of the drawn file, and after a failure.
func (w *workload) startLargeVideo(random *rand.Rand, gateway string) (*stream, *mediaFile) {
	value, found := w.largeVideos.Load(chooseMediaName(random))
	if !found {
		return nil, nil
	}
	chosen := value.(*largeVideo)
	return w.startStream(gateway, chosen.record), chosen.file
}

// selectResource draws a resource, and for every other one a byte range.
func (f *mediaFile) selectResource(random *rand.Rand, minBytes int) operation {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(f.resources)), func(path string) bool { return len(f.resources[path]) < minBytes })
	if len(paths) == 0 {
		return f.selectResource(random, 0)
	}
	selection := operation{Resource: chooseOne(random, paths)}
	if size := len(f.resources[selection.Resource]); random.IntN(2) == 0 {
		selection.First, selection.Length = random.IntN(size), 1+random.IntN(size)
	}
	return selection
}

func (w *workload) readLargeVideo(random *rand.Rand) {
	started, file := w.startLargeVideo(random, chooseOne(random, w.gateways))
	if started == nil {
		return
	}
	w.readSegment(chooseOne(random, w.gateways), started, file.selectResource(random, 0))
	w.download(chooseOne(random, w.gateways), started.id, random.IntN(len(file.source)), 1+random.IntN(4<<20))
}

// readSlowly makes one gateway hold many large responses at once.
func (w *workload) readSlowly(random *rand.Rand) {
	gateway := chooseOne(random, w.gateways)
	started, file := w.startLargeVideo(random, gateway)
	if started == nil {
		return
	}
	var group sync.WaitGroup
	for range slowViewerCount {
		selection := file.selectResource(random, 5<<20)
		selection.ReadDelay = drawDuration(random, time.Second, 3*time.Second)
		group.Go(func() { w.readSegment(gateway, started, selection) })
		time.Sleep(50 * time.Millisecond) // Simultaneous requests would share one object.
	}
	group.Wait()
}
