// Package references finds the files of a stored HLS package that a player can reach. A manifest
// gives keys and unreferenced files the same kind, so only the playlists tell them apart
// (journal/unreferenced-files.md).
package references

import (
	"encoding/json"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
)

// Ingest bounds the playlists that it validates. These limits bound the other documents, which
// reference nothing beyond them.
const (
	maxDocumentBytes      = 4 << 20
	maxTotalDocumentBytes = 64 << 20
)

// The attributes of EXT-X-DATERANGE that HLS interstitials define.
var assetAttributePattern = regexp.MustCompile(`[:,] *X-ASSET-(URI|LIST)="([^"]*)"`)

// A parser calls visit with each URI in text, and with the parser of its target, or nil.
type parser func(text string, visit func(uri string, parse parser))

type document struct {
	path  string
	parse parser
}

// FindUnreferenced returns the set of paths that the entry playlist does not reference, directly
// or through other documents. It reads the playlists in the order of their objects.
func FindUnreferenced(m *manifest.Manifest, readFile func(hls.Resource) (string, error)) (map[string]bool, error) {
	unreferenced := map[string]bool{}
	if m.Package == nil {
		return unreferenced, nil
	}
	var playlists []manifest.File
	for _, file := range m.Package.Files {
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
		queue, isQueued[file.Path] = append(queue, document{file.Path, parsePlaylist}), true
	}
	remainingBytes := int64(maxTotalDocumentBytes)
	for index := 0; index < len(queue) && len(unreferenced) > 0; index++ {
		current := queue[index]
		resource, _ := hls.Resolve(m, current.path)
		text, err := readFile(resource)
		if err != nil {
			return nil, err
		}
		current.parse(text, func(uri string, parse parser) {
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

func parsePlaylist(text string, visit func(string, parser)) {
	if !strings.HasPrefix(strings.TrimPrefix(text, "\ufeff"), "#EXTM3U") {
		return
	}
	for line := range strings.Lines(text) {
		hls.RewriteURIs(line, func(uri string) string {
			name, _, _ := strings.Cut(uri, "?")
			switch {
			case strings.Contains(line, `DATA-ID="com.apple.hls.chapters"`):
				visit(uri, parseChapters)
			case strings.HasPrefix(strings.ToLower(path.Ext(name)), ".m3u"):
				visit(uri, parsePlaylist)
			default:
				visit(uri, nil)
			}
			return ""
		})
		if !strings.HasPrefix(line, "#EXT-X-DATERANGE:") {
			continue
		}
		for _, match := range assetAttributePattern.FindAllStringSubmatch(line, -1) {
			if match[1] == "LIST" {
				visit(match[2], parseAssetList)
			} else {
				visit(match[2], parsePlaylist)
			}
		}
	}
}

func parseAssetList(text string, visit func(string, parser)) {
	var list struct{ Assets []struct{ URI string } }
	_ = json.Unmarshal([]byte(text), &list) // An invalid document references nothing.
	for _, asset := range list.Assets {
		visit(asset.URI, parsePlaylist)
	}
}

func parseChapters(text string, visit func(string, parser)) {
	var chapters []struct{ Images []struct{ URL string } }
	_ = json.Unmarshal([]byte(text), &chapters) // An invalid document references nothing.
	for _, chapter := range chapters {
		for _, image := range chapter.Images {
			visit(image.URL, nil)
		}
	}
}
