package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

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
func (s *packageSelection) printFiles(ctx context.Context, connection *client.Client, description string, handle func(ctx context.Context, id string) (*api.PublicFiles, error)) error {
	fileCount := 0
	videoCount, failureCount, err := processVideos(ctx, connection, s, handle, func(files *api.PublicFiles) error {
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
		fmt.Fprintf(output, "%s\t%s\t%d\n", files.VideoID, formatPathCell(file.Path), file.Size)
	}
	return output.Flush()
}

type filesListCommand struct {
	Public    bool             `help:"List the public files instead."`
	Selection packageSelection `embed:""`
}

func (c *filesListCommand) Run(ctx context.Context, connection *client.Client) error {
	return c.Selection.printFiles(ctx, connection, "listed", func(ctx context.Context, id string) (*api.PublicFiles, error) {
		files, err := connection.GetPublicFiles(ctx, id)
		if err == nil {
			files.Unreferenced = slices.DeleteFunc(files.Unreferenced, func(file api.UnreferencedFile) bool { return file.Public != c.Public })
		}
		return files, err
	})
}

// patternBatchSize keeps a list of literal patterns within the limit of video.ParsePublicFiles.
const patternBatchSize = 1000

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
			patterns = resolveLiteralPatterns(patterns, files.Unreferenced)
		}
		selection, err := selectFiles(files.Unreferenced, patterns)
		if err != nil {
			return nil, err
		}
		var changed []api.UnreferencedFile
		for index := range files.Unreferenced {
			if file := &files.Unreferenced[index]; !file.Public && selection[index].Public {
				file.Public = true
				changed = append(changed, *file)
			}
		}
		if len(changed) > 0 {
			for batch := range slices.Chunk(api.BuildPublicPatterns(selection), patternBatchSize) {
				if err := connection.UpdatePublicFiles(ctx, id, api.PublicFilesUpdate{Patterns: batch, Additive: true}, client.Precondition{IfVersion: files.Version}); err != nil {
					return nil, err
				}
			}
		}
		files.Patterns, files.Unreferenced, files.Revision = api.BuildPublicPatterns(files.Unreferenced), changed, ""
		return files, nil
	})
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

// mayHaveHides reports whether a file that is neither public nor denied may have been hidden, rather than never selected.
func mayHaveHides(files *api.PublicFiles) bool {
	return !files.HidesAreListed && (files.Revision != api.InitialRevision || files.MayBeInherited)
}

// checkEarlierHides returns a reason not to replace video id, if patterns could publish a file whose hide is not on its deny list.
func checkEarlierHides(ctx context.Context, connection *client.Client, id string, patterns []string) (reason string, _ error) {
	selected, err := video.ParsePublicFiles(addLiteralPatterns(patterns))
	if err != nil || len(patterns) == 0 {
		return "", err
	}
	files, err := connection.GetPublicFiles(ctx, id)
	if err != nil || !mayHaveHides(files) {
		return "", err
	}
	for _, file := range files.Unreferenced {
		if !file.Public && !file.Denied && selected.Contains(file.Path) {
			return fmt.Sprintf("--public selects %q, which may have been hidden in video %q before the upgrade; run 'vodstore files hide' or 'vodstore files publish' for it", file.Path, id), nil
		}
	}
	return "", nil
}

// publishAfterSkip adds the patterns of a skipped upload to stored, unless that could undo a hide.
func publishAfterSkip(ctx context.Context, connection *client.Client, stored *api.Video, patterns []string) error {
	files, err := connection.GetPublicFiles(ctx, stored.ID)
	if err != nil {
		return err
	}
	patterns = resolveLiteralPatterns(patterns, files.Unreferenced)
	selected, err := video.ParsePublicFiles(patterns)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(files.Unreferenced, func(file api.UnreferencedFile) bool { return !file.Public && selected.Contains(file.Path) })
	if index < 0 {
		return nil
	} else if mayHaveHides(files) {
		fmt.Fprintf(os.Stderr, "%s: --public was not applied, because %q may have been hidden after the upload; use 'vodstore files publish'\n", stored.ID, files.Unreferenced[index].Path)
		return nil
	}
	return connection.UpdatePublicFiles(ctx, stored.ID, api.PublicFilesUpdate{Patterns: patterns, Additive: true, IfRevision: files.Revision}, client.Precondition{IfVersion: stored.Version})
}

