package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/upload"
	"github.com/sovira/vodstore/internal/format/video"
)

// FilesCommand is `vodstore files`.
type FilesCommand struct {
	List    filesListCommand    `cmd:"" help:"List the hidden files of packages: video ID, path and bytes, separated by tabs."`
	Publish filesPublishCommand `cmd:"" help:"Let viewers fetch files that no playlist references."`
	Hide    filesHideCommand    `cmd:"" help:"Hide files in every version and in later uploads, until they are published."`
}

// Help returns the examples of the command's help.
func (c *FilesCommand) Help() string {
	return `Examples:

	vodstore files list > hidden.tsv
	vodstore files publish --from hidden.tsv
	vodstore files publish --all --pattern poster.jpg --pattern 'thumbnails/*.jpg'
	vodstore files hide pilot --pattern notes.txt`
}

type packageSelection struct {
	IDs                []string `arg:"" optional:"" name:"id" help:"Video IDs."`
	Prefix             string   `help:"Select the videos whose IDs start with this."`
	Parallel           uint8    `default:"16" help:"Number of concurrent videos."`
	command.Connection `embed:""`
	// includesTrash extends a selection without IDs to the deleted videos.
	includesTrash bool
}

// printFiles prints the files that handle returns for each selected video, and continues after a
// video that fails. description completes the summary.
func (s *packageSelection) printFiles(ctx context.Context, connection *client.Client, description string, handle func(ctx context.Context, id string) (*api.PublicFiles, error)) error {
	fileCount := 0
	videoCount, failureCount, err := processVideos(ctx, connection, s, handle, func(files *api.PublicFiles) error {
		fileCount += len(files.Unreferenced)
		return s.printPackage(files)
	})
	if err != nil {
		return err
	}
	return command.PrintSummary(os.Stderr, failureCount, fmt.Sprintf("%d files %s; %d videos examined, %d failed", fileCount, description, videoCount, failureCount))
}

func (s *packageSelection) printPackage(files *api.PublicFiles) error {
	if s.JSON && len(files.Unreferenced) > 0 {
		return json.NewEncoder(os.Stdout).Encode(files)
	}
	output := bufio.NewWriter(os.Stdout)
	for _, file := range files.Unreferenced {
		fmt.Fprintf(output, "%s\t%s\t%d\n", files.VideoID, formatPathCell(file.Path), file.Size)
	}
	return output.Flush()
}

type filesListCommand struct {
	Public         bool             `xor:"kind" help:"List the public files instead."`
	HiddenPatterns bool             `xor:"kind" help:"List instead the patterns that are hidden in every version and in later uploads. They are arguments for --pattern, not lines for --from."`
	Selection      packageSelection `embed:""`
}

func (c *filesListCommand) Run(ctx context.Context, connection *client.Client) error {
	return c.Selection.printFiles(ctx, connection, "listed", func(ctx context.Context, id string) (*api.PublicFiles, error) {
		files, err := connection.GetPublicFiles(ctx, id)
		if err == nil && c.HiddenPatterns {
			files.Unreferenced = nil
			for _, pattern := range files.HiddenPatterns {
				files.Unreferenced = append(files.Unreferenced, api.UnreferencedFile{Path: pattern, Denied: true})
			}
		} else if err == nil {
			files.Unreferenced = slices.DeleteFunc(files.Unreferenced, func(file api.UnreferencedFile) bool { return file.Public != c.Public })
		}
		return files, err
	})
}

// patternBatchSize keeps a list of literal patterns within the limit of video.ParsePublicFiles.
const patternBatchSize = 1000

// maxRequestPatternCount is the number of paths that a gateway accepts in one publish.
const maxRequestPatternCount = 100_000

const maxReportedPatternCount = 10

// fileChange selects the files that publish and hide change.
type fileChange struct {
	Patterns  []string         `name:"pattern" required:"" xor:"files" sep:"none" placeholder:"PATTERN" help:"A file or directory, from the root of the package. * matches within one name, so '*' selects everything; ? and [...] match one character, or themselves. Repeatable."`
	From      *os.File         `required:"" xor:"files" placeholder:"FILE" help:"Lines that 'files list' has printed; - for standard input."`
	All       bool             `help:"Select every video."`
	Selection packageSelection `embed:""`
}

type filesPublishCommand struct {
	Change fileChange `embed:""`
}

