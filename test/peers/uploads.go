package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// fileSegments of largeBytes make a file of 250 MB.
	fileSegments = 100
	// maxUploadConnections each store two files.
	maxUploadConnections = 4
)

// locator returns the URLs for the PUT and the GET of a name.
type locator func(name string) (put, get string)

func generateFile() content { return generateContent(fileSegments, largeBytes) }

// measureUploads times synthetic files.
func (h *harness) measureUploads(ctx context.Context, system string, locate locator, header ...string) error {
	return h.measureFileUploads(ctx, system, generateFile, locate, header...)
}

// measureFileUploads stores 4 files on 1 connection and 8 files on 4, and reads them back.
func (h *harness) measureFileUploads(ctx context.Context, system string, getFile func() content, locate locator, header ...string) error {
	for _, connectionCount := range []int{1, maxUploadConnections} {
		syscall.Sync()
		files := make([]object, max(4, 2*connectionCount))
		cpuSeconds, wallSeconds, err := measureCPU(func() error {
			return runConcurrently(len(files), connectionCount, func(index int) error {
				put, get := locate(fmt.Sprintf("file-%d-%d", connectionCount, index))
				files[index] = object{get, getFile()}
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
		totalBytes := float64(len(files)) * float64(files[0].expected.getSize())
		h.add(system, fmt.Sprintf("%d PUT: CPU s/GB, MB/s", connectionCount), "%.1f %.0f", cpuSeconds*1e9/totalBytes, totalBytes/1e6/wallSeconds)
	}
	return nil
}

// compareUploads times each format on a new cluster, and then MinIO, which does not parse files.
func (h *harness) compareUploads(ctx context.Context) error {
	for _, format := range []string{"synthetic", "ts", "faststart.mp4", "mp4"} {
		if err := h.measureFormat(ctx, format); err != nil {
			return fmt.Errorf("%s: %w", format, err)
		}
	}
	if err := h.measureDiskLimit("MinIO"); err != nil {
		return err
	}
	if _, err := h.startMinIO(ctx); err != nil {
		return err
	}
	var fileCount atomic.Int32
	locate := func(name string) (put, get string) {
		url := fmt.Sprintf("http://%s/video/%s", getMinIOAddress(int(fileCount.Add(1))%minioCount), name)
		return url, url
	}
	for range minioCount {
		if err := warmUp(ctx, locate); err != nil {
			return err
		}
	}
	return h.measureUploads(ctx, "MinIO", locate)
}

// warmUp opens the connections between the servers, and waits until they accept uploads.
func warmUp(ctx context.Context, locate locator, header ...string) error {
	put, _ := locate("warm-up")
	return waitUntilSuccess(ctx, func() error {
		_, err := sendRequest(ctx, http.MethodPut, put, generateContent(4, largeBytes), header...)
		return err
	})
}

func (h *harness) measureFormat(ctx context.Context, format string) error {
	getFile := generateFile
	if format != "synthetic" {
		film, err := h.encodeFilm(format, fileSegments*largeBytes)
		if err != nil {
			return err
		}
		getFile = func() content { return content{film} }
	}
	if err := h.measureDiskLimit(format); err != nil {
		return err
	}
	running, err := h.startVodstore(ctx, minioCount)
	if err != nil {
		return err
	}
	locate := func(name string) (put, get string) { return running.locateVideo(name, largeBytes) }
	err = warmUp(ctx, locate, running.authorization...)
	if format != "synthetic" {
		locate = func(name string) (put, get string) {
			_, get = running.locateVideo(name, 0)
			return strings.TrimSuffix(get, "/source"), get
		}
	}
	if err == nil {
		err = h.measureFileUploads(ctx, format, getFile, locate, running.authorization...)
	}
	running.stop()
	return errors.Join(err, os.RemoveAll(running.Directory))
}

// encodeFilm returns about size bytes of H.264 and AAC at 5 Mbit/s. The index of an MP4 file is at its end,
// unless the extension says faststart.
func (h *harness) encodeFilm(extension string, size int) ([]byte, error) {
	clip, film := filepath.Join(h.directory, "clip.mp4"), filepath.Join(h.directory, "film."+extension)
	join := []string{"-stream_loop", "-1", "-i", clip, "-c", "copy", "-fs", fmt.Sprint(size)}
	if strings.HasPrefix(extension, "faststart") {
		join = append(join, "-movflags", "faststart")
	}
	for _, arguments := range [][]string{
		append(strings.Fields("-f lavfi -i testsrc2=s=1280x720:r=25,noise=alls=20:allf=t -f lavfi -i sine -t 8 "+
			"-c:v libx264 -preset ultrafast -g 50 -b:v 5M -maxrate 5M -bufsize 5M -c:a aac"), clip),
		append(join, film),
	} {
		if err := runCommand("", append([]string{"ffmpeg", "-nostdin", "-v", "error", "-y"}, arguments...)...); err != nil {
			return nil, err
		}
	}
	data, err := os.ReadFile(film)
	return data, errors.Join(err, os.Remove(film))
}

// measureDiskLimit writes and fsyncs as many bytes as the concurrent uploads do, in as many files,
// with no other work. The result is the upload rate at which an 8+4 code saturates the disk.
func (h *harness) measureDiskLimit(system string) error {
	const fileCount, fileBytes = 2 * maxUploadConnections * video.TotalFragments, fileSegments * largeBytes / video.DataFragments
	directory, err := os.MkdirTemp(h.directory, "")
	if err != nil {
		return err
	}
	syscall.Sync()
	startedAt := time.Now()
	err = runConcurrently(fileCount, fileCount/2, func(int) error { return writeSyncedFile(directory, fileBytes) })
	h.add(system, "disk limit of 8+4: MB/s", "%.0f", fileCount*fileBytes/1.5/1e6/time.Since(startedAt).Seconds())
	err = errors.Join(err, os.RemoveAll(directory))
	syscall.Sync()
	return err
}

// writeSyncedFile uses the fastest method in journal/upload-speed.md: buffered writes that are sent
// to the disk at once and then evicted.
func writeSyncedFile(directory string, size int64) error {
	const chunkBytes, evictionLagBytes = 2 << 20, 4 << 20
	file, err := os.CreateTemp(directory, "")
	if err != nil {
		return err
	}
	defer file.Close()
	for offset := int64(0); offset < size && err == nil; offset += chunkBytes {
		_, err = file.Write(getRandomBytes()[:min(chunkBytes, size-offset)])
		err = errors.Join(err, unix.SyncFileRange(int(file.Fd()), offset, chunkBytes, unix.SYNC_FILE_RANGE_WRITE))
		if offset > evictionLagBytes {
			err = errors.Join(err, unix.Fadvise(int(file.Fd()), 0, offset-evictionLagBytes, unix.FADV_DONTNEED))
		}
	}
	return errors.Join(err, file.Sync())
}