type filesHideCommand struct {
	Change fileChange `embed:""`
}

func (c *filesHideCommand) Run(ctx context.Context, connection *client.Client) error {
	return c.Change.applyChange(ctx, connection, "hidden", func(ctx context.Context, id string, patterns []string) (*api.PublicFiles, error) {
		var changed []api.UnreferencedFile
		isUnlisted, allPatterns := false, patterns
		if c.Change.From == nil {
			allPatterns = addLiteralPatterns(patterns)
		}
		hidePatterns := func(patterns []string) error {
			for batch := range slices.Chunk(patterns, patternBatchSize) {
				result, err := connection.HideFilesWithResult(ctx, id, batch)
				if err != nil {
					return err
				}
				changed, isUnlisted = append(changed, result.Hidden...), isUnlisted || result.Unlisted
			}
			return nil
		}
		if err := hidePatterns(allPatterns); err != nil {
			return nil, err
		}
		required := c.Change.listRequiredPatterns(patterns)
		if isUnlisted || len(required) == 0 { // No pattern is compared with the stored paths.
			if err := hidePatterns(listOtherNormalForms(patterns)); err != nil {
				return nil, err
			}
		}
		if isUnlisted {
			fmt.Fprintf(os.Stderr, "%s: the files are hidden, but not all can be listed or counted, because a version is unreadable or the catalog is being rebuilt\n", id)
		}
		if isUnlisted || len(required) == 0 && (len(changed) == 0 || !c.Change.Selection.JSON) {
			return &api.PublicFiles{VideoID: id, Unreferenced: changed}, nil
		}
		files, err := connection.GetPublicFiles(ctx, id)
		if err != nil {
			return nil, err
		}
		unmatched := listUnmatchedPatterns(slices.Clone(required), slices.Concat(files.Unreferenced, changed))
		err = resolveUnmatchedPatterns(ctx, connection, id, files, unmatched)
		if err == nil && len(unmatched) < len(required) { // Another version may have a matched name in another form.
			err = hidePatterns(listEquivalentPatterns(required, files.Unreferenced))
		}
		if err == nil && c.Change.Selection.JSON && len(listOtherNormalForms(required)) > 0 { // Their hide has outdated files.Patterns.
			if files, err = connection.GetPublicFiles(ctx, id); err != nil {
				return nil, err
			}
		}
		files.Unreferenced = changed
		return files, err
	})
}

// listRequiredPatterns returns the patterns that must match a file: listed paths, and for named
// videos those outside ASCII, because a stored name may look the same and have other code points.
func (c *fileChange) listRequiredPatterns(patterns []string) []string {
	return slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool {
		return c.From == nil && (len(c.Selection.IDs) == 0 || utf8.RuneCountInString(pattern) == len(pattern))
	})
}

func listUnmatchedPatterns(patterns []string, files []api.UnreferencedFile) []string {
	return slices.DeleteFunc(removeExactPaths(patterns, files), func(pattern string) bool {
		return selectsAnyFile(addLiteralPatterns([]string{pattern}), files)
	})
}

func removeExactPaths(patterns []string, files []api.UnreferencedFile) []string {
	isExactPath := map[string]bool{}
	for _, file := range files {
		isExactPath[api.EscapePattern(file.Path)] = true
	}
	return slices.DeleteFunc(patterns, func(pattern string) bool { return isExactPath[pattern] })
}

