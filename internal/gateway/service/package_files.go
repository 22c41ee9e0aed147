package service

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/references"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	fileListingTimeout = time.Minute
	// optionalListingTimeout bounds how long a hide waits for the manifests of all versions.
	optionalListingTimeout = 10 * time.Second
)

// packageFiles is the files of a version besides its playlists and segments, sorted by path.
type packageFiles struct {
	unreferenced []api.UnreferencedFile
	// referenced files, such as keys, are served to every stream. Public means that they have a file link too.
	referenced []api.UnreferencedFile
	isTitle    bool
}

// readPackageFiles may be called for every stored video, so it reads behind playback and bypasses
// the table of open versions.
func (s *Service) readPackageFiles(ctx context.Context, placement *video.Placement) (files *packageFiles, err error) {
	ctx, cancel := context.WithTimeout(ctx, fileListingTimeout)
	defer cancel()
	err = s.repeatAfterMove(ctx, placement, func(placement *video.Placement) (err error) {
		files, err = s.readFilesFromPlacement(ctx, placement)
		return err
	})
	return files, err
}

// readMarkedFiles is readPackageFiles followed by applyPatterns with the stored patterns and deny list.
func (s *Service) readMarkedFiles(ctx context.Context, placement *video.Placement, stored *catalog.VersionPatterns) (*packageFiles, error) {
	files, err := s.readPackageFiles(ctx, placement)
	if err != nil {
		return nil, err
	}
	return files, files.applyPatterns(ctx, stored.Patterns, stored.GetDenyList())
}

// repeatAfterMove calls read again while it finds too few fragments and the catalog has a later placement.
func (s *Service) repeatAfterMove(ctx context.Context, placement *video.Placement, read func(*video.Placement) error) error {
	for {
		err := read(placement)
		if !errors.Is(err, fetch.ErrUnavailable) {
			return err
		}
		latest, lookupErr := s.Catalog.GetStoredVersion(ctx, placement.Reference())
		if lookupErr != nil || latest.Generation <= placement.Generation {
			return err
		}
		placement = latest
	}
}

func (s *Service) readFilesFromPlacement(ctx context.Context, placement *video.Placement) (*packageFiles, error) {
	priority := fetch.Priority{Background: true, Download: true}
	layout, err := s.Reader.ReadManifest(ctx, placement, priority)
	if err != nil {
		return nil, err
	}
	unreferenced, err := references.FindUnreferenced(layout.Manifest, references.NewResourceReader(func(index int) (*buffer.Buffer, error) {
		return s.Reader.ReadObject(ctx, placement, layout, index, priority)
	}))
	files := &packageFiles{unreferenced: make([]api.UnreferencedFile, 0, len(unreferenced)), isTitle: layout.Manifest.Format == manifest.FormatTitle}
	if err != nil || layout.Manifest.Package == nil {
		return files, err
	}
	for file := range layout.Manifest.Package.Files.All() {
		if file.Kind != manifest.KindOther {
			continue
		}
		resource, _ := hls.Resolve(layout.Manifest, file.Path)
		if listed := (api.UnreferencedFile{Path: file.Path, Size: resource.Size()}); unreferenced[file.Path] {
			files.unreferenced = append(files.unreferenced, listed)
		} else {
			files.referenced = append(files.referenced, listed)
		}
	}
	return files, nil
}

// applyPatterns sets Public and Denied of each file.
func (f *packageFiles) applyPatterns(ctx context.Context, patterns []string, denyList *video.DenyList) error {
	public, err := video.ParseStoredPublicFiles(patterns)
	if err != nil {
		return err
	}
	denied := denyList.NewMatcher()
	markFiles := func(files []api.UnreferencedFile, isSelected func(string) bool) {
		for index := 0; index < len(files) && ctx.Err() == nil; index++ {
			file := &files[index]
			file.Denied = denied.Hides(file.Path)
			file.Public = !file.Denied && isSelected(file.Path)
		}
	}
	markFiles(f.unreferenced, public.Contains)
	markFiles(f.referenced, public.HasLiteral)
	return ctx.Err()
}

