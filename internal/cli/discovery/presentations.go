package discovery

import (
	"cmp"
	"path"
	"strings"
)

// presentation is the entry playlists and MPDs of one title, or a directory of parts.
type presentation struct {
	entries []*document
	// entryNames are the results of nameEntries, and the entries' paths without the extension.
	entryNames []string
	// name is the presentation's directory if it is the only one there or isGeneric, and otherwise its first entry.
	name string
	// isGeneric means that an entry has a name such as master.m3u8, or that of its directory.
	isGeneric bool
	// sharesDirectory means that name is a directory that has since received other titles.
	sharesDirectory bool
	// paths are those of the entries and of the files that they reference.
	paths   map[string]bool
	members []Member
	err     error
}

// findPresentations groups the playlists that no other document references. Two of them describe one title if they
// list the same segments for a track that is the main one of an entry, or have the same name apart from the extension and generic words.
func findPresentations(t *tree, documents documentSet, rootName string) []*presentation {
	entries, isMainTrack := listEntries(t, documents), map[string]bool{}
	for _, entry := range entries {
		for _, filePath := range append([]string{entry.path}, entry.variants...) {
			for _, key := range documents[filePath].mainTrackKeys {
				isMainTrack[key] = true
			}
		}
	}
	names, sets := nameEntries(entries, cmp.Or(t.directory, rootName+"/")), disjointSets{}
	for _, entry := range entries {
		for _, filePath := range append([]string{entry.path}, entry.mediaPlaylists...) {
			for _, key := range documents[filePath].trackKeys {
				if isMainTrack[key] {
					sets.joinSets(names[entry], key)
				}
			}
		}
	}
	var presentations []*presentation
	bySet, countByDirectory := map[string]*presentation{}, map[string]int{}
	for _, entry := range entries {
		set := sets.findSet(names[entry])
		if bySet[set] == nil {
			bySet[set] = &presentation{name: entry.path, paths: map[string]bool{}, err: documents.findError(entry)}
			presentations = append(presentations, bySet[set])
		}
		p := bySet[set]
		documents.addReachablePaths(p.paths, entry.path)
		p.entryNames = append(p.entryNames, TrimExtension(entry.path), names[entry])
		if p.entries = append(p.entries, entry); isDirectoryName(names[entry]) && (!p.isGeneric || len(names[entry]) < len(p.name)) {
			p.name, p.isGeneric = names[entry], true
		}
		if documents.findError(entry) == nil { // The gateway serves the valid entry, and warns of the others.
			p.err = nil
		}
	}
	for _, p := range presentations {
		countByDirectory[getDirectory(p.name)]++
	}
	for _, p := range presentations {
		if directory := getDirectory(p.name); countByDirectory[directory] == 1 {
			p.name = directory
		}
	}
	return presentations
}

func listEntries(t *tree, documents documentSet) (entries []*document) {
	isReferenced := map[string]bool{}
	for _, d := range documents {
		for target, parse := range d.links {
			if parse != nil && target != d.path {
				isReferenced[target] = true
			}
		}
	}
	for _, member := range t.members {
		if d := documents[member.Path]; d != nil && !d.isAuxiliary && !isReferenced[d.path] {
			entries = append(entries, d)
		}
	}
	return entries
}

// nameEntries returns each entry's path without the extension or, if its name is generic, its directory.
func nameEntries(entries []*document, treeName string) map[*document]string {
	names, byDirectory := map[*document]string{}, map[string][]*document{}
	for _, entry := range entries {
		directory, stem := path.Split(TrimExtension(entry.path))
		names[entry], byDirectory[directory] = directory+stem, append(byDirectory[directory], entry)
		if IsGenericName(stem) && IsGenericName(directory) {
			names[entry] = getDirectory(strings.TrimSuffix(directory, "/"))
		} else if IsGenericName(stem) || stem == path.Base(treeName+directory) {
			names[entry] = directory
		}
	}
	for directory, pair := range byDirectory { // film.m3u8 and manifest.mpd
		if len(pair) == 2 && hasExtension(pair[0].path, ".mpd") != hasExtension(pair[1].path, ".mpd") && min(names[pair[0]], names[pair[1]]) == directory {
			names[pair[0]], names[pair[1]] = directory, directory
		}
	}
	return names
}

// disjointSets is a union-find structure that maps a key to its parent. A root has no entry.
type disjointSets map[string]string

func (s disjointSets) findSet(key string) string {
	parent, found := s[key]
	if !found {
		return key
	}
	s[key] = s.findSet(parent)
	return s[key]
}

func (s disjointSets) joinSets(x, y string) {
	if x, y = s.findSet(x), s.findSet(y); x != y {
		s[y] = x
	}
}
