package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/filestate"
)

// Job is the file or directory at path or, if there are any, an archive of files.
type Job struct {
	ID, path   string
	sourceName string // client.UploadOptions.SourceName
	EntryPath  string // client.UploadOptions.EntryPath
	files      []client.ArchiveFile
	err        error // why it cannot be uploaded
}

// NewJob takes a single file without a Name for an upload that is no archive.
func NewJob(title *discovery.Title, path string, files []client.ArchiveFile) Job {
	if len(files) == 1 && files[0].Name == "" {
		return Job{ID: title.ID, sourceName: title.SourceName, path: files[0].Path}
	}
	return Job{ID: title.ID, sourceName: title.SourceName, path: path, files: files}
}

// getBaseName also names a path such as ".".
func getBaseName(path string) (string, error) {
	absolutePath, err := filepath.Abs(path)
	return filepath.Base(absolutePath), err
}

// listJobs returns a job for each title under directory, and passes the other files to visitIgnored.
func (c *Command) listJobs(ctx context.Context, directory discovery.Directory, visitIgnored func(name, reason string)) (jobs []Job, err error) {
	options := discovery.Options{Prefix: c.Prefix, KeepExtension: c.KeepExtension, AcceptsAnyFile: c.SegmentBytes > 0, VisitIgnored: visitIgnored}
	options.Public, _ = video.ParsePublicFiles(AddLiteralPatterns(c.Public)) // Validate has checked them.
	options.Complete, _ = video.ParsePublicFiles(AddLiteralPatterns(c.Complete))
	if options.RootName, err = getBaseName(string(directory)); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	options.VisitTitle = func(title *discovery.Title) {
		var files []client.ArchiveFile
		for _, member := range title.Members {
			files = append(files, client.ArchiveFile{Name: member.Path, Path: directory.GetPath(member.Name)})
		}
		job := NewJob(title, directory.GetPath(title.Name), files)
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
	slices.SortFunc(jobs, func(x, y Job) int { return strings.Compare(x.path, y.path) })
	failCollisions(jobs)
	return jobs, ctx.Err()
}

// checkSinglePackage refuses a directory that has several packages and none of its own. A gateway would serve one
// as HLS and another as DASH, if their durations are equal.
func (c *Command) checkSinglePackage(ctx context.Context, directory string) error {
	jobs, err := c.listJobs(ctx, discovery.Directory(directory), func(string, string) {})
	if err != nil || slices.ContainsFunc(jobs, func(job Job) bool { return job.path == filepath.Clean(directory) }) {
		return err
	}
	if jobs = slices.DeleteFunc(jobs, func(job Job) bool { return job.files == nil || job.err != nil }); len(jobs) > 1 {
		return fmt.Errorf("%s contains %d titles, such as %s and %s: omit the ID to upload each as a video, or select one with --entry", directory, len(jobs), jobs[0].path, jobs[1].path)
	}
	return nil
}

// failCollisions fails all jobs that share an ID, because nothing tells which one is meant.
func failCollisions(jobs []Job) {
	jobByID := map[string]*Job{}
	for index := range jobs {
		job := &jobs[index]
		if job.err != nil {
			continue
		}
		if other := jobByID[job.ID]; other != nil {
			job.err = fmt.Errorf("%s and %s would both be stored as %q: rename one, or pass --keep-extension", other.path, job.path, job.ID)
			other.err = job.err
		}
		jobByID[job.ID] = job
	}
}

// Source is an opened Job.
type Source struct {
	content               io.ReaderAt
	Size                  int64
	modifiedAt            time.Time
	Close, checkUnchanged func() error
	// waitUntilIdle is set only for a single file.
	waitUntilIdle func(context.Context) error
	// stream is set only for standard input, which has content only if it was spooled.
	stream io.Reader
	// isSent means that a gateway may have all bytes, and may commit them whatever the client does.
	isSent atomic.Bool
}

// ReadAt withholds the last bytes of a source that has changed, so that no gateway commits it. Once
// they were sent, a repeated attempt needs them to learn the outcome, and the digest protects the content.
func (s *Source) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := s.content.ReadAt(buffer, offset)
	if err != nil || offset+int64(count) >= s.Size && !s.isSent.Load() {
		if err := s.checkUnchanged(); err != nil {
			return 0, err
		}
	}
	return count, err
}

// WaitForWriter fails if a process is still writing s. An upload may be shorter than the pause between two of its writes.
func (s *Source) WaitForWriter(ctx context.Context) error {
	if s.waitUntilIdle == nil {
		return nil
	}
	return s.waitUntilIdle(ctx)
}

// RecordProgress takes the number of bytes that the current attempt has sent.
func (s *Source) RecordProgress(sentBytes int64) {
	if sentBytes == s.Size {
		s.isSent.Store(true)
	}
}

// CheckAfterCommit fails if s has changed since it was sent, so that record may have only a part of it. It does
// not roll back, because another client may rely on the version (journal/bugs/changed_file_undoes_confirmed_upload.md).
func (s *Source) CheckAfterCommit(record *api.Video) error {
	if s.checkUnchanged == nil {
		return nil
	}
	change := s.checkUnchanged()
	if change == nil {
		return nil
	}
	err := fmt.Errorf("%w, and video %q now has the %d bytes from before that change: run the command again once its writer has finished", change, record.ID, s.Size)
	if record.Replaced != nil {
		err = fmt.Errorf("%w; %s", err, DescribeReplacement(record))
	}
	return err
}

func (j Job) OpenSource() (*Source, error) {
	if j.files != nil {
		return newArchiveSource(client.NewArchive(j.files))
	}
	return OpenSource(j.path)
}

func newArchiveSource(archive *client.Archive, err error) (*Source, error) {
	if err != nil {
		return nil, err
	}
	return &Source{content: archive, Size: archive.Size(), modifiedAt: archive.ModifiedAt, Close: func() error { return nil }, checkUnchanged: archive.CheckUnchanged}, nil
}

func OpenSource(path string) (*Source, error) {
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
	waitUntilIdle := func(ctx context.Context) error { return filestate.WaitUntilIdle(ctx, file, info) }
	return &Source{content: file, Size: info.Size(), modifiedAt: info.ModTime(), Close: file.Close, waitUntilIdle: waitUntilIdle, checkUnchanged: func() error {
		current, err := file.Stat()
		if err != nil {
			return err
		}
		return filestate.CheckUnchanged(path, info, current)
	}}, err
}
