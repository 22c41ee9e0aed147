package fragmentstore

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	headerMagic   = "VODF"
	formatVersion = 1
	// headerOverhead is the size of a header without its video ID.
	headerOverhead = 79
	// MaxHeaderSize is the length of the read of a header.
	MaxHeaderSize = headerOverhead + 255
	// maxFileBytes is the largest size that an index entry can hold.
	maxFileBytes = 1<<40 - 1
	// maxPayloadBytes limits what a corrupt length field can make the store allocate.
	maxPayloadBytes = 64 << 20
)

// Identity says what a copy contains.
type Identity struct {
	Key     video.CopyKey
	VideoID string
	Range   video.ObjectRange
	// FirstOffset is the logical offset of the first block, which is 0 in a whole copy.
	FirstOffset int64
}

func (i *Identity) getHeaderSize() int64 { return int64(headerOverhead + len(i.VideoID)) }

// header starts a copy file; the blocks and the manifest follow it (internal/storage/FORMAT.md).
type header struct {
	Identity
	blockCount       uint32
	blockBytes       int64
	manifestBytes    uint32
	manifestChecksum uint64
}

func (h *header) getManifestOffset() int64 { return h.getHeaderSize() + h.blockBytes }
func (h *header) getFileSize() int64       { return h.getManifestOffset() + int64(h.manifestBytes) }

// encodedHeader is the fixed part of a header. The video ID and a checksum of both follow it.
type encodedHeader struct {
	Magic                    [4]byte
	FormatVersion            uint8
	VideoIDLength            uint8
	Fragment                 uint8
	Version                  video.Version
	CopyID                   video.CopyID
	Range                    video.ObjectRange
	FirstOffset, BlockBytes  int64
	BlockCount, ManifestSize uint32
	ManifestChecksum         uint64
}

func (h *header) encode() []byte {
	encoded, err := binary.Append(nil, binary.LittleEndian, &encodedHeader{
		Magic: [4]byte([]byte(headerMagic)), FormatVersion: formatVersion, VideoIDLength: uint8(len(h.VideoID)),
		Fragment: h.Key.Fragment, Version: h.Key.Version, CopyID: h.Key.ID, Range: h.Range,
		FirstOffset: h.FirstOffset, BlockBytes: h.blockBytes,
		BlockCount: h.blockCount, ManifestSize: h.manifestBytes, ManifestChecksum: h.manifestChecksum,
	})
	if err != nil {
		panic(err) // encodedHeader has a fixed size.
	}
	encoded = append(encoded, h.VideoID...)
	return binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
}

// parseHeader reads the header at the start of data. Its errors are erasure.ErrCorrupt.
func parseHeader(data []byte) (header, error) {
	var fixed encodedHeader
	fixedSize, err := binary.Decode(data, binary.LittleEndian, &fixed)
	end := fixedSize + int(fixed.VideoIDLength)
	switch {
	case err != nil || len(data) < end+8:
		return header{}, fmt.Errorf("%w: header is truncated to %d bytes", erasure.ErrCorrupt, len(data))
	case string(fixed.Magic[:]) != headerMagic || fixed.FormatVersion != formatVersion:
		return header{}, fmt.Errorf("%w: header has magic %q and format version %d, expected %q and %d",
			erasure.ErrCorrupt, fixed.Magic[:], fixed.FormatVersion, headerMagic, formatVersion)
	case binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]):
		return header{}, fmt.Errorf("%w: header does not match its checksum", erasure.ErrCorrupt)
	case uint64(fixed.FirstOffset) > maxFileBytes || uint64(fixed.BlockBytes) > maxFileBytes || fixed.ManifestSize > maxPayloadBytes:
		return header{}, fmt.Errorf("%w: header has first_offset=%d block_bytes=%d manifest_bytes=%d",
			erasure.ErrCorrupt, fixed.FirstOffset, fixed.BlockBytes, fixed.ManifestSize)
	}
	return header{
		Identity: Identity{
			Key:     video.CopyKey{Version: fixed.Version, Fragment: fixed.Fragment, ID: fixed.CopyID},
			VideoID: string(data[fixedSize:end]), Range: fixed.Range, FirstOffset: fixed.FirstOffset,
		},
		blockCount: fixed.BlockCount, blockBytes: fixed.BlockBytes,
		manifestBytes: fixed.ManifestSize, manifestChecksum: fixed.ManifestChecksum,
	}, nil
}

// formatFileName includes the size, so that indexing a disk reads only its directory.
func formatFileName(key video.CopyKey, size int64) string {
	return key.String() + "." + strconv.FormatInt(size, 10)
}

// parseFileName accepts only what formatFileName returns.
func parseFileName(name string) (key video.CopyKey, size int64, valid bool) {
	keyText, sizeText, _ := strings.Cut(name, ".")
	key, keyErr := video.ParseCopyKey(keyText)
	parsedSize, sizeErr := strconv.ParseUint(sizeText, 10, 40)
	valid = keyErr == nil && sizeErr == nil && sizeText[0] != '0' && strings.ToLower(keyText) == keyText
	return key, int64(parsedSize), valid
}
