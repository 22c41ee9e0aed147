package cli

import (
	"context"
	"fmt"
	"io"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// checkArchiveEntry fails if s is a tar archive whose entry would be a nested title instead of the title of its topmost playlist.
// The gateway reports an invalid archive.
func (s *source) checkArchiveEntry(ctx context.Context) error {
	header := make([]byte, min(s.size, media.HeaderBytes))
	if err := track.ReadFull(s.content, header, 0); err != nil || !hlspackage.HasSignature(header) {
		return nil //nolint:nilerr // The upload reports a source that is unreadable or has changed.
	}
	files, _ := hlspackage.ListFiles(s.content, s.size)
	files = slices.DeleteFunc(files, func(file *hlspackage.File) bool { return strings.Contains("/"+file.Path, "/.") })
	entry, _ := hlspackage.FindEntry(s.content, files)
	topmost := entry
	for _, file := range files {
		if entry != nil && file.HasExtension(".m3u8", ".m3u") && file.GetDepth() < topmost.GetDepth() {
			topmost = file
		}
	}
	if topmost == entry || entry.HasExtension(".mpd") {
		return nil
	}
	root, _ := path.Split(topmost.Path)
	tree := archiveTree{s.content, root, files, map[string]*hlspackage.File{}}
	for _, file := range files {
		tree.filesByPath[file.Path] = file
	}
	var refusal error
	discovery.Walk(ctx, tree, discovery.Options{RootName: path.Base(root), VisitIgnored: func(string, string) {}, VisitTitle: func(title *discovery.Title) {
		isEntry := func(member discovery.Member) bool { return root+member.Name == entry.Path }
		isPlaylist := func(name string) bool { return !strings.EqualFold(path.Ext(name), ".mpd") }
		if title.Name == "" && title.Err == nil && slices.ContainsFunc(title.EntryNames, isPlaylist) && !slices.ContainsFunc(title.Members, isEntry) {
			refusal = fmt.Errorf("the archive contains several titles, and the video would play %s instead of %s: remove that title, or pass --force to serve it", entry.Path, topmost.Path)
		}
	}})
	return refusal
}

// archiveTree is the discovery.Source of the directory root, which has a playlist, in a tar archive.
type archiveTree struct {
	content     io.ReaderAt
	root        string
	files       []*hlspackage.File
	filesByPath map[string]*hlspackage.File
}

// ListFiles yields no directories, because a walk lists a directory with a playlist recursively.
func (t archiveTree) ListFiles(_ context.Context, directory string, isRecursive bool) iter.Seq2[discovery.File, error] {
	return func(yield func(discovery.File, error) bool) {
		for _, file := range t.files {
			name, found := strings.CutPrefix(file.Path, t.root+directory)
			if found && (isRecursive || !strings.Contains(name, "/")) && !yield(discovery.File{Name: directory + name, Size: file.Size}, nil) {
				return
			}
		}
	}
}

// ReadStart implements discovery.Source.
func (t archiveTree) ReadStart(_ context.Context, file discovery.File, maxBytes int64) ([]byte, error) {
	return io.ReadAll(io.NewSectionReader(t.content, t.filesByPath[t.root+file.Name].Offset, min(file.Size, maxBytes)))
}
