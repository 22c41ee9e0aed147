package main

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/api"
)

const (
	// ladderConnections is the default of the AWS command line.
	ladderConnections = 10
	ladderPrefix      = "/video/ladder/"
)

// ladderSegmentBytes are those of 4 s at 0.3 to 5 Mbit/s.
var ladderSegmentBytes = []int{150_000, 350_000, 600_000, 1_000_000, 1_600_000, 2_500_000}

func init() { suites["ladder"] = (*harness).compareLadders }

type ladderFile struct {
	name string
	data content
}

func buildLadder(segmentCount, sizeDivisor int) (files []ladderFile) {
	multivariant := "#EXTM3U\n"
	for rendition, segmentBytes := range ladderSegmentBytes {
		var playlist strings.Builder
		playlist.WriteString("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:4\n")
		for index := range segmentCount {
			fmt.Fprintf(&playlist, "#EXTINF:4.0,\n%d.ts\n", index)
			files = append(files, ladderFile{fmt.Sprintf("r%d/%d.ts", rendition, index), generateContent(1, segmentBytes/sizeDivisor)})
		}
		files = append(files, ladderFile{fmt.Sprintf("r%d/index.m3u8", rendition), content{[]byte(playlist.String() + "#EXT-X-ENDLIST\n")}})
		multivariant += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d\nr%d/index.m3u8\n", 2*segmentBytes/sizeDivisor, rendition)
	}
	return append(files, ladderFile{"master.m3u8", content{[]byte(multivariant)}})
}

// compareLadders writes two hours at a quarter of the bitrates, and 30 minutes at the full ones, because two
// hours at the full ones need 45 GB. The counts of disk operations need a TMPDIR on an otherwise idle device.
func (h *harness) compareLadders(ctx context.Context) error {
	for _, sizeDivisor := range []int{4, 1} {
		files := buildLadder(450*sizeDivisor, sizeDivisor)
		for _, measure := range []func(context.Context, []ladderFile) error{h.measureVodstoreLadder, h.measureMinIOLadder} {
			if err := measure(ctx, files); err != nil {
				return err
			}
			h.stopProcesses()
			if err := errors.Join(os.RemoveAll(h.directory), os.Mkdir(h.directory, 0o700)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *harness) measureVodstoreLadder(ctx context.Context, files []ladderFile) error {
	running, err := h.startVodstore(ctx, minioCount, "VODSTORE_S3=true")
	if err != nil {
		return err
	}
	defer running.stop()
	if _, err := running.client.PutBucket(ctx, "video", api.BucketSettings{}); err != nil {
		return err
	}
	if err := h.measureStep("vodstore", len(files), "write", func() error { return putLadder(ctx, running.S3Endpoints[0], files, running.authorization...) }); err != nil {
		return err
	}
	if err := h.measureStep("vodstore", len(files), "commit", func() error {
		_, err := running.client.CommitPrefix(ctx, "video", api.CommitRequest{Prefix: "ladder/"})
		return err
	}); err != nil {
		return err
	}
	return running.verifyLadder(ctx, files)
}

func (v *vodstore) verifyLadder(ctx context.Context, files []ladderFile) error {
	expected := map[string][]byte{}
	for _, file := range files {
		expected[file.name] = file.data[0]
	}
	_, url := v.locateVideo("ladder", 0)
	source, err := openResponse(ctx, http.DefaultClient, http.MethodGet, url, nil, v.authorization...)
	if err != nil {
		return err
	}
	defer source.Close()
	for archive := tar.NewReader(source); len(expected) > 0; {
		header, err := archive.Next()
		if err != nil {
			return err
		} else if data, err := io.ReadAll(archive); err != nil || !bytes.Equal(data, expected[header.Name]) {
			return errors.Join(fmt.Errorf("incorrect bytes in %s", header.Name), err)
		}
		delete(expected, header.Name)
	}
	return nil
}

func (h *harness) measureMinIOLadder(ctx context.Context, files []ladderFile) error {
	if _, err := h.startMinIO(ctx); err != nil {
		return err
	}
	origin := "http://" + getMinIOAddress(0)
	if err := warmUp(ctx, func(name string) (put, get string) { return origin + "/video/" + name, "" }); err != nil {
		return err
	}
	return h.measureStep("MinIO", len(files), "write", func() error { return putLadder(ctx, origin, files) })
}

func putLadder(ctx context.Context, origin string, files []ladderFile, header ...string) error {
	return runConcurrently(len(files), ladderConnections, func(index int) error {
		_, err := sendRequest(ctx, http.MethodPut, origin+ladderPrefix+files[index].name, files[index].data, header...)
		return err
	})
}

func (h *harness) measureStep(system string, fileCount int, name string, step func() error) error {
	syscall.Sync()
	time.Sleep(time.Second)
	before := countDiskOperations(h.directory)
	cpuSeconds, wallSeconds, err := measureCPU(step)
	syscall.Sync()
	h.add(system, fmt.Sprintf("%s %d files: s, CPU s, disk operations", name, fileCount), "%.1f %.1f %.0f", wallSeconds, cpuSeconds, float64(countDiskOperations(h.directory)-before))
	return err
}

// countDiskOperations returns the completed reads, writes and flushes of the block device of directory, or 0 without one.
func countDiskOperations(directory string) int64 {
	var status unix.Stat_t
	if unix.Stat(directory, &status) != nil {
		return 0
	}
	text, _ := os.ReadFile(filepath.Join("/sys/dev/block", fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)), "stat"))
	var counters [16]int64
	for index, field := range strings.Fields(string(text)) {
		if index < len(counters) {
			_, _ = fmt.Sscan(field, &counters[index]) // The kernel writes only integers.
		}
	}
	return counters[0] + counters[4] + counters[15]
}
