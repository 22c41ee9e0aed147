// Package upload implements `vodstore upload`, and the transfer of a source that `vodstore import` shares.
package upload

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
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/bytesize"
)

// Command is `vodstore upload`.
type Command struct {
	IDOrPath           string              `arg:"" name:"id-or-path" help:"Video ID. With one argument, the path; IDs are then derived from file names."`
	Path               string              `arg:"" optional:"" type:"nonempty" help:"A file, a packaged HLS directory, - for standard input, or (without an ID) a directory of videos."`
	Prefix             string              `help:"Prefix of the IDs that are derived from file names."`
	KeepExtension      bool                `help:"Keep the file name's extension in derived IDs."`
	Parallel           int                 `default:"8" help:"Number of concurrent uploads from a directory."`
	Parts              bool                `help:"Combine the renditions, audio files and subtitles in the directory in one title."`
	Entry              string              `placeholder:"PATH" help:"The playlist or MPD to serve, relative to a directory or tar archive that has several titles."`
	Complete           []string            `sep:"none" placeholder:"PATTERN" help:"Files or directories whose titles are complete, although they look like renditions or segments. Repeatable."`
	Force              bool                `help:"Upload even if the same bytes are already stored under the ID."`
	Replace            *bool               `negatable:"" xor:"replace" help:"Replace a video that has other content. Default: only with an explicit ID and a path."`
	IfVersion          *string             `xor:"replace" placeholder:"VERSION" help:"Replace the video only if this is its current version."`
	Public             []string            `sep:"none" placeholder:"PATTERN" help:"File or directory of a package that viewers may fetch although no playlist references it. Repeatable."`
	SegmentBytes       bytesize.Size       `placeholder:"SIZE" help:"Store opaque bytes as a synthetic video with segments of this size, such as 2MB."`
	ResumableBytes     bytesize.Size       `default:"64MiB" placeholder:"SIZE" help:"Size from which an interrupted upload is resumed instead of repeated (default ${default})."`
	Period             command.PeriodFlags `embed:"" prefix:"available-"`
	WaitMirrored       bool                `help:"Return only once a standby has the video too."`
	command.Connection `embed:""`
}

// Help returns the examples of the command's help.
func (c *Command) Help() string {
	return `Examples:

	vodstore upload pilot pilot.mp4
	vodstore upload pilot packaged-hls/
	vodstore upload --prefix season1- episodes/
	ffmpeg -i in.avi -c:a aac -f matroska - | vodstore upload pilot -`
}

// Validate checks the flags.
func (c *Command) Validate() error {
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
	if _, err := video.ParsePublicFiles(AddLiteralPatterns(patterns)); err != nil {
		return err
	}
	return video.CheckNewPatterns(patterns, nil)
}

// Result is one line of the output.
type Result struct {
	*api.Video
	ID      string `json:"id"`
	Path    string `json:"path"`
	Skipped bool   `json:"skipped,omitempty"`
	Error   string `json:"error,omitempty"`
}

// Run uploads the videos.
func (c *Command) Run(ctx context.Context, connection *client.Client) error {
	display := command.StartProgress(ctx, !c.JSON)
	defer display.Stop()
	job := Job{ID: c.IDOrPath, path: cmp.Or(c.Path, c.IDOrPath), EntryPath: filepath.ToSlash(c.Entry)}
	if job.path == "-" {
		return c.uploadVideo(ctx, connection, display, job)
	}
	info, err := os.Stat(job.path)
	if err != nil {
		return err
	}
	switch isTree := info.IsDir() && !c.Parts; {
	case c.Path != "" && !c.Force && c.isOtherSource(ctx, info):
		return fmt.Errorf("the ID %q is also a file or directory: to upload several videos pass their directory, or pass --force to store %s under this ID", job.ID, job.path)
	case isTree && c.Path == "":
		return c.uploadDirectory(ctx, connection, display, discovery.Directory(job.path))
	case isTree && c.Entry != "":
	case isTree && !discovery.Directory(job.path).ContainsPlaylist():
		return fmt.Errorf("%s contains no .m3u8 or .mpd playlist; to upload each file in it as a video, omit the ID, or pass --parts to combine them in one title", job.path)
	case isTree && !c.Force:
		err = c.checkSinglePackage(ctx, job.path)
	case c.Path == "":
		job.sourceName, err = getBaseName(job.path)
		job.ID = video.DeriveID(c.Prefix, job.sourceName, info.IsDir() || c.KeepExtension)
	}
	if err != nil {
		return err
	}
	return c.uploadVideo(ctx, connection, display, job)
}

