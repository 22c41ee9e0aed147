package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	segmentsPerVideo = 16
	// idleTime lets a process return its free memory.
	idleTime = 10 * time.Second
)

// vodstore is a running vodstore up. Its URLs stay valid across restarts.
type vodstore struct {
	*localcluster.Cluster
	client        *client.Client
	supervisor    *exec.Cmd
	authorization []string
}

// startVodstore opens the suite's cluster. environment sets flags of its processes.
func (h *harness) startVodstore(ctx context.Context, storageNodes int, environment ...string) (started *vodstore, err error) {
	directory := filepath.Join(h.directory, fmt.Sprint("cluster", storageNodes))
	if err := os.Remove(filepath.Join(directory, "cluster.json")); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	started = new(vodstore)
	if started.supervisor, err = h.startProcess(append(environment, h.Executable, "up", "--dir", directory, fmt.Sprint("--storage-nodes=", storageNodes))...); err != nil {
		return nil, err
	}
	if err := waitUntilSuccess(ctx, func() (err error) {
		started.Cluster, err = localcluster.Load(directory)
		return err
	}); err != nil {
		return nil, err
	}
	started.authorization = []string{"Authorization", "Bearer " + started.Token}
	started.client, err = client.New(client.Config{Gateways: started.Gateways, Token: started.Token})
	return started, err
}

func (v *vodstore) stop() {
	httpClient.CloseIdleConnections()
	stopProcess(v.supervisor, syscall.SIGTERM)
}

func (v *vodstore) listPIDs(role cluster.Role) (pids []int) {
	for _, name := range v.ListNames(role) {
		pids = append(pids, v.GetProcess(name).PID)
	}
	return pids
}

// locateVideo returns the URLs of the upload and the download of a synthetic video.
func (v *vodstore) locateVideo(id string, segmentBytes int) (put, get string) {
	url := v.Gateways[0] + "/v1/videos/" + id
	return fmt.Sprint(url, "?segment_bytes=", segmentBytes), url + "/source"
}

func (v *vodstore) putVideo(ctx context.Context, id string, data content) error {
	url, _ := v.locateVideo(id, len(data[0]))
	_, err := sendRequest(ctx, http.MethodPut, url, data, v.authorization...)
	return err
}

// startStream returns the segments of a new stream.
func (v *vodstore) startStream(ctx context.Context, id string) ([]client.Segment, error) {
	return v.startStreamAt(ctx, httpClient, v.Gateways[0], id)
}

// startStreamAt is startStream on the gateway at origin.
func (v *vodstore) startStreamAt(ctx context.Context, sender *http.Client, origin, id string) ([]client.Segment, error) {
	record, err := v.client.GetVideo(ctx, id)
	if err != nil {
		return nil, err
	}
	presentation, err := client.LoadPresentation(ctx, record.PlaybackPath, func(ctx context.Context, path string) ([]byte, string, error) {
		response, err := openResponse(ctx, sender, http.MethodGet, origin+path, nil)
		if err != nil {
			return nil, path, err
		}
		defer response.Close()
		body, err := io.ReadAll(response)
		return body, path, err
	})
	if err != nil {
		return nil, err
	}
	return presentation.Tracks[0].Segments, nil
}

// putSegments stores count segments as synthetic videos, and starts one stream of each video.
func (v *vodstore) putSegments(ctx context.Context, count, size int) ([]object, error) {
	objects := make([]object, count)
	return objects, runConcurrently(count/segmentsPerVideo, 8, func(videoIndex int) error {
		id, data := fmt.Sprintf("%d-%d", size, videoIndex), generateContent(segmentsPerVideo, size)
		if err := v.putVideo(ctx, id, data); err != nil {
			return err
		}
		return waitUntilSuccess(ctx, func() error { // Admission may refuse a start during the uploads.
			segments, err := v.startStream(ctx, id)
			for index, segment := range segments {
				objects[videoIndex*segmentsPerVideo+index] = object{v.Gateways[0] + segment.Path, data[index : index+1]}
			}
			return err
		})
	})
}

func (h *harness) measureVodstore(ctx context.Context) error {
	const encrypted, plaintext, cacheOff = "vodstore", "plaintext", "VODSTORE_CACHE_BYTES=0"
	running, err := h.startVodstore(ctx, minioCount, cacheOff)
	if err != nil {
		return err
	}
	defer func() { running.stop() }()
	restart := func(environment ...string) error {
		running.stop()
		restarted, err := h.startVodstore(ctx, minioCount, environment...)
		if err == nil {
			running = restarted
		}
		return err
	}
	var large, small []object
	for _, step := range []func() error{
		func() (err error) { large, err = running.putSegments(ctx, largeCount, largeBytes); return err },
		func() (err error) { small, err = running.putSegments(ctx, smallCount, smallBytes); return err },
		func() error { return h.measureHealthy(ctx, encrypted, large, small) },
		func() error {
			return h.measureUploads(ctx, encrypted, func(id string) (string, string) { return running.locateVideo(id, largeBytes) }, running.authorization...)
		},
		func() error { return h.measurePause(ctx, encrypted, large, running.listPIDs(cluster.RoleStorage)[0]) },
		func() error {
			return h.measureKilled(ctx, encrypted, large, running.listPIDs(cluster.RoleStorage)[:failedCount])
		},
		func() error { return restart(cacheOff, "VODSTORE_PLAINTEXT_READS=true") },
		func() error { return h.measureHealthy(ctx, plaintext, large, small) },
		func() error {
			return h.measureKilled(ctx, plaintext, large, running.listPIDs(cluster.RoleStorage)[:failedCount])
		},
		func() error { return restart("VODSTORE_CACHE_BYTES=2000000000") },
		func() error { return h.measureHealthy(ctx, "cache hits", large, small) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// measureIdleStorage records the largest resident set of the storage processes.
func (h *harness) measureIdleStorage(running *vodstore, condition string) error {
	cpuSeconds, wallSeconds, err := measureCPU(func() error {
		time.Sleep(idleTime)
		return nil
	})
	if err != nil {
		return err
	}
	var largest residentMemory
	for _, pid := range running.listPIDs(cluster.RoleStorage) {
		memory, err := readMemory(pid)
		if err != nil {
			return err
		}
		largest.current, largest.anonymous = max(largest.current, memory.current), max(largest.anonymous, memory.anonymous)
	}
	h.add("vodstore", "idle "+condition+": storage RSS, anonymous MB, all cores", "%.1f %.1f %.2f", largest.current, largest.anonymous, cpuSeconds/wallSeconds)
	return nil
}
