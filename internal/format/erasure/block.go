// Package erasure is the Reed-Solomon 8+4 code and the checksummed blocks that store its fragments.
package erasure

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
)

// BlockHeaderSize is the size of the header that precedes a fragment in its block: the fragment's
// length (uint32) and checksum (uint64), both little-endian.
const BlockHeaderSize = 12

// manifestFragment replaces the fragment index in a manifest's checksum.
const manifestFragment = 0xff

// ErrCorrupt marks data that does not match its checksum.
var ErrCorrupt = errors.New("corrupt data")

// FragmentSize returns the size of each fragment of an object.
func FragmentSize(objectSize int) int {
	return (objectSize + video.DataFragments - 1) / video.DataFragments
}

// BlockSize returns the size of each block of an object.
func BlockSize(objectSize int) int { return BlockHeaderSize + FragmentSize(objectSize) }

// ParseBlockSize returns the size of the block that starts with header, including the header.
func ParseBlockSize(header []byte) int64 {
	return BlockHeaderSize + int64(binary.LittleEndian.Uint32(header))
}

// ChecksumObject returns the value of manifest.Object.Checksum.
func ChecksumObject(object []byte) uint64 { return xxh3.Hash(object) }

// ChecksumManifest returns the value of video.Record.ManifestChecksum.
func ChecksumManifest(version video.Version, encoded []byte) uint64 {
	return computeChecksum(version, manifestFragment, 0, encoded)
}

// computeChecksum binds the hash of data to its identity.
func computeChecksum(version video.Version, fragment uint8, objectIndex int, data []byte) uint64 {
	var input [29]byte
	copy(input[:], version[:])
	input[16] = fragment
	binary.LittleEndian.PutUint32(input[17:], uint32(objectIndex))
	binary.LittleEndian.PutUint64(input[21:], xxh3.Hash(data))
	return xxh3.Hash(input[:])
}

// SealBlock writes the header of a block whose fragment is at block[BlockHeaderSize:].
func SealBlock(version video.Version, fragment uint8, objectIndex int, block []byte) {
	data := block[BlockHeaderSize:]
	binary.LittleEndian.PutUint32(block, uint32(len(data)))
	binary.LittleEndian.PutUint64(block[4:], computeChecksum(version, fragment, objectIndex, data))
}

// VerifyBlock returns ErrCorrupt unless block is the given fragment of the given object.
func VerifyBlock(version video.Version, fragment uint8, objectIndex int, block []byte) error {
	if len(block) < BlockHeaderSize {
		return fmt.Errorf("%w: block of fragment=%d object_index=%d has %d bytes, expected at least %d",
			ErrCorrupt, fragment, objectIndex, len(block), BlockHeaderSize)
	}
	return VerifyFragment(version, fragment, objectIndex, (*[BlockHeaderSize]byte)(block), block[BlockHeaderSize:])
}

// VerifyFragment is VerifyBlock for a header and a fragment that are not adjacent in memory.
func VerifyFragment(version video.Version, fragment uint8, objectIndex int, header *[BlockHeaderSize]byte, data []byte) error {
	if length := binary.LittleEndian.Uint32(header[:]); int64(length) != int64(len(data)) {
		return fmt.Errorf("%w: block of fragment=%d object_index=%d has length %d, expected %d",
			ErrCorrupt, fragment, objectIndex, length, len(data))
	}
	expected := binary.LittleEndian.Uint64(header[4:])
	if actual := computeChecksum(version, fragment, objectIndex, data); actual != expected {
		return fmt.Errorf("%w: block of fragment=%d object_index=%d has checksum %#x, expected %#x",
			ErrCorrupt, fragment, objectIndex, actual, expected)
	}
	return nil
}
