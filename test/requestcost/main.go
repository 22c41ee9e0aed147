// Command requestcost measures the latency and throughput of small requests on a new local cluster.
//
//	go run ./test/requestcost ./vodstore
package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	videoBytes   = 16 << 10
	startTimeout = time.Minute
)

var basePort = flag.String("base-port", "21000", "first port of the cluster")

type cluster struct {
	Token    string
	Gateways []string
	client   http.Client
}

type operation struct {
	name, method, pathFormat string // pathFormat takes the video ID
	body                     []byte
	expectedStatus           int
}

func main() {
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatalf("got %d arguments, expected the path of a vodstore executable", flag.NArg())
	}
	if err := measureExecutable(flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func measureExecutable(executable string) (err error) {
	directory, err := os.MkdirTemp("", "requestcost")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	up := exec.Command(executable, "up", "--dir", directory, "--base-port", *basePort)
	if err := up.Start(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, up.Process.Signal(os.Interrupt), up.Wait()) }()
	running, err := waitForCluster(directory)
	if err != nil {
		return err
	}
	body := make([]byte, videoBytes)
	rand.Read(body)
	operations := []operation{
		{"upload", http.MethodPut, "/v1/videos/%s?segment_bytes=4096", body, http.StatusCreated},
		{"lookup", http.MethodGet, "/v1/videos/%s", nil, http.StatusOK},
		{"listing", http.MethodGet, "/v1/videos?after=%s&limit=10", nil, http.StatusOK},
		{"delete", http.MethodDelete, "/v1/videos/%s", nil, http.StatusNoContent},
	}
	for _, load := range []struct{ clientCount, videoCount int }{{1, 300}, {32, 3000}} {
		for _, next := range operations {
			if err := running.measureOperation(next, load.clientCount, load.videoCount); err != nil {
				return err
			}
		}
	}
	return nil
}

func waitForCluster(directory string) (*cluster, error) {
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if text, err := os.ReadFile(filepath.Join(directory, "cluster.json")); err == nil {
			running := &cluster{client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}}
			return running, json.Unmarshal(text, running)
		}
	}
	return nil, fmt.Errorf("no cluster.json after %s", startTimeout)
}

func (c *cluster) measureOperation(measured operation, clientCount, videoCount int) error {
	var clients errgroup.Group
	clients.SetLimit(clientCount)
	latencies, startedAt := make([]float64, videoCount), time.Now()
	for index := range latencies {
		clients.Go(func() error {
			defer func(sentAt time.Time) { latencies[index] = time.Since(sentAt).Seconds() * 1000 }(time.Now())
			return c.sendRequest(measured, fmt.Sprintf("video-%d-%05d", clientCount, index))
		})
	}
	err := clients.Wait()
	slices.Sort(latencies)
	fmt.Printf("%-7s %2d clients: %6.0f/s, median %6.2f ms, p99 %6.2f ms\n",
		measured.name, clientCount, float64(videoCount)/time.Since(startedAt).Seconds(), latencies[videoCount/2], latencies[videoCount*99/100])
	return err
}

func (c *cluster) sendRequest(sent operation, id string) error {
	request, err := http.NewRequest(sent.method, c.Gateways[0]+fmt.Sprintf(sent.pathFormat, id), bytes.NewReader(sent.body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != sent.expectedStatus {
		return fmt.Errorf("%s of %s has status %d, expected %d: %s", sent.name, id, response.StatusCode, sent.expectedStatus, text)
	}
	return err
}