func (c *filesPublishCommand) Run(ctx context.Context, connection *client.Client) error {
	return c.Change.applyChange(ctx, connection, "published", func(ctx context.Context, id string, patterns []string) (*api.PublicFiles, error) {
		files, err := connection.GetPublicFiles(ctx, id)
		if err != nil {
			return nil, err
		}
		if c.Change.From == nil {
			patterns = upload.ResolveLiteralPatterns(patterns, files.Unreferenced)
		}
		selection, err := selectFiles(files.Unreferenced, patterns)
		if err != nil {
			return nil, err
		}
		var changed []api.UnreferencedFile
		for index := range files.Unreferenced {
			if file := &files.Unreferenced[index]; !file.Public && selection[index].Public {
				file.Public, file.Denied = true, false
				changed = append(changed, *file)
			}
		}
		isHiddenPattern := func(pattern string) bool {
			return slices.Contains(files.HiddenPatterns, video.NormalizePattern(pattern))
		}
		unmatched := slices.DeleteFunc(listUnmatchedPatterns(patterns, selection), isHiddenPattern)
		if len(changed) > 0 || slices.ContainsFunc(patterns, isHiddenPattern) {
			for batch := range slices.Chunk(patterns, maxRequestPatternCount) {
				if err := connection.UpdatePublicFiles(ctx, id, api.PublicFilesUpdate{Patterns: batch, Additive: true}, client.Precondition{IfVersion: files.Version}); err != nil {
					return nil, err
				}
			}
		}
		if len(unmatched) > 0 && len(c.Change.Selection.IDs) > 0 {
			return nil, fmt.Errorf("%d patterns match no unreferenced file: %+.200q; the other patterns have published %d files", len(unmatched), unmatched[:min(len(unmatched), maxReportedPatternCount)], len(changed))
		}
		files.Patterns, files.Unreferenced, files.Revision, files.HiddenPatterns = api.BuildPublicPatterns(files.Unreferenced), changed, "", nil
		return files, nil
	})
}

// listUnmatchedPatterns returns the patterns that match no public file of selection.
func listUnmatchedPatterns(patterns []string, selection []api.UnreferencedFile) (unmatched []string) {
	matcher, isMatched := video.NewPatternMatcher(patterns), make([]bool, len(patterns))
	for _, file := range selection {
		for index := range matcher.FindEntries(file.Path) {
			isMatched[index] = isMatched[index] || file.Public
		}
	}
	for index, pattern := range patterns {
		if !isMatched[index] {
			unmatched = append(unmatched, pattern)
		}
	}
	return unmatched
}

// selectFiles returns a copy of files in which exactly those that patterns select are public.
func selectFiles(files []api.UnreferencedFile, patterns []string) ([]api.UnreferencedFile, error) {
	selection := make([]api.UnreferencedFile, len(files))
	for batch := range slices.Chunk(patterns, patternBatchSize) {
		selected, err := video.ParsePublicFiles(batch)
		if err != nil {
			return nil, err
		}
		for index, file := range files {
			file.Public = selection[index].Public || selected.Contains(file.Path)
			selection[index] = file
		}
	}
	return selection, nil
}

func (c *fileChange) applyChange(ctx context.Context, connection *client.Client, description string, change func(ctx context.Context, id string, patterns []string) (*api.PublicFiles, error)) error {
	getPatterns, err := c.parseSelection()
	if err != nil {
		return err
	}
	if c.From != nil && len(c.Selection.IDs) == 0 {
		return command.PrintSummary(os.Stderr, 0, "0 files "+description+": the list is empty")
	}
	return c.Selection.printFiles(ctx, connection, description, func(ctx context.Context, id string) (*api.PublicFiles, error) {
		return change(ctx, id, getPatterns(id))
	})
}

// parseSelection also sets the IDs of c.Selection to those in c.From.
func (c *fileChange) parseSelection() (getPatterns func(id string) []string, err error) {
	hasVideos := len(c.Selection.IDs) > 0 || c.Selection.Prefix != ""
	if c.From == nil {
		if hasVideos == c.All {
			return nil, errors.New("--pattern needs one of: video IDs, --prefix, --all")
		}
		if _, err := video.ParsePublicFiles(c.Patterns); err != nil {
			return nil, err
		}
		return func(string) []string { return c.Patterns }, video.CheckNewPatterns(c.Patterns, nil)
	}
	if hasVideos || c.All {
		return nil, errors.New("--from names its videos, so it cannot be combined with video IDs, --prefix or --all")
	}
	patternsByID, err := readFileList(c.From)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.From.Name(), err)
	}
	c.Selection.IDs = slices.Sorted(maps.Keys(patternsByID))
	return func(id string) []string { return patternsByID[id] }, nil
}
