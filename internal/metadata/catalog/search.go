package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/video"
)

// maxSearchPages bounds a search among IDs that spell parts of its text in very many ways.
const maxSearchPages = 1000

// idPattern holds, for each position of a prefix, the accepted characters in ascending order.
type idPattern []string

func newIDPattern(prefix string) (pattern idPattern) {
	const separators = "-._"
	for _, character := range strings.Split(prefix, "") {
		if strings.Contains(separators, character) {
			pattern = append(pattern, separators)
		} else {
			pattern = append(pattern, strings.ToUpper(character)+strings.ToLower(character))
		}
	}
	return pattern
}

// findFirstMatch returns the least string that starts with the pattern and is not less than lowest.
func (p idPattern) findFirstMatch(lowest string) (match string, found bool) {
	if len(p) == 0 {
		return lowest, true
	}
	for _, character := range slices.Compact([]byte(p[0])) {
		rest := ""
		if lowest != "" && character < lowest[0] {
			continue
		} else if lowest != "" && character == lowest[0] {
			rest = lowest[1:]
		}
		if match, found := p[1:].findFirstMatch(rest); found {
			return string(character) + match, true
		}
	}
	return "", false
}

// SearchVideos is ListVideos for a prefix of ID characters in which letters match either case, and
// each of "-._" the others. It skips from one spelling to the next, so it needs no index.
func (c *Catalog) SearchVideos(ctx context.Context, after, prefix string, limit int) (matches []*video.Placement, err error) {
	pattern := newIDPattern(prefix)
	for range maxSearchPages {
		first, found := pattern.findFirstMatch(after + "\x00")
		if !found {
			return matches, nil
		}
		if last := len(first) - 1; first != after+"\x00" {
			after = first[:last] + string(first[last]-1) + "\x7f" // No ID is between this and first.
		}
		page, err := c.ListVideos(ctx, after, "", limit)
		if err != nil {
			return nil, err
		}
		for _, placement := range page {
			if match, _ := pattern.findFirstMatch(placement.ID); match == placement.ID && len(matches) < limit {
				matches = append(matches, placement)
			}
			after = placement.ID
		}
		if len(page) < limit || len(matches) == limit {
			return matches, nil
		}
	}
	return nil, fmt.Errorf("search for %q has read %d pages of %d IDs, expected a larger limit", prefix, maxSearchPages, limit)
}
