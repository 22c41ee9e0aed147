package discovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

var (
	errTreeTooLarge = fmt.Errorf("a directory with playlists or parts has more than %d files below it: select its subdirectories one by one, or skip its playlists and parts with --exclude", maxTreeFileCount)
	digitsPattern   = regexp.MustCompile(`\d+`)
)

// tree is the files below one directory. A path is a cleaned name relative to that directory.
type tree struct {
	directory string
	// members are in listing order.
	members []Member
	files   map[string]File
	// ambiguousPaths have several files with different content, such as a/1.ts and a//1.ts.
	ambiguousPaths map[string]bool
	// rejected has the files that can be in no archive, and the reasons.
	rejected map[File]string
}

func (w *walker) listTree(ctx context.Context, directory string) (*tree, error) {
	t := &tree{directory: directory, files: map[string]File{}, ambiguousPaths: map[string]bool{}, rejected: map[File]string{}}
	for file, err := range w.source.ListFiles(ctx, directory, true) {
		if err != nil {
			return nil, err
		} else if len(t.members)+len(t.rejected) == maxTreeFileCount {
			return nil, errTreeTooLarge
		}
		filePath, err := convertToPath(strings.TrimPrefix(file.Name, directory))
		other, isDuplicate := t.files[filePath]
		switch reason := w.explainExclusion(file); {
		case reason != "":
			t.rejected[file] = reason
		case err != nil:
			t.rejected[file] = err.Error()
		case isDuplicate:
			t.rejected[file] = fmt.Sprintf("it has the same path as %q", other.Name)
			t.ambiguousPaths[filePath] = t.ambiguousPaths[filePath] || other.EntityTag != file.EntityTag
		default:
			t.members, t.files[filePath] = append(t.members, Member{file, filePath}), file
		}
	}
	return t, nil
}

func (t *tree) hasFile(filePath string) bool {
	_, found := t.files[filePath]
	return found
}

// walkTree visits everything below directory. Without a mapping, one shard does so, and the others list nothing more.
func (w *walker) walkTree(ctx context.Context, directory string) error {
	whole := w.newTitle(directory)
	if w.Mapping == nil && !w.isInShard(whole.ID) {
		return nil
	}
	t, err := w.listTree(ctx, directory)
	if err != nil {
		return err
	} else if w.Mapping != nil {
		return w.resolveMappedTree(ctx, t)
	}
	if whole.Members = t.members; len(t.ambiguousPaths) == 0 && w.IsKnown != nil && w.IsKnown(whole) {
		w.VisitTitle(whole)
	} else if documents, err := readDocuments(ctx, w.source, t); err != nil {
		return err
	} else {
		w.divideTree(ctx, t, documents)
	}
	for file, reason := range t.rejected {
		w.VisitIgnored(file.Name, reason)
	}
	return nil
}

func (w *walker) newTitle(name string) *Title {
	return &Title{ID: w.deriveID(name), SourceName: w.getSourceName(name), Name: name}
}

// division assigns the files of a tree to presentations.
type division struct {
	// referrers has the presentations that reference each path.
	referrers map[string][]*presentation
	// owners has the presentation of each directory that has only one, or one with a generic name.
	owners map[string]*presentation
	// namesakes has the presentations by their entries' paths without the extension.
	namesakes map[string]*presentation
	// segmentPatterns are the documents' segmentPaths with each number replaced by 0.
	segmentPatterns map[string]bool
	// packageDirectories hold files of a presentation with a generic name, and invalidDirectories an invalid playlist.
	packageDirectories, invalidDirectories map[string]bool
}

func formatSegmentPattern(filePath string) string {
	return digitsPattern.ReplaceAllString(filePath, "0")
}

