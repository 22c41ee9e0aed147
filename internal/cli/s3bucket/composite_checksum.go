package s3bucket

import (
	"context"
	"hash"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/cli/discovery"
)

const (
	maxPartCount          = 10_000
	concurrentPartLookups = 8
)

// findCompositeChecksum returns the checksum of the concatenated checksums of a multipart object's parts, which the library ignores.
func findCompositeChecksum(entityTag string, header http.Header) minio.Checksum {
	for _, algorithm := range []minio.ChecksumType{minio.ChecksumCRC32C, minio.ChecksumCRC32, minio.ChecksumSHA256, minio.ChecksumSHA1} {
		value, _, hasPartCount := strings.Cut(header.Get(algorithm.Key()), "-")
		if checksum := minio.NewChecksumString(algorithm, value); checksum.IsSet() && strings.Contains(entityTag, "-") && (hasPartCount || header.Get("X-Amz-Checksum-Type") == "COMPOSITE") {
			return checksum
		}
	}
	return minio.Checksum{}
}

// partLayout has the sizes of an object's parts, across the attempts of its download.
type partLayout struct {
	// sizes is nil if the server does not tell them.
	sizes        []int64
	attemptCount int
}

// loadSizes assumes in the first attempt that all parts but the last have one size, as every common tool writes them.
func (l *partLayout) loadSizes(ctx context.Context, b *Bucket, file discovery.File) error {
	count := parsePartCount(file.EntityTag)
	if l.attemptCount++; count == 0 {
		return nil
	}
	firstBytes, err := b.getPartSize(ctx, file, 1)
	sizes, isUniform := listUniformSizes(file.Size, firstBytes, count)
	if isSupported := count == 1 || firstBytes < file.Size; err == nil && isSupported && (!isUniform || l.attemptCount > 1) {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(concurrentPartLookups)
		for index := 1; index < count; index++ {
			group.Go(func() (err error) {
				sizes[index], err = b.getPartSize(ctx, file, index+1)
				return err
			})
		}
		err = group.Wait()
	} else if !isSupported {
		return nil
	}
	var totalBytes int64
	for _, size := range sizes {
		totalBytes += size
	}
	if l.sizes = nil; err == nil && totalBytes == file.Size {
		l.sizes = sizes
	} else if err != nil && isTransient(minio.ToErrorResponse(err)) {
		return err
	}
	return nil
}

// parsePartCount returns 0 unless entityTag ends with a valid number of parts.
func parsePartCount(entityTag string) int {
	_, suffix, _ := strings.Cut(entityTag, "-")
	if count, _ := strconv.Atoi(suffix); count >= 1 && count <= maxPartCount {
		return count
	}
	return 0
}

// listUniformSizes returns count sizes, all but the last of partBytes. isValid means that the last is positive and no larger.
func listUniformSizes(totalBytes, partBytes int64, count int) (sizes []int64, isValid bool) {
	sizes = slices.Repeat([]int64{partBytes}, count)
	sizes[count-1] = totalBytes - partBytes*int64(count-1)
	return sizes, sizes[count-1] > 0 && sizes[count-1] <= partBytes
}

func (b *Bucket) getPartSize(ctx context.Context, file discovery.File, partNumber int) (int64, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, idleTimeout, errIdle)
	defer cancel()
	info, err := b.client.StatObject(ctx, b.name, b.prefix+file.Name, minio.StatObjectOptions{PartNumber: partNumber})
	return info.Size, err
}

// compositeHash hashes the checksums of consecutive parts.
type compositeHash struct {
	hash.Hash
	part hash.Hash
	// remaining has the bytes that each unfinished part lacks.
	remaining []int64
}

func newCompositeHash(algorithm minio.ChecksumType, partSizes []int64) *compositeHash {
	return &compositeHash{algorithm.Hasher(), algorithm.Hasher(), slices.Clone(partSizes)}
}

func (h *compositeHash) Write(data []byte) (int, error) {
	for rest := data; len(h.remaining) > 0; h.remaining = h.remaining[1:] {
		count := min(int64(len(rest)), h.remaining[0])
		h.part.Write(rest[:count])
		if rest, h.remaining[0] = rest[count:], h.remaining[0]-count; h.remaining[0] > 0 {
			break
		}
		h.Hash.Write(h.part.Sum(nil))
		h.part.Reset()
	}
	return len(data), nil
}
