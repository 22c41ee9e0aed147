package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// The default code is 10+4.
	volumeServerCount = 14
	volumeCount       = 7
	masterAddress     = "127.0.0.1:9333"
)

func getVolumeServerURL(index int) string { return fmt.Sprintf("http://127.0.0.1:%d/", 9200+index) }

func (h *harness) getVolumeDirectory(index int) string {
	return filepath.Join(h.directory, fmt.Sprint("volumes", index))
}

func (h *harness) startVolumeServers(ctx context.Context, environment ...string) (servers []*exec.Cmd, err error) {
	for index := range volumeServerCount {
		if err := os.MkdirAll(h.getVolumeDirectory(index), 0o700); err != nil {
			return nil, err
		}
		server, err := h.startProcess(slices.Concat(environment, []string{"weed", "-logtostderr", "volume", "-ip=127.0.0.1", fmt.Sprint("-port=", 9200+index),
			"-dir=" + h.getVolumeDirectory(index), "-max=8", "-master=" + masterAddress})...)
		if err != nil {
			return nil, err
		}
		servers = append(servers, server)
	}
	for index := range servers {
		if err := waitUntilServing(ctx, getVolumeServerURL(index)+"status"); err != nil {
			return nil, err
		}
	}
	time.Sleep(3 * time.Second) // The master learns of them from their first heartbeats.
	return servers, nil
}

func killServers(servers []*exec.Cmd) {
	for _, server := range servers {
		stopProcess(server, syscall.SIGKILL)
	}
}

// encodeVolumes converts the volumes to shards. It then moves the files to one shard of each volume
// on each server, because the balancer can leave several together, which 4 failures would lose.
func (h *harness) encodeVolumes(servers []*exec.Cmd) error {
	time.Sleep(8 * time.Second) // ec.encode selects volumes by what their last heartbeat reported.
	if err := runCommand("lock\nec.encode -collection=video -fullPercent=0.001 -quietFor=1s\nunlock\n", "weed", "shell", "-master="+masterAddress); err != nil {
		return err
	}
	killServers(servers)
	for volume := 1; volume <= volumeCount; volume++ {
		for shard := range volumeServerCount {
			directory := h.getVolumeDirectory((shard + 2*volume) % volumeServerCount)
			for _, extension := range []string{fmt.Sprintf("ec%02d", shard), "ecx", "vif"} {
				name := fmt.Sprintf("video_%d.%s", volume, extension)
				paths, _ := filepath.Glob(filepath.Join(h.directory, "*", name)) // The pattern is valid.
				if len(paths) == 0 && extension == "vif" {
					continue // The balancer sometimes loses this optional file.
				} else if len(paths) == 0 {
					return fmt.Errorf("ec.encode did not produce %s", name)
				}
				install := os.Rename
				if extension == "ecx" || extension == "vif" {
					install = os.Link
				}
				if err := install(paths[0], filepath.Join(directory, name)); err != nil && !os.IsExist(err) {
					return err
				}
			}
		}
	}
	return nil
}

// measureSeaweedFS reads from the volume servers directly, which is cheaper than through a filer.
// It has no upload figure, because SeaweedFS does not encode on write.
func (h *harness) measureSeaweedFS(ctx context.Context) error {
	if _, err := h.startProcess("weed", "-logtostderr", "master", "-ip=127.0.0.1", "-mdir=.", "-peers=none", "-telemetry=false", "-volumeSizeLimitMB=1024"); err != nil {
		return err
	}
	if err := waitUntilServing(ctx, "http://"+masterAddress+"/cluster/status"); err != nil {
		return err
	}
	servers, err := h.startVolumeServers(ctx)
	if err != nil {
		return err
	}
	if err := waitUntilServing(ctx, fmt.Sprintf("http://%s/vol/grow?collection=video&count=%d", masterAddress, volumeCount)); err != nil {
		return err
	}
	var objectCount atomic.Int32
	put := func(_ string, data content) (string, error) {
		response, err := sendRequest(ctx, http.MethodGet, "http://"+masterAddress+"/dir/assign?collection=video", nil)
		if err != nil {
			return "", err
		}
		var assignment struct{ FID, URL string }
		if err := json.Unmarshal(response, &assignment); err != nil {
			return "", err
		}
		_, err = sendRequest(ctx, http.MethodPut, "http://"+assignment.URL+"/"+assignment.FID, data)
		return getVolumeServerURL(int(objectCount.Add(1))%(volumeServerCount-failedCount)) + assignment.FID, err
	}
	large, small, err := putObjects(put)
	if err != nil {
		return err
	}
	if err := h.encodeVolumes(servers); err != nil {
		return err
	}
	// One processor for each server is the cheapest setting that was found.
	if servers, err = h.startVolumeServers(ctx, "GOMAXPROCS=1"); err != nil {
		return err
	}
	const system = "SeaweedFS"
	if err := h.measureHealthy(ctx, system, large, small); err != nil {
		return err
	}
	var pids []int
	for _, server := range servers[volumeServerCount-failedCount:] {
		pids = append(pids, server.Process.Pid)
	}
	if err := h.measurePause(ctx, system, large, pids[0]); err != nil {
		return err
	}
	return h.measureKilled(ctx, system, large, pids)
}