func (c *Command) uploadVideo(ctx context.Context, connection *client.Client, display *command.Progress, job Job) error {
	result, err := c.upload(ctx, connection, display, job)
	if err != nil {
		return err
	}
	if err := c.printUpload(display, result); err != nil || c.JSON {
		return err
	}
	_, err = fmt.Fprintln(display.Stdout, FormatWatchURL(connection, result.Video))
	return err
}

func (c *Command) uploadDirectory(ctx context.Context, connection *client.Client, display *command.Progress, directory discovery.Directory) error {
	jobs, err := c.listJobs(ctx, directory, func(name, reason string) { PrintReason(display, "ignored", name, reason) })
	switch {
	case err != nil:
		return err
	case len(jobs) == 0:
		return fmt.Errorf("%s contains no videos", directory)
	case len(jobs) == 1 && jobs[0].path == directory.GetPath(""):
		return c.uploadVideo(ctx, connection, display, jobs[0])
	}
	var totals Totals
	printResult := func(result Result) error { return c.printUpload(display, result) }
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
	return command.PrintSummary(display.Stderr, totals.FailureCount, totals.FormatSummary())
}

func (c *Command) upload(ctx context.Context, connection *client.Client, display *command.Progress, job Job) (Result, error) {
	result, err := c.storeVideo(ctx, connection, display, job)
	if err == nil && c.WaitMirrored {
		if err = connection.WaitUntilMirrored(ctx, job.ID); err != nil {
			err = fmt.Errorf("video %q is stored, but not known to be mirrored: %w", job.ID, err)
		}
	}
	return result, err
}

func (c *Command) storeVideo(ctx context.Context, connection *client.Client, display *command.Progress, job Job) (result Result, err error) {
	result = Result{ID: job.ID, Path: job.path}
	if job.err != nil {
		return result, job.err
	}
	var input *Source
	if job.path == "-" {
		input, err = openStream(ctx, os.Stdin, c.Public)
	} else {
		input, err = job.OpenSource()
	}
	if err != nil {
		return result, err
	}
	defer input.Close() //nolint:errcheck // The file is only read.
	if err := input.WaitForWriter(ctx); err != nil {
		return result, err
	}
	var identical *api.Video
	if job.path != "-" {
		if identical, result.Skipped, err = c.findIdentical(ctx, connection, job.ID, input); result.Skipped || err != nil {
			result.Video = identical
			return result, err
		}
	}
	if input.content != nil && c.SegmentBytes == 0 {
		if err := input.checkArchiveEntry(job.EntryPath); err != nil {
			return result, err
		}
	}
	if result.Video, err = c.SendSource(ctx, connection, display, job, input, c.choosePrecondition(identical)); err == nil {
		return result, input.CheckAfterCommit(result.Video)
	}
	return result, c.explainRefusal(job.ID, err)
}

func (c *Command) SendSource(ctx context.Context, connection *client.Client, display *command.Progress, job Job, input *Source, precondition client.Precondition) (*api.Video, error) {
	patterns, err := input.resolveArchivePatterns(c.Public)
	if err != nil {
		return nil, err
	}
	updateBar, removeBar := display.AddBar(job.ID, input.Size)
	defer removeBar()
	options := client.UploadOptions{SegmentBytes: int(c.SegmentBytes), Precondition: precondition, PublicPatterns: patterns, SourceName: job.sourceName, EntryPath: job.EntryPath, Period: api.Period(c.Period)}
	options.OnProgress = func(sentBytes int64) {
		input.RecordProgress(sentBytes)
		updateBar(sentBytes)
	}
	switch {
	case job.path == "-":
		return connection.UploadStream(ctx, job.ID, input.stream, options)
	case input.Size < int64(c.ResumableBytes):
		return connection.Upload(ctx, job.ID, input, input.Size, options)
	}
	return uploadResumable(ctx, connection, display, job, input, options)
}

