package cli

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/digest"
	"github.com/sovira/vodstore/internal/platform/filestate"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const sourcePollInterval = 10 * time.Millisecond

// uploadJob is the file or directory at path or, if there are any, an archive of files.
type uploadJob struct {
	id, path   string
	sourceName string // client.UploadOptions.SourceName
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
		job.err = title.Err
		mutex.Lock()
		defer mutex.Unlock()
		jobs = append(jobs, job)
	}
	discovery.Walk(ctx, directory, options)
	slices.SortFunc(jobs, func(x, y uploadJob) int { return strings.Compare(x.path, y.path) })
	failCollisions(jobs)
	return jobs, ctx.Err()
}

// checkSinglePackage refuses a directory with the playlists of several titles, of which a gateway would serve only one.
func (c *UploadCommand) checkSinglePackage(ctx context.Context, directory string) error {
	jobs, err := c.listJobs(ctx, discovery.Directory(directory), func(string, string) {})
	if err != nil {
		return err
	} else if index := slices.IndexFunc(jobs, func(job uploadJob) bool { return job.path == filepath.Clean(directory) }); index >= 0 {
		if len(jobs) == 1 {
			return nil
		}
		return jobs[index].checkEntry()
	}
	if jobs = slices.DeleteFunc(jobs, func(job uploadJob) bool { return job.files == nil || job.err != nil }); len(jobs) > 1 {
		return fmt.Errorf("%s contains %d titles, such as %s and %s: omit the ID to upload each as a video, or pass --force to serve only the first", directory, len(jobs), jobs[0].path, jobs[1].path)
	}
	return nil
}

// checkEntry fails if a gateway would take the playlist of another title as the entry of the directory j.path.
func (j uploadJob) checkEntry() error {
	archive, err := client.OpenArchive(j.path)
	if err != nil {
		return err
	}
	files, err := hlspackage.ListFiles(archive, archive.Size())
	if err != nil {
		return err
	}
	entry, err := hlspackage.FindEntry(archive, files)
	if err != nil {
		return err
	}
	entryPath, hasSameFormat := filepath.Join(j.path, entry.Path), false
	for _, file := range j.files {
		if file.Path == entryPath {
			return nil
		}
		hasSameFormat = hasSameFormat || strings.EqualFold(path.Ext(file.Name), path.Ext(entry.Path))
	}
	if !hasSameFormat { // A playlist with its own segments may be the HLS form of the title's MPD.
		return nil
	}
	return fmt.Errorf("%s contains several titles, and the video would play %s instead of the directory's own playlist: move that title out, omit the ID to upload each as a video, or pass --force to serve it", j.path, entryPath)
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
}

// ReadAt withholds the last bytes of a source that has changed, so that no gateway commits it.
func (s *source) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := s.content.ReadAt(buffer, offset)
	if err != nil || offset+int64(count) >= s.size {
		if err := s.checkUnchanged(); err != nil {
			return 0, err
		}
	}
	return count, err
}

// sendUnlessChanged calls send, and fails if the source changes before the response. A new size cancels send,
// because a gateway commits long after the last byte and abandons the upload of a closed connection.
// A commit is never undone: another client may have skipped its upload because of it.
func (s *source) sendUnlessChanged(ctx context.Context, send func(context.Context) (*api.Video, error)) (*api.Video, error) {
	sendContext, cancel := context.WithCancel(ctx)
	defer cancel()
	changes := make(chan error, 1)
	go func() {
		defer cancel()
		changes <- s.waitForNewSize(sendContext)
	}()
	record, err := send(sendContext)
	cancel()
	if change := <-changes; err == nil {
		return record, s.checkCommitted(ctx, record)
	} else if change != nil {
		return record, fmt.Errorf("%w; the upload was aborted, unless the gateway had already committed the earlier content", change)
	}
	return record, err
}

// waitForNewSize returns nil when ctx ends.
func (s *source) waitForNewSize(ctx context.Context) error {
	for delay := sourcePollInterval; wait.Sleep(ctx, delay); {
		startedAt := time.Now()
		if change := s.checkUnchanged(); filestate.HasNewSize(change) {
			return change
		}
		delay = max(sourcePollInterval, 10*time.Since(startedAt)) // An archive may have 100,000 files.
	}
	return nil
}

// checkCommitted fails if the source no longer has the content of record.
func (s *source) checkCommitted(ctx context.Context, record *api.Video) error {
	change := s.checkUnchanged()
	if filestate.HasSameSize(change) {
		if sum, err := digest.Compute(ctx, s.content, s.size); err != nil {
			return fmt.Errorf("%w; video %q was stored, but the comparison with its source has failed: %w", change, record.ID, err)
		} else if fmt.Sprintf("%x", sum) == record.SHA256 {
			if change = s.checkUnchanged(); filestate.HasSameSize(change) {
				return nil
			}
		}
	}
	if change == nil {
		return nil
	} else if record.Replaced == nil {
		return fmt.Errorf("%w, with --replace, because the new video %q may be incomplete", change, record.ID)
	}
	return fmt.Errorf("%w, with --replace, because video %q may be incomplete; 'vodstore rollback %[2]s %[3]s' restores the replaced version", change, record.ID, record.Replaced.Version)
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
	return &source{archive, archive.Size(), archive.ModifiedAt, func() error { return nil }, archive.CheckUnchanged, nil}, nil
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
	return &source{file, info.Size(), info.ModTime(), file.Close, func() error {
		current, err := file.Stat()
		if err != nil {
			return err
		}
		return filestate.CheckUnchanged(path, info, current)
	}, nil}, err
}
