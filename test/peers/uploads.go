package main

import (
	"context"
	"fmt"
	"net/http"
	"syscall"
)

// fileSegments of largeBytes make a file of 250 MB.
const fileSegments = 100

// measureUploads stores two files of 250 MB on each of 1 and 4 connections, and reads them back.
// locate returns the URLs for the PUT and the GET of a name.
func (h *harness) measureUploads(ctx context.Context, system string, locate func(name string) (put, get string), header ...string) error {
	for _, connectionCount := range []int{1, 4} {
		syscall.Sync()
		files := make([]object, 2*connectionCount)
		cpuSeconds, wallSeconds, err := measureCPU(func() error {
			return runConcurrently(len(files), connectionCount, func(index int) error {
				put, get := locate(fmt.Sprintf("file-%d-%d", connectionCount, index))
				files[index] = object{get, generateContent(fileSegments, largeBytes)}
				_, err := sendRequest(ctx, http.MethodPut, put, files[index].expected, header...)
				return err
			})
		})
		if err != nil {
			return err
		}
		if err := runConcurrently(len(files), connectionCount, func(index int) error { return files[index].verify(ctx, header...) }); err != nil {
			return err
		}
		totalBytes := float64(len(files) * fileSegments * largeBytes)
		h.add(system, fmt.Sprintf("%d PUT: CPU s/GB, MB/s", connectionCount), "%.1f %.0f", cpuSeconds*1e9/totalBytes, totalBytes/1e6/wallSeconds)
	}
	return nil
}
