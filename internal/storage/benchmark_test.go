package storage

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

func startBenchmarkNode(b *testing.B) *testNode {
	return launchNode(b, newConfig(catalogtest.StartCredentials(b, 1), "storage-0", b.TempDir()), fragmentstore.OSFileSystem{}).waitUntilReady(b)
}

// measureCPU reports the CPU time of the process, which is both the node and its client, for run.
func measureCPU(b *testing.B, run func()) {
	getNanoseconds := func() int64 {
		var usage unix.Rusage
		require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	b.ReportAllocs()
	b.ResetTimer()
	start := getNanoseconds()
	run()
	b.ReportMetric(float64(getNanoseconds()-start)/1000/float64(b.N), "cpu-us/op")
}

// BenchmarkSmallRead reads 2 KiB blocks over TLS, in batches of 32.
func BenchmarkSmallRead(b *testing.B) {
	target, clip := startBenchmarkNode(b), newVideo(b, 32, 16<<10)
	require.NoError(b, clip.uploadFragment(b.Context(), target, 0))
	reader, group := newReader(b, target), transport.NewGroup()
	var calls []*transport.Call
	for objectIndex := range clip.blocks {
		calls = append(calls, reader.startRead(clip, 0, objectIndex))
		require.Equal(b, transport.StatusOK, waitForStatus(calls[objectIndex]))
		calls[objectIndex].Group = group
	}
	measureCPU(b, func() {
		for range b.N/len(calls) + 1 {
			now := time.Now()
			for _, call := range calls {
				reader.peer.Send(call, now)
			}
			for calls = calls[:0]; len(calls) < len(clip.blocks); calls = group.TakeCompleted(calls) {
				<-group.NotifyAfter(len(clip.blocks) - len(calls))
			}
			for _, call := range calls {
				if call.Status != transport.StatusOK {
					b.Fatal(call.Status)
				}
			}
		}
	})
}

// BenchmarkUpload writes the 12 copies of a video concurrently, all to one node.
func BenchmarkUpload(b *testing.B) {
	target := startBenchmarkNode(b)
	for _, size := range [][2]int{{1, 16 << 10}, {150, 8 << 10}, {40, 2_500_000}} {
		b.Run(fmt.Sprintf("segments=%d,segment_bytes=%d", size[0], size[1]), func(b *testing.B) {
			clip := newVideo(b, size[0], size[1])
			b.SetBytes(video.TotalFragments * clip.layout.Offsets[size[0]])
			measureCPU(b, func() {
				for range b.N {
					var uploads sync.WaitGroup
					for fragment := range video.TotalFragments {
						uploads.Go(func() { assert.NoError(b, clip.uploadFragment(b.Context(), target, fragment)) })
					}
					uploads.Wait()
				}
			})
		})
	}
}
