// Package references finds the files of a stored HLS package that a player can reach. A manifest
// gives keys and unreferenced files the same kind, so only the playlists tell them apart
// (journal/unreferenced-files.md).
package references

import (
	"slices"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
)

// Ingest bounds the playlists that it validates. These limits bound the other documents, which
// reference nothing beyond them.
const (
	maxDocumentBytes      = 4 << 20
	maxTotalDocumentBytes = 64 << 20
)

type document struct {
	path  string
	parse hls.LinkParser
}

// FindUnreferenced returns the set of paths that the entry playlist does not reference, directly
// or through other documents. It reads the playlists in the order of their objects.
func FindUnreferenced(m *manifest.Manifest, readFile func(hls.Resource) (string, error)) (map[string]bool, error) {
	unreferenced := map[string]bool{}
	if m.Package == nil {
		return unreferenced, nil
	}
	var playlists []manifest.File
	for file := range m.Package.Files.All() {
		if file.Kind == manifest.KindOther {
			unreferenced[file.Path] = true
		} else if file.Kind == manifest.KindPlaylist && len(file.Parts) > 0 {
			playlists = append(playlists, file)
		}
	}
	slices.SortFunc(playlists, func(x, y manifest.File) int { return x.Parts[0].Object - y.Parts[0].Object })
	var queue []document
	isQueued := map[string]bool{}
	for _, file := range playlists {
		queue, isQueued[file.Path] = append(queue, document{file.Path, hls.VisitLinks}), true
	}
	remainingBytes := int64(maxTotalDocumentBytes)
	for index := 0; index < len(queue) && len(unreferenced) > 0; index++ {
		current := queue[index]
		resource, _ := hls.Resolve(m, current.path)
		text, err := readFile(resource)
		if err != nil {
			return nil, err
		}
		current.parse(text, func(uri string, parse hls.LinkParser) {
			target, _ := hls.ResolveURI(current.path, uri) // It is empty for a URI outside the package.
			if delete(unreferenced, target); parse == nil || isQueued[target] {
				return
			}
			if resource, found := hls.Resolve(m, target); found && resource.Size() <= min(maxDocumentBytes, remainingBytes) {
				remainingBytes -= resource.Size()
				queue, isQueued[target] = append(queue, document{target, parse}), true
			}
		})
	}
	return unreferenced, nil
}
