package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const titlesPerWorker, titleBytes = 64, 16_000_000

// measureImports doubles the workers of one plan. Each has one of the client cores, and the source needs two more.
func (h *harness) measureImports(ctx context.Context) error {
	film, err := h.encodeFilm("faststart.mp4", titleBytes)
	cpus, cpuErr := listAllowedCPUs()
	if err = errors.Join(err, cpuErr); err == nil {
		err = h.measureDiskLimit("vodstore")
	}
	for workerCount := 1; workerCount <= len(cpus)-2 && err == nil; workerCount *= 2 {
		err = h.measureImport(ctx, film, cpus[:workerCount])
	}
	return err
}

// startBucket serves film under titleCount keys, in one page of a listing.
func startBucket(film []byte, titleCount int) *httptest.Server {
	entityTag, modifiedAt := fmt.Sprintf(`"%x"`, md5.Sum(film)), time.Now().UTC()
	return httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, ".mp4") {
			writer.Header().Set("ETag", entityTag)
			http.ServeContent(writer, request, "", modifiedAt, bytes.NewReader(film))
			return
		}
		fmt.Fprint(writer, "<ListBucketResult>")
		for index := range titleCount {
			fmt.Fprintf(writer, "<Contents><Key>film%04d.mp4</Key><Size>%d</Size><ETag>%s</ETag></Contents>", index, len(film), entityTag)
		}
		fmt.Fprint(writer, "</ListBucketResult>")
	}))
}

func (h *harness) measureImport(ctx context.Context, film []byte, workerCPUs []string) error {
	workerCount, titleCount := len(workerCPUs), titlesPerWorker*len(workerCPUs)
	bucket := startBucket(film, titleCount)
	defer bucket.Close()
	running, err := h.startVodstore(ctx, minioCount, "VODSTORE_GATEWAYS=2")
	if err != nil {
		return err
	}
	defer os.RemoveAll(running.Directory)
	defer running.stop()
	// The workers have exited when measureCPU reads the times, so those are the cluster's.
	cpuSeconds, wallSeconds, err := measureCPU(func() error {
		return runConcurrently(workerCount, workerCount, func(index int) error {
			return runCommand("", "taskset", "-c", workerCPUs[index], "env", "AWS_ACCESS_KEY_ID=benchmark", "AWS_SECRET_ACCESS_KEY=benchmark", "VODSTORE_TOKEN="+running.Token,
				h.Executable, "import", "s3://library", "--endpoint", bucket.URL, "--region", "us-east-1", "--gateway", running.Gateways[index%len(running.Gateways)],
				"--work-dir", filepath.Join(running.Directory, fmt.Sprint("worker", index)), fmt.Sprint("--shard-count=", workerCount), fmt.Sprint("--shard-index=", index))
		})
	})
	expected := fmt.Sprintf("%x", sha256.Sum256(film))
	for index := 0; index < titleCount && err == nil; index++ {
		if stored, lookupErr := running.client.GetVideo(ctx, fmt.Sprintf("film%04d", index)); lookupErr != nil || stored.SHA256 != expected {
			err = errors.Join(fmt.Errorf("%w in title %d", errIncorrect, index), lookupErr)
		}
	}
	h.add("vodstore", fmt.Sprintf("%d import workers: MB/s, busy server cores", workerCount), "%.0f %.1f", float64(titleCount*len(film))/1e6/wallSeconds, cpuSeconds/wallSeconds)
	return err
}
