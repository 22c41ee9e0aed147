package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"sync/atomic"
)

const (
	minioCount = 12
	// failedCount processes are killed. Clients never address them.
	failedCount  = 4
	bucketPolicy = `{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":{"AWS":["*"]},"Action":["s3:GetObject","s3:PutObject"],"Resource":["arn:aws:s3:::video/*"]}]}`
)

// MinIO requires a non-loopback address for each process.
func getMinIOHost(index int) string    { return fmt.Sprintf("10.90.0.%d", index+1) }
func getMinIOAddress(index int) string { return fmt.Sprintf("%s:%d", getMinIOHost(index), 9000+index) }

func (h *harness) startMinIO(ctx context.Context) (pids []int, err error) {
	var drives []string
	for index := range minioCount {
		if err := runCommand("", "ip", "address", "replace", getMinIOHost(index)+"/32", "dev", "lo"); err != nil {
			return nil, err
		}
		drives = append(drives, fmt.Sprintf("http://%s%s/drive%d", getMinIOAddress(index), h.directory, index))
	}
	password := rand.Text()
	for index := range minioCount {
		command, err := h.startProcess(append([]string{
			"MINIO_ROOT_USER=benchmark", "MINIO_ROOT_PASSWORD=" + password, "MINIO_STORAGE_CLASS_STANDARD=EC:4",
			"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_ROOTDRIVE_THRESHOLD_SIZE=1MiB",
			"minio", "server", "--address", getMinIOAddress(index)}, drives...)...)
		if err != nil {
			return nil, err
		}
		pids = append(pids, command.Process.Pid)
	}
	for index := range minioCount {
		if err := waitUntilServing(ctx, "http://"+getMinIOAddress(index)+"/minio/health/cluster"); err != nil {
			return nil, err
		}
	}
	for _, request := range [][2]string{{"", ""}, {"?policy=", bucketPolicy}} {
		if err := waitUntilSuccess(ctx, func() error {
			return runCommand(request[1], "curl", "-fsS", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "benchmark:"+password,
				"-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--data-binary", "@-", "http://"+getMinIOAddress(0)+"/video"+request[0])
		}); err != nil {
			return nil, err
		}
	}
	return pids, nil
}

func (h *harness) measureMinIO(ctx context.Context) error {
	const system = "MinIO"
	pids, err := h.startMinIO(ctx)
	if err != nil {
		return err
	}
	var objectCount atomic.Int32
	locate := func(name string) (put, get string) {
		url := fmt.Sprintf("http://%s/video/%s", getMinIOAddress(int(objectCount.Add(1))%(minioCount-failedCount)), name)
		return url, url
	}
	put := func(name string, data content) (string, error) {
		url, _ := locate(name)
		// The bucket's policy reaches the other processes asynchronously.
		return url, waitUntilSuccess(ctx, func() error {
			_, err := sendRequest(ctx, http.MethodPut, url, data)
			return err
		})
	}
	large, small, err := putObjects(put)
	if err != nil {
		return err
	}
	if err := h.measureHealthy(ctx, system, large, small); err != nil {
		return err
	}
	if err := h.measureUploads(ctx, system, locate); err != nil {
		return err
	}
	if err := h.measurePause(ctx, system, large, pids[minioCount-1]); err != nil {
		return err
	}
	return h.measureKilled(ctx, system, large, pids[minioCount-failedCount:])
}