// listPatterns returns patterns, which applyPatterns has applied, in a form that a client can send back to keep the public files.
func (f *packageFiles) listPatterns(patterns []string) []string {
	selected, err := video.ParseStoredPublicFiles(patterns)
	if err != nil || video.HasExclusions(patterns) || video.HasDigests(patterns) || // The API has no syntax for these.
		slices.ContainsFunc(f.listSelected(selected), func(file api.UnreferencedFile) bool { return file.Denied }) {
		if narrow, isValid := f.buildNarrowPatterns(patterns); isValid {
			return narrow
		}
		return f.buildPatterns()
	}
	return append([]string{}, patterns...)
}

func (f *packageFiles) listAll() []api.UnreferencedFile {
	return slices.Concat(f.unreferenced, f.referenced)
}

// listSelected returns the files that a publish of selected applies to.
func (f *packageFiles) listSelected(selected *video.PublicFiles) []api.UnreferencedFile {
	return slices.Concat(
		slices.DeleteFunc(slices.Clone(f.unreferenced), func(file api.UnreferencedFile) bool { return !selected.Contains(file.Path) }),
		slices.DeleteFunc(slices.Clone(f.referenced), func(file api.UnreferencedFile) bool { return !selected.HasLiteral(file.Path) }))
}

func (f *packageFiles) publishFiles(selected *video.PublicFiles) (changedCount int) {
	return setPublic(f.unreferenced, selected.Contains, true) + setPublic(f.referenced, selected.HasLiteral, true)
}

func (f *packageFiles) hideFiles(isSelected func(filePath string) bool) (changedCount int) {
	return setPublic(f.unreferenced, isSelected, false) + setPublic(f.referenced, isSelected, false)
}

func setPublic(files []api.UnreferencedFile, isSelected func(filePath string) bool, isPublic bool) (changedCount int) {
	for index := range files {
		if file := &files[index]; file.Public != isPublic && isSelected(file.Path) {
			file.Public = isPublic
			changedCount++
		}
	}
	return changedCount
}

// buildPatterns selects exactly the public files, without exclusions. The result may exceed the limits of a list.
func (f *packageFiles) buildPatterns() []string {
	patterns := append(api.BuildPublicPatterns(f.unreferenced), f.buildReferencedPatterns()...)
	if _, err := video.ParsePublicFiles(patterns); err == nil {
		return patterns
	}
	return append(buildPrefixPatterns(f.unreferenced), f.buildReferencedPatterns()...)
}

func (f *packageFiles) buildReferencedPatterns() (patterns []string) {
	for _, file := range f.referenced {
		if file.Public {
			patterns = append(patterns, api.EscapePattern(file.Path))
		}
	}
	return patterns
}

// buildStoredPatterns names the public files or, if they are too many, the hidden ones. If those are too many as well,
// it selects only some public files, and isExact is false.
func (f *packageFiles) buildStoredPatterns() (patterns []string, isExact bool) {
	exact := f.buildPatterns()
	if patterns = video.TruncatePatterns(exact); len(patterns) == len(exact) {
		return patterns, true
	}
	inverted := slices.Clone(f.unreferenced)
	for index := range inverted {
		inverted[index].Public = !inverted[index].Public
	}
	if excluding := video.ExcludePatterns(video.TruncatePatterns(append(f.buildReferencedPatterns(), "*")), api.BuildPublicPatterns(inverted)); len(excluding) > 0 {
		return excluding, true
	}
	return patterns, false
}

