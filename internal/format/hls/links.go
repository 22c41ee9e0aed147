package hls

import (
	"encoding/json"
	"path"
	"regexp"
	"strings"
)

// The attributes of EXT-X-DATERANGE that HLS interstitials define.
var assetAttributePattern = regexp.MustCompile(`[:,] *X-ASSET-(URI|LIST)="([^"]*)"`)

// A LinkParser calls visit with each URI in text, and with the parser of its target, or nil.
type LinkParser func(text string, visit func(uri string, parse LinkParser))

// VisitLinks is the LinkParser of a playlist. Unlike ParsePlaylist, it accepts an invalid one.
func VisitLinks(text string, visit func(string, LinkParser)) {
	if !strings.HasPrefix(strings.TrimPrefix(text, "\ufeff"), "#EXTM3U") {
		return
	}
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		if start, end, found := findURI(line); found {
			uri := line[start:end]
			name, _, _ := strings.Cut(uri, "?")
			switch {
			case strings.Contains(line, `DATA-ID="com.apple.hls.chapters"`):
				visit(uri, parseChapters)
			case strings.HasPrefix(strings.ToLower(path.Ext(name)), ".m3u"):
				visit(uri, VisitLinks)
			default:
				visit(uri, nil)
			}
		}
		if !strings.HasPrefix(line, "#EXT-X-DATERANGE:") {
			continue
		}
		for _, match := range assetAttributePattern.FindAllStringSubmatch(line, -1) {
			if match[1] == "LIST" {
				visit(match[2], parseAssetList)
			} else {
				visit(match[2], VisitLinks)
			}
		}
	}
}

func parseAssetList(text string, visit func(string, LinkParser)) {
	var list struct{ Assets []struct{ URI string } }
	_ = json.Unmarshal([]byte(text), &list) // An invalid document references nothing.
	for _, asset := range list.Assets {
		visit(asset.URI, VisitLinks)
	}
}

func parseChapters(text string, visit func(string, LinkParser)) {
	var chapters []struct{ Images []struct{ URL string } }
	_ = json.Unmarshal([]byte(text), &chapters) // An invalid document references nothing.
	for _, chapter := range chapters {
		for _, image := range chapter.Images {
			visit(image.URL, nil)
		}
	}
}