func newDivision(presentations []*presentation, documents documentSet) *division {
	d := &division{map[string][]*presentation{}, map[string]*presentation{}, map[string]*presentation{}, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for _, document := range documents {
		for _, filePath := range document.segmentPaths {
			d.segmentPatterns[formatSegmentPattern(filePath)] = true
		}
	}
	for _, p := range presentations {
		if isDirectoryName(p.name) {
			d.owners[p.name] = p
		}
		for _, entry := range p.entries {
			if d.namesakes[trimExtension(entry.path)] = p; entry.err != nil {
				d.invalidDirectories[getDirectory(entry.path)] = true
			}
		}
		for filePath := range p.paths {
			d.referrers[filePath] = append(d.referrers[filePath], p)
			if p.isGeneric {
				d.packageDirectories[getDirectory(filePath)] = true
			}
		}
	}
	return d
}

// findNamesake returns the presentation ep1.m3u8 for ep1.jpg, ep1.en.vtt and ep1/poster.jpg.
func (d *division) findNamesake(filePath string) *presentation {
	for end := strings.LastIndexAny(filePath, "./"); end > 0; end = strings.LastIndexAny(filePath[:end], "./") {
		if p := d.namesakes[filePath[:end]]; p != nil {
			return p
		}
	}
	return nil
}

// findNearest returns the value of the nearest directory of filePath that has one.
func findNearest[T any](byDirectory map[string]T, filePath string) (value T) {
	for directory := range listAncestors(filePath) {
		if value, found := byDirectory[directory]; found {
			return value
		}
	}
	return value
}

// belongsToPackage reports whether an unreferenced file is a stale segment, a source or a download of a package.
func (w *walker) belongsToPackage(d *division, filePath string) bool {
	owner := findNearest(d.owners, filePath)
	return d.findNamesake(filePath) != nil || d.packageDirectories[getDirectory(filePath)] || findNearest(d.invalidDirectories, filePath) ||
		d.segmentPatterns[formatSegmentPattern(filePath)] ||
		owner != nil && w.Public != nil && w.Public.Contains(strings.TrimPrefix(filePath, owner.name))
}

// divideTree visits a title for each presentation, each directory of parts and each other video.
func (w *walker) divideTree(ctx context.Context, t *tree, documents documentSet) {
	presentations := findPresentations(t, documents, w.RootName)
	d, merged := newDivision(presentations, documents), findMergedTitles(t, documents, w.RootName)
	members := slices.DeleteFunc(slices.Clone(t.members), func(member Member) bool {
		if d.referrers[member.Path] != nil || w.belongsToPackage(d, member.Path) {
			return false
		}
		directory := getDirectory(member.Path)
		if w.isMainPart(member.Name) && d.owners[directory] == nil {
			d.owners[directory] = &presentation{name: directory}
			presentations = append(presentations, d.owners[directory])
		}
		isPart := w.isMainPart(member.Name) && d.owners[directory].entries == nil || w.CombinesParts && hasExtension(member.Path, audioExtensions...)
		return !isPart && w.visitIfVideo(ctx, member.File, w.newAliasIDs(t, merged.findOwner(member.Path)))
	})
	for _, member := range members {
		if referrers := d.referrers[member.Path]; referrers != nil {
			for _, p := range referrers {
				p.members = append(p.members, member)
			}
		} else if p := cmp.Or(d.findNamesake(member.Path), findNearest(d.owners, member.Path)); p != nil {
			p.members = append(p.members, member)
		} else if w.belongsToPackage(d, member.Path) || !hasExtension(member.Path, audioExtensions...) || !w.visitIfVideo(ctx, member.File, w.newAliasIDs(t, findNearest(merged.owners, member.Path))) {
			w.VisitIgnored(member.Name, "no valid playlist references it")
		}
	}
	for _, p := range presentations {
		title := w.newPackageTitle(t, p)
		if len(p.entries) > 0 {
			title.AliasIDs = w.newAliasIDs(t, merged.byEntry[p.entries[0]])
		}
		title.Members, title.Err = trimCommonDirectory(p.members, p.name), cmp.Or(p.err, t.checkPaths(maps.Keys(p.paths)))
		w.identifyPackage(title, t, p)
		w.VisitTitle(title)
	}
}

func (w *walker) newPackageTitle(t *tree, p *presentation) *Title {
	title := w.newTitle(t.directory + p.name)
	if entry, found := t.files[p.name]; found {
		title.Name = entry.Name
	}
	return title
}

// newAliasIDs returns Title.AliasIDs for a part of merged, which may be nil.
func (w *walker) newAliasIDs(t *tree, merged *presentation) map[string]string {
	if merged == nil {
		return nil
	}
	title := w.newPackageTitle(t, merged)
	return map[string]string{title.Name: title.ID}
}

func (w *walker) identifyPackage(title *Title, t *tree, p *presentation) {
	for _, name := range slices.Compact(p.entryNames) {
		title.EntryNames = append(title.EntryNames, t.directory+name)
	}
	for _, entry := range p.entries {
		for _, name := range []string{t.files[entry.path].Name, t.directory + getDirectory(entry.path)} {
			title.AliasIDs[name] = w.deriveID(name)
		}
	}
	delete(title.AliasIDs, title.Name)
}

// trimCommonDirectory makes the members' paths relative to the nearest directory of name that contains them all.
func trimCommonDirectory(members []Member, name string) []Member {
	for directory := range listAncestors(name) {
		if slices.ContainsFunc(members, func(member Member) bool { return !strings.HasPrefix(member.Path, directory) }) {
			continue
		}
		for index := range members {
			members[index].Path = strings.TrimPrefix(members[index].Path, directory)
		}
		break
	}
	return members
}