// buildNarrowPatterns selects exactly the public files: by those of candidates that select no other file, or else by their paths.
// An S3 commit and a track edit copy a list to other files, so it must have no directory or wildcard that no user has named.
func (f *packageFiles) buildNarrowPatterns(candidates []string) (patterns []string, isValid bool) {
	if video.HasExclusions(candidates) || video.HasDigests(candidates) {
		candidates = nil
	}
	candidates = slices.Compact(slices.Sorted(slices.Values(candidates)))
	matcher, isTooWide := video.NewPatternMatcher(candidates), map[string]bool{}
	for _, file := range f.unreferenced {
		for index := range matcher.FindEntries(file.Path) {
			isTooWide[candidates[index]] = isTooWide[candidates[index]] || !file.Public
		}
	}
	patterns = slices.DeleteFunc(append([]string{}, candidates...), func(pattern string) bool { return isTooWide[pattern] })
	kept, err := video.ParseLongPublicFiles(patterns)
	if err != nil || slices.ContainsFunc(f.listSelected(kept), func(file api.UnreferencedFile) bool { return !file.Public }) {
		return f.buildNarrowPatterns(nil)
	}
	for _, file := range f.unreferenced {
		if file.Public && !kept.Contains(file.Path) {
			patterns = append(patterns, api.EscapePattern(file.Path))
		}
	}
	patterns = slices.Compact(slices.Sorted(slices.Values(append(patterns, f.buildReferencedPatterns()...))))
	if _, err = video.ParsePublicFiles(patterns); err != nil && len(candidates) > 0 {
		return f.buildNarrowPatterns(nil)
	}
	return append([]string{}, patterns...), err == nil
}

// encodePatterns returns the first exact result of buildNarrowPatterns, the digests of the public paths and buildStoredPatterns.
func (f *packageFiles) encodePatterns(candidates []string) (patterns []string, isExact bool) {
	if patterns, isValid := f.buildNarrowPatterns(candidates); isValid {
		return patterns, true
	}
	pathsByPublic := map[bool][]string{}
	for _, file := range f.listAll() {
		pathsByPublic[file.Public] = append(pathsByPublic[file.Public], file.Path)
	}
	digests, isExact := video.BuildDigestPatterns(pathsByPublic[true], pathsByPublic[false])
	if !isExact {
		if patterns, isExact := f.buildStoredPatterns(); isExact {
			return patterns, true
		}
	}
	return digests, isExact
}

// fileLister reads the files of each version once, however often an edit of patterns starts again.
type fileLister struct {
	*Service
	deadline       time.Time
	filesByVersion map[video.Version]*packageFiles
	// errorsByVersion keeps a version unreadable, so that all steps of an edit agree.
	errorsByVersion map[video.Version]error
}

func (s *Service) newFileLister(ctx context.Context, timeout time.Duration) (*fileLister, error) {
	return &fileLister{Service: s, deadline: time.Now().Add(timeout), filesByVersion: map[video.Version]*packageFiles{}, errorsByVersion: map[video.Version]error{}}, s.Nodes.WaitUntilLoaded(ctx)
}

// listFiles marks the files that the version's patterns publish and denyList does not hide. It returns none for a removed version.
func (l *fileLister) listFiles(ctx context.Context, version *catalog.VersionPatterns, denyList *video.DenyList) (*packageFiles, error) {
	files, err := l.readVersionFiles(ctx, version)
	if err != nil {
		return nil, err
	}
	return files, files.applyPatterns(ctx, version.Patterns, denyList)
}

// readVersionFiles is listFiles, but does not set Public of the files.
func (l *fileLister) readVersionFiles(ctx context.Context, version *catalog.VersionPatterns) (*packageFiles, error) {
	files, found := l.filesByVersion[version.Record.Version]
	if err := l.errorsByVersion[version.Record.Version]; err != nil {
		return nil, err
	} else if !found {
		ctx, cancel := context.WithDeadline(ctx, l.deadline)
		defer cancel()
		placement, err := l.Catalog.GetStoredVersion(ctx, version.Record.Reference())
		if errors.Is(err, kv.ErrNotFound) {
			return &packageFiles{}, nil
		} else if err == nil {
			files, err = l.readPackageFiles(ctx, placement)
		}
		if err != nil {
			l.errorsByVersion[version.Record.Version] = err
			return nil, err
		}
		l.filesByVersion[version.Record.Version] = files
	}
	return files, nil
}
