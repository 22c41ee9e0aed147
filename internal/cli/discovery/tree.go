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

const unreferencedReason = "no valid playlist references it"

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
			t.members, t.files[filePath] = append(t.members, Member{File: file, Path: filePath}), file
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
			if d.namesakes[TrimExtension(entry.path)] = p; entry.err != nil {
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
	for directory := range ListAncestors(filePath) {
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
	w.keepImportedNames(t, presentations)
	d, renditionErrors, series, shardKey := newDivision(presentations, documents), findRenditions(presentations, t), seriesSet{}, w.deriveID(t.directory)
	for _, member := range t.members {
		if d.referrers[member.Path] == nil {
			series.addFile(member.File)
		}
	}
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
		return !isPart && w.visitIfVideo(ctx, member.File, series, t)
	})
	for _, member := range members {
		if referrers := d.referrers[member.Path]; referrers != nil {
			member.IsReferenced = true
			for _, p := range referrers {
				p.members = append(p.members, member)
			}
		} else if p := cmp.Or(d.findNamesake(member.Path), findNearest(d.owners, member.Path)); p != nil {
			p.members = append(p.members, member)
		} else if w.belongsToPackage(d, member.Path) || !hasExtension(member.Path, audioExtensions...) || !w.visitIfVideo(ctx, member.File, series, t) {
			w.VisitIgnored(member.Name, unreferencedReason)
		}
	}
	for _, p := range presentations {
		title := w.newPackageTitle(t, p, p.name)
		if p.sharesDirectory && !w.IsKnown(title) { // Its directory's other files may now belong to any title.
			p.members = slices.DeleteFunc(p.members, func(member Member) bool {
				isForeign := !member.IsReferenced && d.findNamesake(member.Path) != p
				if isForeign {
					w.VisitIgnored(member.Name, unreferencedReason)
				}
				return isForeign
			})
			title = w.newPackageTitle(t, p, p.name)
		}
		if title.Err = cmp.Or(p.err, t.checkPaths(maps.Keys(p.paths))); title.ID != shardKey {
			title.ShardKey = shardKey
		}
		w.setCompletenessCheck(title, func(ctx context.Context) error {
			if renditionErrors[p] != nil || !p.hasOnlyMediaPlaylists() {
				return renditionErrors[p]
			} else if err := w.checkTracks(ctx, t, p, presentations); err != nil {
				return err
			}
			return w.checkQuiescent(ctx, title, t)
		})
		w.setOverwriteCheck(title)
		w.VisitTitle(title)
	}
}

// keepImportedNames undoes the change of a playlist's name when it becomes, or ceases to be, the only one in its directory.
func (w *walker) keepImportedNames(t *tree, presentations []*presentation) {
	for _, p := range presentations {
		if w.WasImported == nil || w.WasImported(w.newPackageTitle(t, p, p.name)) {
			continue
		}
		names := []string{getDirectory(p.entries[0].path)}
		for _, entry := range p.entries {
			names = append(names, entry.path)
		}
		for _, name := range names {
			if name != p.name && w.WasImported(w.newPackageTitle(t, p, name)) {
				p.name, p.sharesDirectory = name, isDirectoryName(name) && !p.isGeneric
				break
			}
		}
	}
}

// newPackageTitle takes a directory or the path of an entry as name.
func (w *walker) newPackageTitle(t *tree, p *presentation, name string) *Title {
	title := w.newTitle(t.directory + name)
	if entry, found := t.files[name]; found {
		title.Name = entry.Name
	}
	for _, entryName := range slices.Compact(slices.Clone(p.entryNames)) {
		title.EntryNames = append(title.EntryNames, t.directory+entryName)
	}
	title.Members = trimCommonDirectory(slices.Clone(p.members), name)
	return title
}

// trimCommonDirectory makes the members' paths relative to the nearest directory of name that contains them all.
func trimCommonDirectory(members []Member, name string) []Member {
	for directory := range ListAncestors(name) {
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
