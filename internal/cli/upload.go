package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/bytesize"
)

// UploadCommand is `vodstore upload`.
type UploadCommand struct {
	IDOrPath       string        `arg:"" name:"id-or-path" help:"Video ID. With one argument, the path; IDs are then derived from file names."`
	Path           string        `arg:"" optional:"" type:"nonempty" help:"A file, a packaged HLS directory, - for standard input, or (without an ID) a directory of videos."`
	Prefix         string        `help:"Prefix of the IDs that are derived from file names."`
	KeepExtension  bool          `help:"Keep the file name's extension in derived IDs."`
	Parallel       int           `default:"8" help:"Number of concurrent uploads from a directory."`
	Parts          bool          `help:"Combine the renditions, audio files and subtitles in the directory in one title."`
	Entry          string        `placeholder:"PATH" help:"The playlist or MPD to serve, relative to a directory or tar archive that has several titles."`
	Complete       []string      `sep:"none" placeholder:"PATTERN" help:"Files or directories whose titles are complete, although they look like renditions or segments. Repeatable."`
	Force          bool          `help:"Upload even if the same bytes are already stored under the ID."`
	Replace        *bool         `negatable:"" xor:"replace" help:"Replace a video that has other content. Default: only with an explicit ID and a path."`
	IfVersion      *string       `xor:"replace" placeholder:"VERSION" help:"Replace the video only if this is its current version."`
	Public         []string      `sep:"none" placeholder:"PATTERN" help:"File or directory of a package that viewers may fetch although no playlist references it. Repeatable."`
	SegmentBytes   bytesize.Size `placeholder:"SIZE" help:"Store opaque bytes as a synthetic video with segments of this size, such as 2MB."`
	ResumableBytes bytesize.Size `default:"64MiB" placeholder:"SIZE" help:"Size from which an interrupted upload is resumed instead of repeated (default ${default})."`
	Connection     `embed:""`
}

// Help returns the examples of the command's help.
func (c *UploadCommand) Help() string {
	return `Examples:

	vodstore upload pilot pilot.mp4
	vodstore upload pilot packaged-hls/
	vodstore upload --prefix season1- episodes/
	ffmpeg -i in.avi -c:a aac -f matroska - | vodstore upload pilot -`
}

// Validate checks the flags.
func (c *UploadCommand) Validate() error {
	switch {
	case c.Path == "" && c.IDOrPath == "-":
		return errors.New("an upload from standard input needs an ID: vodstore upload ID -")
	case c.Path != "" && c.Prefix != "":
		return errors.New("--prefix applies to derived IDs only, but an ID is given")
	case c.Path == "" && c.Entry != "":
		return errors.New("--entry selects the playlist of one video, so it needs an ID: vodstore upload ID PATH --entry PLAYLIST")
	case c.Parallel < 1:
		return fmt.Errorf("--parallel is %d, expected at least 1", c.Parallel)
	case c.IfVersion != nil:
		if _, err := video.ParseVersion(*c.IfVersion); err != nil {
			return fmt.Errorf("--if-version: %w", err)
		}
	}
	patterns := slices.Concat(c.Public, c.Complete)
	if _, err := video.ParsePublicFiles(addLiteralPatterns(patterns)); err != nil {
		return err
	}
	return video.CheckNewPatterns(patterns, nil)
}

// transferResult is one line of the output.
type transferResult struct {
	*api.Video
	ID      string `json:"id"`
	Path    string `json:"path"`
	Skipped bool   `json:"skipped,omitempty"`
	Error   string `json:"error,omitempty"`
}

// Run uploads the videos.
func (c *UploadCommand) Run(ctx context.Context, connection *client.Client) error {
	display := startProgress(ctx, !c.JSON)
	defer display.stop()
	job := uploadJob{id: c.IDOrPath, path: cmp.Or(c.Path, c.IDOrPath), entryPath: filepath.ToSlash(c.Entry)}
	if job.path == "-" {
		return c.uploadVideo(ctx, connection, display, job)
	}
	info, err := os.Stat(job.path)
	if err != nil {
		return err
	}
	switch isTree := info.IsDir() && !c.Parts; {
	case c.Path != "" && !c.Force && isOtherVideoFile(job.id, info): // as from `vodstore upload *.mp4`
		return fmt.Errorf("the ID %q is also a file: to upload several files pass their directory, or pass --force to store %s under this ID", job.id, job.path)
	case isTree && c.Path == "":
		return c.uploadDirectory(ctx, connection, display, discovery.Directory(job.path))
	case isTree && c.Entry != "":
	case isTree && !discovery.Directory(job.path).ContainsPlaylist():
		return fmt.Errorf("%s contains no .m3u8 or .mpd playlist; to upload each file in it as a video, omit the ID, or pass --parts to combine them in one title", job.path)
	case isTree && !c.Force:
		err = c.checkSinglePackage(ctx, job.path)
	case c.Path == "":
		job.sourceName, err = getBaseName(job.path)
		job.id = video.DeriveID(c.Prefix, job.sourceName, info.IsDir() || c.KeepExtension)
	}
	if err != nil {
		return err
	}
	return c.uploadVideo(ctx, connection, display, job)
}

func (c *UploadCommand) uploadVideo(ctx context.Context, connection *client.Client, display *progress, job uploadJob) error {
	result, err := c.upload(ctx, connection, display, job)
	if err != nil {
		return err
	}
	if err := c.printUpload(display, result); err != nil || c.JSON {
		return err
	}
	_, err = fmt.Fprintln(display.stdout, formatWatchURL(connection, result.Video))
	return err
}

