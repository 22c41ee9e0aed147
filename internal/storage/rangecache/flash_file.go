package rangecache

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// A file holds one piece, as pages that are each followed by a checksum (internal/storage/FORMAT.md).
const (
	fileNameFormat = "%52s.%d.%d.%d"
	pageBytes      = 32 << 10
	checksumBytes  = 8
	pageStride     = pageBytes + checksumBytes
)

// fileNumber distinguishes successive files of one extent.
type fileNumber uint32

type flashFile = piece[fileNumber]

func formatFileName(file flashFile) string {
	return fmt.Sprintf(fileNameFormat, file.key, file.start, file.end, file.value)
}

// parseFileName accepts only what formatFileName returns.
func parseFileName(name string) (file flashFile, valid bool) {
	var keyText string
	_, scanErr := fmt.Sscanf(name, fileNameFormat, &keyText, &file.start, &file.end, &file.value)
	key, keyErr := video.ParseCopyKey(keyText)
	file.key = key
	return file, scanErr == nil && keyErr == nil && 0 <= file.start && file.start < file.end && formatFileName(file) == name
}

// DescribeFlashFile returns what the file of a flash directory with the given name holds.
func DescribeFlashFile(name string) (key video.CopyKey, byteCount int64, valid bool) {
	file, valid := parseFileName(name)
	return file.key, file.getLength(), valid
}

// computePageChecksum binds a page to its copy and its logical offset.
func computePageChecksum(key video.CopyKey, offset int64, page []byte) uint64 {
	return xxh3.HashSeed(page, granuleKey{key, offset}.computeHash())
}

func encodePages(stored extent, data []byte) []byte {
	encoded := make([]byte, 0, len(data)+(len(data)/pageBytes+1)*checksumBytes)
	for page := range slices.Chunk(data, pageBytes) {
		encoded = binary.LittleEndian.AppendUint64(append(encoded, page...), computePageChecksum(stored.key, stored.start, page))
		stored.start += pageBytes
	}
	return encoded
}

// readPages verifies the overlap of stored and requested, and copies it to its position in
// destination, which has the length of requested.
func readPages(file io.ReaderAt, stored, requested extent, destination []byte) error {
	firstPage := max(0, requested.start-stored.start) / pageBytes
	endPage := (min(requested.end, stored.end)-stored.start-1)/pageBytes + 1
	pages := buffer.Get(int(min(endPage*pageBytes, stored.getLength()) + endPage*checksumBytes - firstPage*pageStride))
	defer pages.Release()
	if _, err := file.ReadAt(pages.Bytes(), firstPage*pageStride); err != nil {
		return err
	}
	offset := stored.start + firstPage*pageBytes
	for page := range slices.Chunk(pages.Bytes(), pageStride) {
		data := page[:len(page)-checksumBytes]
		if binary.LittleEndian.Uint64(page[len(data):]) != computePageChecksum(stored.key, offset, data) {
			return fmt.Errorf("page at offset=%d of copy %s does not match its checksum", offset, stored.key)
		}
		start := max(offset, requested.start)
		copy(destination[start-requested.start:], data[start-offset:])
		offset += pageBytes
	}
	return nil
}
