package video

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	// digestPrefix, with which no valid pattern starts, precedes the sorted digests of public paths in one stored pattern.
	digestPrefix = "/#"
	// A digest is 48 bits in base64.
	digestBytes, digestLength = 6, 8
	// maxDigestCount leaves space for the longest list of exclusions in one catalog transaction.
	maxDigestCount = 100_000
)

func computePathDigest(filePath string) string {
	return base64.URLEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, xxh3.HashString(filePath))[:digestBytes])
}

// BuildDigestPatterns returns stored patterns that select publicPaths in 8 bytes each, and none of hiddenPaths.
// isExact is false if they omit a public path, because its digest is that of a hidden one or there are too many.
func BuildDigestPatterns(publicPaths, hiddenPaths []string) (patterns []string, isExact bool) {
	isHidden := make(map[string]bool, len(hiddenPaths))
	for _, filePath := range hiddenPaths {
		isHidden[computePathDigest(filePath)] = true
	}
	var digests []string
	for _, filePath := range publicPaths {
		if digest := computePathDigest(filePath); !isHidden[digest] && len(digests) < maxDigestCount {
			digests = append(digests, digest)
		}
	}
	slices.Sort(digests)
	return []string{digestPrefix + strings.Join(digests, "")}, len(digests) == len(publicPaths)
}

// HasDigests reports whether stored patterns start with a result of BuildDigestPatterns.
func HasDigests(patterns []string) bool {
	return len(patterns) > 0 && strings.HasPrefix(patterns[0], digestPrefix)
}

func (f *PublicFiles) hasDigest(filePath string) bool {
	if f.digests == "" {
		return false
	}
	digest := computePathDigest(filePath)
	_, isFound := sort.Find(len(f.digests)/digestLength, func(index int) int { return strings.Compare(digest, f.digests[index*digestLength:][:digestLength]) })
	return isFound
}