// uploadResumable keeps the upload's URL in the user's cache directory, under a key that changes
// with the source, so that running the command again continues it.
func uploadResumable(ctx context.Context, connection *client.Client, display *command.Progress, job Job, input *Source, options client.UploadOptions) (*api.Video, error) {
	cacheDirectory, cacheErr := os.UserCacheDir()
	absolutePath, pathErr := filepath.Abs(job.path)
	if cacheErr != nil || pathErr != nil {
		return connection.UploadResumable(ctx, job.ID, input, input.Size, client.ResumableOptions{UploadOptions: options})
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%s %q %d %d %d", job.ID, absolutePath, input.Size, input.modifiedAt.UnixNano(), options.SegmentBytes))
	statePath := filepath.Join(cacheDirectory, "vodstore", "uploads", fmt.Sprintf("%x", key))
	uploadURL, _ := os.ReadFile(statePath) // Without it the upload starts from the beginning.
	record, err := connection.UploadResumable(ctx, job.ID, input, input.Size, client.ResumableOptions{
		UploadOptions: options,
		UploadURL:     string(uploadURL),
		OnCreate: func(uploadURL string) {
			if err := errors.Join(os.MkdirAll(filepath.Dir(statePath), 0o700), os.WriteFile(statePath, []byte(uploadURL), 0o600)); err != nil {
				fmt.Fprintf(display.Stderr, "warning: %s: a later run cannot resume this upload: %v\n", job.ID, err)
			}
		},
	})
	if record != nil {
		err = errors.Join(err, os.RemoveAll(statePath))
	}
	return record, err
}

func (c *Command) printUpload(display *command.Progress, result Result) (err error) {
	switch {
	case c.JSON:
		return json.NewEncoder(display.Stdout).Encode(result)
	case result.Error != "":
		PrintReason(display, "failed", result.Path, result.Error)
	case result.Skipped:
		_, err = fmt.Fprintf(display.Stdout, "skipped %s: already stored\n", result.ID)
	default:
		_, err = fmt.Fprintf(display.Stdout, "uploaded %s: %s, %s\n", result.ID, command.FormatBytes(result.Size), command.FormatSeconds(result.DurationSeconds))
		if result.Availability != nil {
			fmt.Fprintf(display.Stdout, "availability of %s: %s\n", result.ID, command.FormatAvailability(result.Availability))
		}
		if result.Replaced != nil {
			fmt.Fprintln(display.Stdout, DescribeReplacement(result.Video))
		}
		PrintWarnings(display, result)
	}
	return err
}

func PrintReason(display *command.Progress, status, name, reason string) {
	fmt.Fprintln(display.Stderr, command.EscapeControls(status+" "+name+": "+reason))
}

func PrintWarnings(display *command.Progress, result Result) {
	for _, warning := range result.Warnings {
		fmt.Fprintf(display.Stderr, "warning: %s: %s\n", result.ID, command.EscapeControls(warning))
	}
}

func FormatWatchURL(connection *client.Client, record *api.Video) string {
	return connection.Gateway() + "/watch#" + record.PlaybackPath
}

// DescribeReplacement tells what a write has replaced, and how to undo it.
func DescribeReplacement(record *api.Video) string {
	replaced := record.Replaced
	return fmt.Sprintf("replaced %s: it was %s, %s; undo until %s with: vodstore rollback %s %s",
		record.ID, command.FormatBytes(replaced.Size), command.FormatSeconds(replaced.DurationSeconds), command.FormatTime(replaced.ExpiresAt), record.ID, replaced.Version)
}