// listEquivalentPatterns is listOtherNormalForms without the exact paths that files has beside the given ones.
func listEquivalentPatterns(patterns []string, files []api.UnreferencedFile) []string {
	absent := removeExactPaths(slices.Clone(patterns), files)
	otherForms := slices.Concat(listOtherNormalForms(absent), removeExactPaths(listOtherNormalForms(patterns), files))
	slices.Sort(otherForms)
	return slices.Compact(otherForms)
}

// patternPart matches a character class, or the text up to the next one.
var patternPart = regexp.MustCompile(`\[(\\.|[^\]])*\]?|(\\.|[^\[])+`)

func normalizeOutsideClasses(pattern string, form norm.Form) string {
	return patternPart.ReplaceAllStringFunc(pattern, func(part string) string {
		if part[0] == '[' {
			return part
		}
		return form.String(part)
	})
}

// nonASCIIClass matches a pattern with a character class that normalization can change: in NFD, [ä] also selects a.
var nonASCIIClass = regexp.MustCompile(`^(\\.|[^\\])*\[(\\.|[^\]])*[^[:ascii:]]`)

// listOtherNormalForms returns patterns in the Unicode normalization forms that they do not have.
func listOtherNormalForms(patterns []string) (otherForms []string) {
	for _, pattern := range patterns {
		for _, form := range []norm.Form{norm.NFC, norm.NFD} {
			switch other := form.String(pattern); {
			case other == pattern:
			case nonASCIIClass.MatchString(pattern):
				otherForms = append(otherForms, formatLiteralPattern(other))
				if other = normalizeOutsideClasses(pattern, form); other != pattern {
					otherForms = append(otherForms, other)
				}
			default:
				otherForms = append(otherForms, addLiteralPatterns([]string{other})...)
			}
		}
	}
	return slices.DeleteFunc(otherForms, func(pattern string) bool {
		_, err := video.ParsePublicFiles([]string{pattern}) // NFD may exceed the length limit.
		return err != nil
	})
}

// resolveUnmatchedPatterns fails unless patterns may name files of another version, as when a hide is repeated.
// Those files cannot be listed, so it hides them in both Unicode normalization forms.
// It also fails for a pattern that resembles a file that is still public.
func resolveUnmatchedPatterns(ctx context.Context, connection *client.Client, id string, files *api.PublicFiles, patterns []string) error {
	if len(patterns) == 0 {
		return nil
	} else if !files.HasPredecessor {
		if list, err := connection.ListVersions(ctx, id); err != nil {
			return err
		} else if len(list.Versions) < 2 {
			return fmt.Errorf("%+q matches no unreferenced file; the files that do match are hidden, and 'vodstore files list --public' shows the rest", patterns[0])
		}
	}
	for _, pattern := range patterns {
		fmt.Fprintf(os.Stderr, "warning: %s: %+q matches no unreferenced file of the current version\n", id, pattern)
	}
	isPublic := map[string]bool{}
	for _, file := range files.Unreferenced {
		isPublic[file.Path] = file.Public
	}
	for batch := range slices.Chunk(listOtherNormalForms(patterns), patternBatchSize) {
		result, err := connection.HideFilesWithResult(ctx, id, batch)
		if err != nil {
			return err
		}
		for _, file := range result.Hidden {
			isPublic[file.Path] = false
		}
	}
	maps.DeleteFunc(isPublic, func(_ string, isPublic bool) bool { return !isPublic })
	return checkMisspellings(patterns, slices.Sorted(maps.Keys(isPublic)))
}

func (c *fileChange) applyChange(ctx context.Context, connection *client.Client, description string, change func(ctx context.Context, id string, patterns []string) (*api.PublicFiles, error)) error {
	getPatterns, err := c.parseSelection()
	if err != nil {
		return err
	}
	if c.From != nil && len(c.Selection.IDs) == 0 {
		return printSummary(os.Stderr, 0, "0 files "+description+": the list is empty")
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
