package discovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

const unmappedReason = "the mapping does not list it"

func (w *walker) resolveMappedFile(file File) { w.resolveRows(file.Name, []Member{{File: file}}, nil) }

// resolveMappedTree resolves the rows of the files, playlists and directories in t.
func (w *walker) resolveMappedTree(ctx context.Context, t *tree) (err error) {
	var documents documentSet
	isUsed, pathsByDirectory := map[string]bool{}, map[string][]string{}
	resolvePaths := func(name, ownPath string, paths []string, err error) {
		var members []Member
		for _, filePath := range paths {
			members, isUsed[filePath] = append(members, Member{File: t.files[filePath], Path: filePath}), true
		}
		w.resolveRows(name, trimCommonDirectory(members, ownPath), cmp.Or(err, t.checkPaths(slices.Values(paths))))
	}
	for _, member := range t.members {
		for directory := range ListAncestors(member.Name) {
			if w.Mapping.rowsByName[directory] != nil {
				pathsByDirectory[directory] = append(pathsByDirectory[directory], member.Path)
			}
		}
		if w.Mapping.rowsByName[member.Name] == nil || !IsPlaylist(member.Name) {
			continue
		}
		if documents == nil {
			if documents, err = readDocuments(ctx, w.source, t); err != nil {
				return err
			}
		}
		paths := map[string]bool{}
		documents.addReachablePaths(paths, member.Path)
		resolvePaths(member.Name, member.Path, slices.Sorted(maps.Keys(paths)), documents.findError(documents[member.Path]))
	}
	for directory, paths := range pathsByDirectory {
		resolvePaths(directory, path.Clean("./"+strings.TrimPrefix(directory, t.directory))+"/", paths, nil)
	}
	visitFile := func(file File, isUsed bool, reason string) {
		if w.Mapping.rowsByName[file.Name] != nil && !IsPlaylist(file.Name) && w.explainExclusion(file) == "" {
			w.resolveMappedFile(file)
		} else if !isUsed && w.isInShard(file.Name) {
			w.VisitIgnored(file.Name, reason)
		}
	}
	for _, member := range t.members {
		visitFile(member.File, isUsed[member.Path], unmappedReason)
	}
	for file, reason := range t.rejected {
		visitFile(file, false, reason)
	}
	return nil
}

// resolveRows gives the rows of name their files, and visits each title that this completes.
func (w *walker) resolveRows(name string, members []Member, err error) {
	for _, row := range w.Mapping.rowsByName[name] {
		if !w.isInShard(row.id) {
			continue
		}
		if title := w.Mapping.resolveRow(row, members, err); title != nil {
			w.setOverwriteCheck(title)
			w.VisitTitle(title)
		}
	}
}

// resolveRow returns the row's title if its other rows are resolved too.
func (m *Mapping) resolveRow(row *mappingRow, members []Member, err error) *Title {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	row.isResolved, row.members, row.err = true, members, err
	rows := m.rowsByID[row.id]
	if rows == nil || slices.ContainsFunc(rows, isUnresolved) {
		return nil
	}
	delete(m.rowsByID, row.id)
	return combineRows(rows)
}

func isUnresolved(row *mappingRow) bool { return !row.isResolved }

// combineRows moves the members of rows to a title.
func combineRows(rows []*mappingRow) *Title {
	title, namesByPath := &Title{ID: rows[0].id, Name: rows[0].name}, map[string]string{}
	for _, row := range rows {
		for _, member := range row.members {
			if member.Path = path.Join(row.part, member.Path); member.Path == "" && len(rows) > 1 {
				member.Path = path.Base(member.Name)
			}
			if other, found := namesByPath[member.Path]; !found {
				title.Members, namesByPath[member.Path] = append(title.Members, member), member.Name
			} else if other != member.Name {
				title.Err = fmt.Errorf("%q and %q would both be the part %q: give one another name in the mapping's part column", other, member.Name, member.Path)
			}
		}
		title.Err, row.members = cmp.Or(title.Err, row.err), nil
	}
	return title
}

// reportIncompleteTitles follows the walk.
func (w *walker) reportIncompleteTitles() {
	for _, id := range slices.Sorted(maps.Keys(w.Mapping.rowsByID)) {
		if rows := w.Mapping.rowsByID[id]; w.isInShard(id) {
			title := combineRows(rows)
			title.Err = fmt.Errorf("the mapping lists %q, which was not found below the source", rows[slices.IndexFunc(rows, isUnresolved)].name)
			w.VisitTitle(title)
		}
	}
}
