package discovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/cli/importer/lookupcache"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	maxConcurrentRequests = 16
	// maxTreeFileCount bounds the memory of one listing.
	maxTreeFileCount = 1_000_000
)

// Options select how files become titles. The functions are called concurrently.
type Options struct {
	// Prefix and KeepExtension are the arguments of video.DeriveID. RootName stands for the root's empty name.
	Prefix, RootName string
	KeepExtension    bool
	// CombinesParts makes one title of each directory with video files.
	CombinesParts bool
	// AcceptsAnyFile treats every file as a video.
	AcceptsAnyFile bool
	// RequiresBothTracks makes a media playlist without video or without audio ambiguous. It is for a source that encoders write to.
	RequiresBothTracks bool
	// Mapping, unless nil, names the only titles.
	Mapping *Mapping
	// Public files stay in their package even if they are videos. A title with a Complete file has no CheckComplete. Each may be nil.
	Public, Excluded, Complete *video.PublicFiles
	// The walks with ShardIndex 0 to ShardCount-1 together visit everything once. A ShardCount of 0 is 1.
	ShardIndex, ShardCount uint64
	// IsKnown, unless nil, reports whether an earlier walk found exactly this title, whose playlists are then not read.
	IsKnown func(*Title) bool
	// WasImported, unless nil, reports whether a package with these EntryNames was stored under this Name and ID, which it then keeps. It needs IsKnown.
	WasImported func(*Title) bool

	// Each file is a member of a title, is passed to VisitIgnored, or is below a directory that either function gets.
	VisitTitle   func(*Title)
	VisitIgnored func(name, reason string)
}

type walker struct {
	Options
	source Source
	group  errgroup.Group
	// isLibrary means that the root has titles in subdirectories, so that its own files are not the parts of one title.
	isLibrary bool
	// writeChecks has the result of observeWrites for each directory with recent titles.
	writeChecks lookupcache.Cache[[]string]
}

// Walk visits the titles of source, in memory that does not grow with their number. It ends early only with ctx.
func Walk(ctx context.Context, source Source, options Options) {
	w := &walker{Options: options, source: source, writeChecks: lookupcache.New[[]string]()}
	w.group.SetLimit(maxConcurrentRequests)
	if err := w.detectLibrary(ctx); err != nil {
		w.VisitTitle(&Title{Err: err})
		return
	}
	w.startDirectory(ctx, "")
	_ = w.group.Wait() // VisitTitle has received the errors.
	if w.Mapping != nil && ctx.Err() == nil {
		w.reportIncompleteTitles()
	}
}

func (w *walker) detectLibrary(ctx context.Context) error {
	if !w.CombinesParts {
		return nil
	}
	for file, err := range w.source.ListFiles(ctx, "", true) {
		if w.isLibrary = getDirectory(file.Name) != "" && w.needsTree(file); w.isLibrary || err != nil {
			return err
		}
	}
	return nil
}

// startTask runs task in the caller's goroutine if all others are busy, so nested tasks cannot deadlock.
func (w *walker) startTask(task func()) {
	if !w.group.TryGo(func() error { task(); return nil }) {
		task()
	}
}

// IsInShard reports whether key belongs to the shard with this index. A count of 0 is 1.
func IsInShard(key string, index, count uint64) bool {
	return xxh3.HashString(key)%max(count, 1) == index
}

func (w *walker) isInShard(key string) bool { return IsInShard(key, w.ShardIndex, w.ShardCount) }

func (w *walker) deriveID(name string) string {
	keepsExtension := w.KeepExtension || isDirectoryName(name) || !w.AcceptsAnyFile && !HasVideoExtension(name) && !IsPlaylist(name)
	return video.DeriveID(w.Prefix, w.getSourceName(name), keepsExtension)
}

func (w *walker) getSourceName(name string) string {
	return cmp.Or(strings.TrimSuffix(name, "/"), w.RootName)
}

func (w *walker) startDirectory(ctx context.Context, directory string) {
	w.startTask(func() {
		if err := w.walkDirectory(ctx, directory); err != nil && ctx.Err() == nil {
			w.VisitTitle(&Title{Name: directory, Err: err})
		}
	})
}

// ExportMarkerName is the object that marks its directory as the target of `vodstore mirror`.
const ExportMarkerName = "vodstore-export.json"

