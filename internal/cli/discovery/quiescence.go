package discovery

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// quiescenceDuration without a new object shows that no writer is copying a package.
	quiescenceDuration = 10 * time.Second
	// maxWriteDuration bounds the time between the first and the last object of a package.
	maxWriteDuration = 24 * time.Hour
	// A directory with more playlists or files is a library, in which unrelated titles may arrive at any time.
	maxPackagePlaylistCount, maxPackageFileCount = 32, 100_000
)

func isRecent(file File) bool { return time.Since(file.ModifiedAt) < maxWriteDuration }

// directoryState summarizes the listing of a directory that may be one package.
type directoryState struct {
	newest    File
	fileCount int
	playlists []string
}

// readDirectoryState returns nil for a library.
func (w *walker) readDirectoryState(ctx context.Context, directory string) (*directoryState, error) {
	state := &directoryState{}
	for file, err := range w.source.ListFiles(ctx, directory, true) {
		if err != nil {
			return nil, err
		} else if state.fileCount++; state.fileCount > maxPackageFileCount || len(state.playlists) > maxPackagePlaylistCount {
			return nil, nil
		} else if file.ModifiedAt.After(state.newest.ModifiedAt) {
			state.newest = file
		}
		if IsPlaylist(file.Name) && w.explainExclusion(file) == "" {
			state.playlists = append(state.playlists, file.Name)
		}
	}
	return state, nil
}

// observeWrites waits until the newest object below directory is quiescenceDuration old, and fails if another arrives.
func (w *walker) observeWrites(ctx context.Context, directory string) (playlists []string, _ error) {
	before, err := w.readDirectoryState(ctx, directory)
	if before == nil {
		return nil, err
	}
	delay := min(time.Until(before.newest.ModifiedAt.Add(quiescenceDuration)), quiescenceDuration)
	if delay <= 0 {
		return before.playlists, nil
	} else if !wait.Sleep(ctx, delay) {
		return nil, context.Cause(ctx)
	}
	after, err := w.readDirectoryState(ctx, directory)
	if after != nil && (after.fileCount != before.fileCount || !after.newest.ModifiedAt.Equal(before.newest.ModifiedAt)) {
		err = newIncompleteError("%q has just been written", after.newest.Name)
	}
	return before.playlists, err
}

// checkQuiescent fails while a writer is active in the directory that a package with this title as a part would have.
// t is the tree in which the walk has found the title, or nil.
func (w *walker) checkQuiescent(ctx context.Context, title *Title, t *tree) error {
	if !slices.ContainsFunc(title.Members, func(member Member) bool { return isRecent(member.File) }) {
		return nil
	}
	ownDirectory := getDirectory(title.Name)
	directory := ownDirectory
	if parent := getDirectory(strings.TrimSuffix(ownDirectory, "/")); parent != "" && isDirectoryName(title.Name) {
		directory = parent
	}
	playlists, err := w.writeChecks.GetOrLoad(directory, func() ([]string, error) { return w.observeWrites(ctx, directory) })
	for _, name := range playlists {
		isBeside := getDirectory(name) == directory || getDirectory(name) == ownDirectory
		if wasListed := t != nil && strings.HasPrefix(name, t.directory) && t.hasName(name); err == nil && isBeside && !wasListed {
			err = newIncompleteError("%q has just been written", name)
		}
	}
	return err
}

// hasName takes a name below t.directory.
func (t *tree) hasName(name string) bool {
	filePath, err := convertToPath(strings.TrimPrefix(name, t.directory))
	return err != nil || t.hasFile(filePath)
}
