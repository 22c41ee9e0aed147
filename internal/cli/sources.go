package cli

import (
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
var videoExtensions = strings.Fields(".mp4 .m4v .m4a .mov .mkv .mka .webm .ts .m2ts .mts .avi .flv .wmv .mpg .mpeg .mxf .ogv .3gp")

// uploadJob is one file or packaged HLS directory.
type uploadJob struct{ id, path string }

func hasVideoExtension(name string) bool {
	return slices.Contains(videoExtensions, strings.ToLower(path.Ext(name)))
}

// isOtherVideoFile reports whether name is a video file other than the one that info describes.
func isOtherVideoFile(name string, info fs.FileInfo) bool {
	other, err := os.Stat(name)
	return err == nil && hasVideoExtension(name) && path.Base(name) != info.Name() && !os.SameFile(other, info)
}

// containsPlaylist includes DASH manifests, so that such a directory is one title and not its segments.
func containsPlaylist(directory string) bool {
	entries, _ := os.ReadDir(directory) // The walk or the upload reports an unreadable directory.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return slices.Contains([]string{".m3u8", ".mpd"}, strings.ToLower(path.Ext(entry.Name())))
	})
}

func (c *UploadCommand) deriveID(name string, isDirectory bool) string {
	return video.DeriveID(c.Prefix, name, isDirectory || c.KeepExtension)
}

// listJobs returns a job for each video under directory, and the names of the other files.
func (c *UploadCommand) listJobs(directory string) (jobs []uploadJob, ignored []string, err error) {
	pathByID := map[string]string{}
	err = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		job := uploadJob{id: c.deriveID(name, entry.IsDir()), path: filepath.Join(directory, name)}
		switch {
		case strings.HasPrefix(entry.Name(), "."):
		case entry.IsDir() && !containsPlaylist(job.path):
			return nil
		case !entry.IsDir() && c.SegmentBytes == 0 && !hasVideoExtension(name):
			ignored = append(ignored, name)
		case pathByID[job.id] != "":
			return fmt.Errorf("%s and %s would both be stored as %q: rename one, or pass --keep-extension", pathByID[job.id], job.path, job.id)
		default:
			if err := video.ValidateID(job.id); err != nil {
				return fmt.Errorf("derive an ID from %s: %w", job.path, err)
			}
			pathByID[job.id], jobs = job.path, append(jobs, job)
		}
		if entry.IsDir() {
			return fs.SkipDir
		}
		return nil
	})
	return jobs, ignored, err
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