func (c *UploadCommand) uploadDirectory(ctx context.Context, connection *client.Client, display *progress, directory discovery.Directory) error {
	jobs, err := c.listJobs(ctx, directory, func(name, reason string) { printReason(display, "ignored", name, reason) })
	switch {
	case err != nil:
		return err
	case len(jobs) == 0:
		return fmt.Errorf("%s contains no videos", directory)
	case len(jobs) == 1 && jobs[0].path == directory.GetPath(""):
		return c.uploadVideo(ctx, connection, display, jobs[0])
	}
	var totals transferTotals
	printResult := func(result transferResult) error { return c.printUpload(display, result) }
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(c.Parallel)
	for _, job := range jobs {
		group.Go(func() error {
			result, err := c.upload(ctx, connection, display, job)
			return totals.addResult(ctx, result, err, printResult)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return printSummary(display.stderr, totals.failureCount, totals.formatSummary())
}

func (c *UploadCommand) upload(ctx context.Context, connection *client.Client, display *progress, job uploadJob) (result transferResult, err error) {
	result = transferResult{ID: job.id, Path: job.path}
	if job.err != nil {
		return result, job.err
	}
	var input *source
	if job.path == "-" {
		input, err = openStream(ctx, os.Stdin, c.Public)
	} else {
		input, err = job.openSource()
	}
	if err != nil {
		return result, err
	}
	defer input.close() //nolint:errcheck // The file is only read.
	var identical *api.Video
	if job.path != "-" {
		if identical, result.Skipped, err = c.findIdentical(ctx, connection, job.id, input); result.Skipped || err != nil {
			result.Video = identical
			return result, err
		}
	}
	if input.content != nil && c.SegmentBytes == 0 {
		if err := input.checkArchiveEntry(job.entryPath); err != nil {
			return result, err
		}
	}
	if result.Video, err = c.sendSource(ctx, connection, display, job, input, c.choosePrecondition(identical)); err == nil {
		input.warnIfChanged(display.stderr, job.id)
	}
	return result, c.explainRefusal(job.id, err)
}

func (c *UploadCommand) sendSource(ctx context.Context, connection *client.Client, display *progress, job uploadJob, input *source, precondition client.Precondition) (*api.Video, error) {
	patterns, err := input.resolveArchivePatterns(c.Public)
	if err != nil {
		return nil, err
	}
	updateBar, removeBar := display.addBar(job.id, input.size)
	defer removeBar()
	options := client.UploadOptions{SegmentBytes: int(c.SegmentBytes), Precondition: precondition, PublicPatterns: patterns, SourceName: job.sourceName, EntryPath: job.entryPath}
	options.OnProgress = func(sentBytes int64) {
		input.recordProgress(sentBytes)
		updateBar(sentBytes)
	}
	switch {
	case job.path == "-":
		return connection.UploadStream(ctx, job.id, input.stream, options)
	case input.size < int64(c.ResumableBytes):
		return connection.Upload(ctx, job.id, input, input.size, options)
	}
	return uploadResumable(ctx, connection, display, job, input, options)
}

// uploadResumable keeps the upload's URL in the user's cache directory, under a key that changes
// with the source, so that running the command again continues it.
func uploadResumable(ctx context.Context, connection *client.Client, display *progress, job uploadJob, input *source, options client.UploadOptions) (*api.Video, error) {
	cacheDirectory, cacheErr := os.UserCacheDir()
	absolutePath, pathErr := filepath.Abs(job.path)
	if cacheErr != nil || pathErr != nil {
		return connection.UploadResumable(ctx, job.id, input, input.size, client.ResumableOptions{UploadOptions: options})
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%s %q %d %d %d", job.id, absolutePath, input.size, input.modifiedAt.UnixNano(), options.SegmentBytes))
	statePath := filepath.Join(cacheDirectory, "vodstore", "uploads", fmt.Sprintf("%x", key))
	uploadURL, _ := os.ReadFile(statePath) // Without it the upload starts from the beginning.
	record, err := connection.UploadResumable(ctx, job.id, input, input.size, client.ResumableOptions{
		UploadOptions: options,
		UploadURL:     string(uploadURL),
		OnCreate: func(uploadURL string) {
			if err := errors.Join(os.MkdirAll(filepath.Dir(statePath), 0o700), os.WriteFile(statePath, []byte(uploadURL), 0o600)); err != nil {
				fmt.Fprintf(display.stderr, "warning: %s: a later run cannot resume this upload: %v\n", job.id, err)
			}
		},
	})
	if record != nil {
		err = errors.Join(err, os.RemoveAll(statePath))
	}
	return record, err
}

func (c *UploadCommand) printUpload(display *progress, result transferResult) (err error) {
	switch {
	case c.JSON:
		return json.NewEncoder(display.stdout).Encode(result)
	case result.Error != "":
		printReason(display, "failed", result.Path, result.Error)
	case result.Skipped:
		_, err = fmt.Fprintf(display.stdout, "skipped %s: already stored\n", result.ID)
	default:
		_, err = fmt.Fprintf(display.stdout, "uploaded %s: %s, %s\n", result.ID, formatBytes(result.Size), formatSeconds(result.DurationSeconds))
		if result.Replaced != nil {
			fmt.Fprintln(display.stdout, describeReplacement(result.Video))
		}
		printWarnings(display, result)
	}
	return err
}

func printReason(display *progress, status, name, reason string) {
	fmt.Fprintln(display.stderr, EscapeControls(status+" "+name+": "+reason))
}

func printWarnings(display *progress, result transferResult) {
	for _, warning := range result.Warnings {
		fmt.Fprintf(display.stderr, "warning: %s: %s\n", result.ID, EscapeControls(warning))
	}
}

func formatWatchURL(connection *client.Client, record *api.Video) string {
	return connection.Gateway() + "/watch#" + record.PlaybackPath
}
