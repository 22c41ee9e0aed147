package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
)

// videoExtensions includes formats that the server refuses, so that their files fail with advice
// instead of being left out.
var videoExtensions = strings.Fields(".mp4 .m4v .m4a .mov .mkv .mka .webm .ts .m2ts .mts .avi .flv .wmv .mpg .mpeg .mxf .ogv .3gp .3g2 .m2t .f4v .asf .vob .ismv")

// uploadJob is one file or packaged HLS directory.
type uploadJob struct {
	id, path string
	err      error // why it cannot be uploaded
}

func hasVideoExtension(name string) bool {
	return slices.Contains(videoExtensions, strings.ToLower(path.Ext(name)))
}

// isOtherVideoFile reports whether name is a video file other than the one that info describes.
func isOtherVideoFile(name string, info fs.FileInfo) bool {
	other, err := os.Stat(name)
	return err == nil && hasVideoExtension(name) && path.Base(name) != info.Name() && !os.SameFile(other, info)
}

// hasPlaylistExtension includes DASH manifests, so that such a directory is one title and not its segments.
func hasPlaylistExtension(name string) bool {
	return slices.Contains([]string{".m3u8", ".mpd"}, strings.ToLower(path.Ext(name))) && !strings.HasPrefix(path.Base(name), ".")
}

func containsPlaylist(directory string) bool {
	entries, _ := os.ReadDir(directory) // The walk or the upload reports an unreadable directory.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return hasPlaylistExtension(entry.Name()) })
}

func (c *UploadCommand) deriveID(name string, isDirectory bool) string {
	return video.DeriveID(c.Prefix, name, isDirectory || c.KeepExtension)
}

// listJobs returns a job for each title under directory, and the names of the other files.
func (c *UploadCommand) listJobs(directory string) (jobs []uploadJob, ignored []string, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, walkErr error) error {
		if name == "." {
			return walkErr
		}
		job := uploadJob{path: filepath.Join(directory, name), err: walkErr}
		target, err := os.Stat(job.path) // The upload reports an error.
		isDirectory := err == nil && target.IsDir()
		job.id = c.deriveID(name, isDirectory)
		switch isCollection := isDirectory && !containsPlaylist(job.path); {
		case walkErr != nil:
			jobs = append(jobs, job)
		case strings.HasPrefix(entry.Name(), "."):
		case isCollection && entry.IsDir():
			return nil
		case isCollection:
			job.err = errors.New("a symbolic link to a directory of videos is not followed: upload that directory by itself")
			jobs = append(jobs, job)
		case err == nil && !isDirectory && c.SegmentBytes == 0 && !hasVideoExtension(name):
			ignored = append(ignored, name)
		default:
			jobs = append(jobs, job)
		}
		if entry.IsDir() {
			return fs.SkipDir
		}
		return nil
	})
	failCollisions(jobs)
	return jobs, ignored, err
}

// failCollisions fails all jobs that share an ID, because nothing tells which one is meant.
func failCollisions(jobs []uploadJob) {
	jobByID := map[string]*uploadJob{}
	for index := range jobs {
		job := &jobs[index]
		if job.err != nil {
			continue
		}
		if other := jobByID[job.id]; other != nil {
			job.err = fmt.Errorf("%s and %s would both be stored as %q: rename one, or pass --keep-extension", other.path, job.path, job.id)
			other.err = job.err
		}
		jobByID[job.id] = job
	}
}

// source is an opened uploadJob.
type source struct {
	io.ReaderAt
	size       int64
	modifiedAt time.Time
	close      func() error
}

func openSource(path string) (*source, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		archive, err := client.OpenArchive(path)
		if err != nil {
			return nil, err
		}
		return &source{archive, archive.Size(), archive.ModifiedAt, func() error { return nil }}, nil
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s is not a regular file; to upload a pipe, pass - and redirect standard input", path)
	}
	file, err := os.Open(path)
	return &source{file, info.Size(), info.ModTime(), file.Close}, err
}
