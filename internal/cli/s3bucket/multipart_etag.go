package s3bucket

import (
	"crypto/md5" //nolint:gosec // S3 defines the ETag with MD5.
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/cli/discovery"
)

// commonPartMebibytes are the part sizes of common tools, the most likely first.
var commonPartMebibytes = []int64{8, 5, 16, 15, 10, 32, 50, 64, 100, 128}

// isMultipartMD5 reports whether entityTag may be the MD5 digest of the MD5 digests of an object's parts.
func isMultipartMD5(entityTag string, header http.Header) bool {
	digest, _, _ := strings.Cut(entityTag, "-")
	return isMD5(digest, header) && parsePartCount(entityTag) > 0
}

// objectAttempts is what the attempts to download one object share.
type objectAttempts struct {
	partLayout
	// unverifiedHashes are those of the downloads that did not match a multipart ETag.
	unverifiedHashes []xxh3.Uint128
}

// acceptDownload allows for opaque ETags and unknown part sizes: two equal downloads were not damaged in transit.
func (a *objectAttempts) acceptDownload(download *multipartDigest) bool {
	if download.hasEntityTag() || slices.Contains(a.unverifiedHashes, download.whole.Sum128()) {
		return true
	}
	a.unverifiedHashes = append(a.unverifiedHashes, download.whole.Sum128())
	return false
}

// multipartDigest computes the ETag of one download.
type multipartDigest struct {
	file  discovery.File
	parts *compositeHash
	whole *xxh3.Hasher
}

// newMultipartDigest guesses partSizes if it is nil.
func newMultipartDigest(file discovery.File, partSizes []int64) *multipartDigest {
	if partSizes == nil {
		partSizes = guessPartSizes(file)
	}
	return &multipartDigest{file, &compositeHash{md5.New(), md5.New(), slices.Clone(partSizes)}, xxh3.New()} //nolint:gosec // See the import.
}

func guessPartSizes(file discovery.File) []int64 {
	for _, mebibytes := range commonPartMebibytes {
		if sizes, isValid := listUniformSizes(file.Size, mebibytes<<20, parsePartCount(file.EntityTag)); isValid {
			return sizes
		}
	}
	return []int64{file.Size}
}

func (d *multipartDigest) addBytes(data []byte) {
	_, _ = d.parts.Write(data) // A hash does not fail.
	_, _ = d.whole.Write(data)
}

func (d *multipartDigest) hasEntityTag() bool {
	return strings.HasPrefix(strings.ToLower(d.file.EntityTag), fmt.Sprintf("%x-", d.parts.Sum(nil)))
}
