package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
)

// FilesCommand is `vodstore files`.
type FilesCommand struct {
	List    filesListCommand    `cmd:"" help:"List the hidden files of packages: video ID, path and bytes, separated by tabs."`
	Publish filesPublishCommand `cmd:"" help:"Let viewers fetch files that no playlist references."`
	Hide    filesHideCommand    `cmd:"" help:"Hide public files again."`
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
	IDs        []string `arg:"" optional:"" name:"id" help:"Video IDs."`
	Prefix     string   `help:"Select the videos whose IDs start with this."`
	Parallel   uint8    `default:"16" help:"Number of concurrent videos."`
	Connection `embed:""`
}

// printFiles prints the files that handle returns for each selected video, and continues after a
// video that fails. description completes the summary.
func (s *packageSelection) printFiles(ctx context.Context, connection *client.Client, description string, handle func(context.Context, *api.PublicFiles) ([]api.UnreferencedFile, error)) error {
	fileCount := 0
	videoCount, failureCount, err := processVideos(ctx, connection, s, func(ctx context.Context, id string) (*api.PublicFiles, error) {
		files, err := connection.GetPublicFiles(ctx, id)
		if err == nil {
			files.Unreferenced, err = handle(ctx, files)
		}
		return files, err
	}, func(files *api.PublicFiles) error {
		fileCount += len(files.Unreferenced)
		return s.printPackage(files)
	})
	if err != nil {
		return err
	}
	return printSummary(os.Stderr, failureCount, fmt.Sprintf("%d files %s; %d videos examined, %d failed", fileCount, description, videoCount, failureCount))
}

func (s *packageSelection) printPackage(files *api.PublicFiles) error {
	if s.JSON && len(files.Unreferenced) > 0 {
		return json.NewEncoder(os.Stdout).Encode(files)
	}
	output := bufio.NewWriter(os.Stdout)
	for _, file := range files.Unreferenced {
		fmt.Fprintf(output, "%s\t%s\t%d\n", files.VideoID, EscapeControls(file.Path), file.Size)
	}
	return output.Flush()
}

type filesListCommand struct {
	Public    bool             `help:"List the public files instead."`
	Selection packageSelection `embed:""`
}

func (c *filesListCommand) Run(ctx context.Context, connection *client.Client) error {
	return c.Selection.printFiles(ctx, connection, "listed", func(_ context.Context, files *api.PublicFiles) ([]api.UnreferencedFile, error) {
		return slices.DeleteFunc(files.Unreferenced, func(file api.UnreferencedFile) bool { return file.Public != c.Public }), nil
	})
}

// fileChange selects the files that publish and hide change.
type fileChange struct {
	Patterns  []string         `name:"pattern" required:"" xor:"files" sep:"none" placeholder:"PATTERN" help:"A file or directory, from the root of the package. * matches within one name, so '*' selects everything. Repeatable."`
	From      *os.File         `required:"" xor:"files" placeholder:"FILE" help:"Lines that 'files list' has printed; - for standard input."`
	All       bool             `help:"Select every video."`
	Selection packageSelection `embed:""`
}

type filesPublishCommand struct {
	Change fileChange `embed:""`
}

func (c *filesPublishCommand) Run(ctx context.Context, connection *client.Client) error {
	return c.Change.setPublic(ctx, connection, true, "published")
}

type filesHideCommand struct {
	Change fileChange `embed:""`
}

func (c *filesHideCommand) Run(ctx context.Context, connection *client.Client) error {
	return c.Change.setPublic(ctx, connection, false, "hidden")
}

func (c *fileChange) setPublic(ctx context.Context, connection *client.Client, isPublic bool, description string) error {
	isSelected, err := c.parseSelection()
	if err != nil {
		return err
	}
	if c.From != nil && len(c.Selection.IDs) == 0 {
		return printSummary(os.Stderr, 0, "0 files "+description+": the list is empty")
	}
	return c.Selection.printFiles(ctx, connection, description, func(ctx context.Context, files *api.PublicFiles) (changed []api.UnreferencedFile, err error) {
		for index := range files.Unreferenced {
			if file := &files.Unreferenced[index]; file.Public != isPublic && isSelected(files.VideoID, file.Path) {
				file.Public = isPublic
				changed = append(changed, *file)
			}
		}
		if len(changed) == 0 {
			return nil, nil
		}
		files.Patterns = buildPublicPatterns(files.Unreferenced)
		return changed, connection.SetPublicFiles(ctx, files.VideoID, files.Patterns, client.Precondition{IfVersion: files.Version})
	})
}

// parseSelection also sets the IDs of c.Selection to those in c.From.
func (c *fileChange) parseSelection() (isSelected func(id, filePath string) bool, err error) {
	hasVideos := len(c.Selection.IDs) > 0 || c.Selection.Prefix != ""
	if c.From == nil {
		if hasVideos == c.All {
			return nil, errors.New("--pattern needs one of: video IDs, --prefix, --all")
		}
		selected, err := video.ParsePublicFiles(c.Patterns)
		return func(_, filePath string) bool { return selected.Contains(filePath) }, err
	}
	if hasVideos || c.All {
		return nil, errors.New("--from names its videos, so it cannot be combined with video IDs, --prefix or --all")
	}
	pathsByID := map[string]map[string]bool{}
	lines := bufio.NewScanner(c.From)
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		fields := strings.Split(lines.Text(), "\t")
		if lines.Text() == "" {
			continue
		} else if len(fields) < 2 || video.ValidateID(fields[0]) != nil {
			return nil, fmt.Errorf("line %d of %s is %.200q, expected a video ID, a tab and a path", lineNumber, c.From.Name(), lines.Text())
		}
		if pathsByID[fields[0]] == nil {
			pathsByID[fields[0]] = map[string]bool{}
		}
		pathsByID[fields[0]][fields[1]] = true
	}
	c.Selection.IDs = slices.Sorted(maps.Keys(pathsByID))
	return func(id, filePath string) bool { return pathsByID[id][filePath] }, lines.Err()
}

var wildcardEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// buildPublicPatterns selects exactly the public files, naming whole directories where it can.
func buildPublicPatterns(files []api.UnreferencedFile) []string {
	hasHiddenFile := map[string]bool{}
	for _, file := range files {
		for directory := file.Path; !file.Public && directory != "."; {
			directory = path.Dir(directory)
			hasHiddenFile[directory] = true
		}
	}
	if len(hasHiddenFile) == 0 {
		return []string{"*"}
	}
	patterns := []string{}
	for _, file := range files {
		if name := file.Path; file.Public {
			for !hasHiddenFile[path.Dir(name)] {
				name = path.Dir(name)
			}
			patterns = append(patterns, wildcardEscaper.Replace(name))
		}
	}
	return slices.Compact(patterns) // The files are sorted by path.
}
