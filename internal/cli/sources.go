package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/filestate"
)

// uploadJob is the file or directory at path or, if there are any, an archive of files.
type uploadJob struct {
	id, path   string
	sourceName string // client.UploadOptions.SourceName
	entryPath  string // client.UploadOptions.EntryPath
	files      []client.ArchiveFile
	err        error // why it cannot be uploaded
}

// newUploadJob takes a single file without a Name for an upload that is no archive.
func newUploadJob(title *discovery.Title, path string, files []client.ArchiveFile) uploadJob {
	if len(files) == 1 && files[0].Name == "" {
		return uploadJob{id: title.ID, sourceName: title.SourceName, path: files[0].Path}
	}
	return uploadJob{id: title.ID, sourceName: title.SourceName, path: path, files: files}
}

// isOtherVideoFile reports whether name is a video file other than the one that info describes.
func isOtherVideoFile(name string, info fs.FileInfo) bool {
	other, err := os.Stat(name)
	return err == nil && discovery.HasVideoExtension(name) && path.Base(name) != info.Name() && !os.SameFile(other, info)
}

// getBaseName also names a path such as ".".
func getBaseName(path string) (string, error) {
	absolutePath, err := filepath.Abs(path)
	return filepath.Base(absolutePath), err
}

// listJobs returns a job for each title under directory, and passes the other files to visitIgnored.
func (c *UploadCommand) listJobs(ctx context.Context, directory discovery.Directory, visitIgnored func(name, reason string)) (jobs []uploadJob, err error) {
	options := discovery.Options{Prefix: c.Prefix, KeepExtension: c.KeepExtension, AcceptsAnyFile: c.SegmentBytes > 0, VisitIgnored: visitIgnored}
	options.Public, _ = video.ParsePublicFiles(addLiteralPatterns(c.Public)) // Validate has checked them.
	options.Complete, _ = video.ParsePublicFiles(addLiteralPatterns(c.Complete))
	if options.RootName, err = getBaseName(string(directory)); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	options.VisitTitle = func(title *discovery.Title) {
		var files []client.ArchiveFile
		for _, member := range title.Members {
			files = append(files, client.ArchiveFile{Name: member.Path, Path: directory.GetPath(member.Name)})
		}
		job := newUploadJob(title, directory.GetPath(title.Name), files)
		// With an ID, or as the only argument, the package is named explicitly.
		if job.err = title.Err; job.err == nil && title.CheckComplete != nil && c.Path == "" && title.Name != "" {
			if job.err = title.CheckComplete(ctx); errors.Is(job.err, discovery.ErrMayBeIncomplete) {
				job.err = fmt.Errorf("%w: run the command again later, or pass --complete with its name", job.err)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		jobs = append(jobs, job)
	}
	discovery.Walk(ctx, directory, options)
	slices.SortFunc(jobs, func(x, y uploadJob) int { return strings.Compare(x.path, y.path) })
	failCollisions(jobs)
	return jobs, ctx.Err()
}

// checkSinglePackage refuses a directory that has several packages and none of its own. A gateway would serve one
// as HLS and another as DASH, if their durations are equal.
func (c *UploadCommand) checkSinglePackage(ctx context.Context, directory string) error {
	jobs, err := c.listJobs(ctx, discovery.Directory(directory), func(string, string) {})
	if err != nil || slices.ContainsFunc(jobs, func(job uploadJob) bool { return job.path == filepath.Clean(directory) }) {
		return err
	}
	if jobs = slices.DeleteFunc(jobs, func(job uploadJob) bool { return job.files == nil || job.err != nil }); len(jobs) > 1 {
		return fmt.Errorf("%s contains %d titles, such as %s and %s: omit the ID to upload each as a video, or select one with --entry", directory, len(jobs), jobs[0].path, jobs[1].path)
	}
	return nil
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
	content               io.ReaderAt
	size                  int64
	modifiedAt            time.Time
	close, checkUnchanged func() error
	// stream is set only for standard input, which has content only if it was spooled.
	stream io.Reader
	// isSent means that a gateway may have all bytes, and may commit them whatever the client does.
	isSent atomic.Bool
}

// ReadAt withholds the last bytes of a source that has changed, so that no gateway commits it. Once
// they were sent, a repeated attempt needs them to learn the outcome, and the digest protects the content.
func (s *source) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := s.content.ReadAt(buffer, offset)
	if err != nil || offset+int64(count) >= s.size && !s.isSent.Load() {
		if err := s.checkUnchanged(); err != nil {
			return 0, err
		}
	}
	return count, err
}

// recordProgress takes the number of bytes that the current attempt has sent.
func (s *source) recordProgress(sentBytes int64) {
	if sentBytes == s.size {
		s.isSent.Store(true)
	}
}

// warnIfChanged follows the commit of s as a part of video id.
func (s *source) warnIfChanged(output io.Writer, id string) {
	if s.checkUnchanged == nil {
		return
	} else if change := s.checkUnchanged(); change != nil {
		fmt.Fprintln(output, EscapeControls(fmt.Sprintf("warning: %s: the %d bytes from before a change were stored: %v", id, s.size, change)))
	}
}

func (j uploadJob) openSource() (*source, error) {
	if j.files != nil {
		return newArchiveSource(client.NewArchive(j.files))
	}
	return openSource(j.path)
}

func newArchiveSource(archive *client.Archive, err error) (*source, error) {
	if err != nil {
		return nil, err
	}
	return &source{content: archive, size: archive.Size(), modifiedAt: archive.ModifiedAt, close: func() error { return nil }, checkUnchanged: archive.CheckUnchanged}, nil
}

func openSource(path string) (*source, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		return newArchiveSource(client.OpenArchive(path))
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s is not a regular file; to upload a pipe, pass - and redirect standard input", path)
	}
	file, err := os.Open(path)
	return &source{content: file, size: info.Size(), modifiedAt: info.ModTime(), close: file.Close, checkUnchanged: func() error {
		current, err := file.Stat()
		if err != nil {
			return err
		}
		return filestate.CheckUnchanged(path, info, current)
	}}, err
}
