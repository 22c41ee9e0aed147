package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// operation is timed once. Its result is the time of one of count repetitions.
type operation struct {
	name  string
	count int
	run   func() error
}

// measureOperations times everything but playback, at a usual size and at ten times that.
func (h *harness) measureOperations(ctx context.Context) error {
	for _, scale := range []int{1, 10} {
		if err := h.measureOperationsAtScale(ctx, scale); err != nil {
			return err
		}
	}
	return nil
}

func (h *harness) measureOperationsAtScale(ctx context.Context, scale int) error {
	column, startedAt := fmt.Sprintf("%dx", scale), time.Now()
	running, err := h.startVodstore(ctx, 16*scale)
	if err != nil {
		return err
	}
	h.add(column, "start 16 nodes: ms", "%d", time.Since(startedAt).Milliseconds())
	running.stop()
	if running, err = h.startVodstore(ctx, 16); err != nil {
		return err
	}
	defer running.stop()
	for _, timed := range append(h.listTransferOperations(ctx, running, scale), h.listCatalogOperations(ctx, running, scale)...) {
		syscall.Sync()
		startedAt := time.Now()
		if err := timed.run(); err != nil {
			return fmt.Errorf("%s: %w", timed.name, err)
		}
		if timed.count > 0 {
			h.add(column, timed.name+": ms", "%.4g", time.Since(startedAt).Seconds()*1e3/float64(timed.count))
		}
	}
	memory, err := readMemory(running.listPIDs(cluster.RoleGateway)[0])
	h.add(column, "gateway peak MB", "%.0f", memory.peak)
	return err
}

func (h *harness) runCLI(running *vodstore, arguments ...string) error {
	return runCommand("", append([]string{"env", "VODSTORE_GATEWAY=" + running.Gateways[0], "VODSTORE_TOKEN=" + running.Token, h.Executable}, arguments...)...)
}

// listTransferOperations relies on the client and the CLI to compare the SHA-256 of their transfers.
func (h *harness) listTransferOperations(ctx context.Context, running *vodstore, scale int) []operation {
	const rangeCount = 200
	file, path := generateContent(fileSegments*scale, largeBytes), filepath.Join(h.directory, "download")
	_, sourceURL := running.locateVideo("file", largeBytes)
	return []operation{
		{"PUT 250 MB, HTTP", 1, func() error { return running.putVideo(ctx, "file", file) }},
		{"GET 250 MB, HTTP", 1, func() error { return object{sourceURL, file}.verify(ctx, running.authorization...) }},
		{"Range of 64 KiB in 250 MB", rangeCount, func() error {
			return runConcurrently(rangeCount, 1, func(int) error {
				expected := make([]byte, 64<<10)
				offset := rand.N(file.getSize() - int64(len(expected)))
				_, _ = file.ReadAt(expected, offset) // The range is inside the file.
				return object{sourceURL, content{expected}}.verify(ctx, append(running.authorization, "Range", fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(expected))-1))...)
			})
		}},
		{"PUT 250 MB, Go", 1, func() error {
			_, err := running.client.Upload(ctx, "client", file, file.getSize(), client.UploadOptions{SegmentBytes: largeBytes})
			return err
		}},
		{"GET 250 MB, Go", 1, func() error {
			record, err := running.client.GetVideo(ctx, "client")
			if err != nil {
				return err
			}
			return running.client.Download(ctx, record, io.Discard, client.DownloadOptions{})
		}},
		{"GET 250 MB, CLI", 1, func() error { return h.runCLI(running, "download", "file", path) }},
		{"PUT 250 MB, CLI", 1, func() error {
			return h.runCLI(running, "upload", fmt.Sprint("--segment-bytes=", largeBytes), "cli", path)
		}},
		{"compare the CLI's upload", 0, func() error {
			hash := sha256.New()
			_, _ = io.Copy(hash, file.open()) // Neither side can fail.
			if record, err := running.client.GetVideo(ctx, "cli"); err != nil || record.SHA256 != fmt.Sprintf("%x", hash.Sum(nil)) {
				return cmp.Or(err, errIncorrect)
			}
			return os.Remove(path)
		}},
	}
}

func (h *harness) listCatalogOperations(ctx context.Context, running *vodstore, scale int) []operation {
	const startCount = 50
	videoCount, filmSegments, prefix := 500*scale, 1800*scale, fmt.Sprintf("clip%d-", scale)
	return []operation{
		{"upload a film", 0, func() error { return running.putVideo(ctx, "film", generateContent(filmSegments, 1<<10)) }},
		{"playlists of 2 h, fetched and parsed", startCount, func() error {
			return runConcurrently(startCount, 1, func(int) error {
				segments, err := running.startStream(ctx, "film")
				return cmp.Or(err, checkCount("segments", len(segments), filmSegments))
			})
		}},
		{"PUT 16 KiB, one at a time", startCount, func() error {
			return runConcurrently(startCount, 1, func(index int) error {
				return running.putVideo(ctx, fmt.Sprint("single", index), generateContent(1, smallBytes))
			})
		}},
		{"500 PUT of 16 KiB, 32 at a time", 1, func() error {
			return runConcurrently(videoCount, 32, func(index int) error {
				return running.putVideo(ctx, fmt.Sprint(prefix, index), generateContent(1, smallBytes))
			})
		}},
		{"list 500, Go", 1, func() error {
			count := 0
			for _, err := range running.client.ListVideos(ctx, client.ListOptions{Prefix: prefix}) {
				if count++; err != nil {
					return err
				}
			}
			return checkCount("videos", count, videoCount)
		}},
		{"list 500, CLI", 1, func() error { return h.runCLI(running, "list", "--limit=0", prefix) }},
	}
}

func checkCount(name string, count, expected int) error {
	if count != expected {
		return fmt.Errorf("received %d %s, expected %d", count, name, expected)
	}
	return nil
}