// walkDirectory visits no entry until it knows that the directory has no playlist, which may sort after its segments.
func (w *walker) walkDirectory(ctx context.Context, directory string) error {
	var pending []File
	entryCount := 0
	visitPending := func() {
		series := seriesSet{}
		for _, entry := range pending {
			series.addFile(entry)
		}
		for _, entry := range pending {
			w.visitEntry(ctx, entry, series)
		}
		pending = nil
	}
	for entry, err := range w.source.ListFiles(ctx, directory, false) {
		if err != nil {
			return err
		}
		if entry.Name == directory+ExportMarkerName { // Its files include deleted and withdrawn videos.
			if w.isInShard(directory) {
				w.VisitIgnored(directory, "an export: import this directory by itself")
			}
			return nil
		}
		if entryCount++; entryCount <= maxTreeFileCount && w.needsTree(entry) {
			return w.walkTree(ctx, directory)
		}
		if pending = append(pending, entry); entryCount > maxTreeFileCount {
			visitPending()
		}
	}
	visitPending()
	return nil
}

// needsTree reports whether entry can form a title with other files of its directory and subdirectories.
func (w *walker) needsTree(entry File) bool {
	switch {
	case w.explainExclusion(entry) != "":
		return false
	case w.Mapping != nil:
		return w.Mapping.needsTree(entry)
	}
	return IsPlaylist(entry.Name) || w.isMainPart(entry.Name)
}

func (w *walker) isMainPart(name string) bool {
	return w.CombinesParts && (!w.isLibrary || getDirectory(name) != "") &&
		HasVideoExtension(name) && !hasExtension(name, audioExtensions...) && media.HasPartExtension(name)
}

// explainExclusion returns "" for an entry that can belong to a title.
func (w *walker) explainExclusion(entry File) string {
	switch {
	case isDirectoryMarker(entry):
		return "a directory marker"
	case w.Excluded != nil && w.Excluded.Contains(strings.TrimSuffix(entry.Name, "/")):
		return "it matches --exclude"
	case isHidden(entry.Name) && (w.Mapping == nil || !w.Mapping.contains(entry.Name)):
		return "a hidden name"
	}
	return ""
}

func (w *walker) visitEntry(ctx context.Context, entry File, series seriesSet) {
	reason := w.explainExclusion(entry)
	if w.Mapping != nil && !w.Mapping.contains(entry.Name) {
		reason = cmp.Or(reason, unmappedReason)
	}
	switch {
	case ctx.Err() != nil:
	case reason == "" && entry.IsDirectory:
		w.startDirectory(ctx, entry.Name)
	case reason == "" && w.Mapping != nil:
		w.resolveMappedFile(entry)
	case !w.isInShard(w.deriveID(entry.Name)):
	case reason != "":
		w.VisitIgnored(entry.Name, reason)
	case IsPlaylist(entry.Name):
		w.VisitTitle(&Title{Name: entry.Name, Err: errTreeTooLarge})
	case needsProbe(entry):
		w.startTask(func() { w.visitFile(ctx, entry, series) })
	default:
		w.visitFile(ctx, entry, series)
	}
}

func (w *walker) visitFile(ctx context.Context, file File, series seriesSet) {
	if !w.visitIfVideo(ctx, file, series, nil) {
		w.VisitIgnored(file.Name, "not a video")
	}
}

// visitIfVideo visits file as a title unless it is known to be no video. t is nil outside a tree.
func (w *walker) visitIfVideo(ctx context.Context, file File, series seriesSet, t *tree) bool {
	isVideo := w.AcceptsAnyFile || HasVideoExtension(file.Name)
	var err error
	if !isVideo && needsProbe(file) {
		var header []byte
		if header, err = w.source.ReadStart(ctx, file, media.HeaderBytes); err != nil {
			err = fmt.Errorf("detect the format: %w", err)
		}
		isVideo = err != nil || media.HasVideoSignature(header)
	}
	if isVideo {
		title := &Title{ID: w.deriveID(file.Name), SourceName: file.Name, Name: file.Name, Members: []Member{{File: file}}, Err: err}
		if t != nil {
			title.ShardKey = w.deriveID(t.directory)
		}
		w.setCompletenessCheck(title, func(ctx context.Context) error {
			if err := checkFileComplete(ctx, w.source, file, series); err != nil || !hasExtension(file.Name, ".ts") {
				return err
			}
			return w.checkQuiescent(ctx, title, t)
		})
		w.VisitTitle(title)
	}
	return isVideo
}

func (w *walker) setCompletenessCheck(title *Title, check func(context.Context) error) {
	if !w.AcceptsAnyFile && !w.isMarkedComplete(title) {
		title.CheckComplete = check
	}
}

func (w *walker) isMarkedComplete(title *Title) bool {
	return w.Complete != nil && slices.ContainsFunc(title.Members, func(member Member) bool { return w.Complete.Contains(member.Name) })
}
