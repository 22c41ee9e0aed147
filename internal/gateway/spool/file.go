package spool

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/platform/buffer"
)

// blockBytes is what a read verifies at least. The checksums take 256 KiB of memory for each GiB.
const blockBytes = 16 << 10

var (
	// ErrUnreadable means that a File does not return the bytes that were written to it.
	ErrUnreadable = errors.New("the disk of --spool-dir has failed")
	// ErrCorrupt is the ErrUnreadable that no later read can end.
	ErrCorrupt = fmt.Errorf("%w", ErrUnreadable)
)

var (
	crcTable  = crc32.MakeTable(crc32.Castagnoli)
	zeroBlock [blockBytes]byte
)

// File verifies every read, because its disk has no redundancy (journal/bugs/spooled_response_is_not_verified.md).
// Each byte may be written once, in any order, and not during a read of its block. It is safe for concurrent use.
type File struct {
	file    *os.File
	readErr atomic.Pointer[error]
	// resumed is the part that was written before ResumeFile.
	resumed Extent

	mutex     sync.Mutex
	written   Extent
	blockCRCs []uint32
}

// Extent describes the first Size bytes of a file. The Checksum of any bytes is the XOR of those of their parts.
type Extent struct {
	Size     int64
	Checksum uint64
}

// ResumeFile continues a file that has the bytes of written. They can be read only after VerifyResumedBytes.
func ResumeFile(file *os.File, written Extent) *File {
	return &File{file: file, resumed: written, written: written}
}

// computeBlockCRC returns the CRC of a block that is zero except for piece. Without its initial and final inversion, a CRC is linear.
func computeBlockCRC(piece []byte, offsetInBlock int) uint32 {
	return ^crc32.Update(crc32.Update(^uint32(0), crcTable, piece), crcTable, zeroBlock[offsetInBlock+len(piece):])
}

// computeChecksum multiplies crc without carries by a number that depends on blockIndex, so that equal changes of two blocks do not cancel.
func computeChecksum(crc uint32, blockIndex int64) (checksum uint64) {
	for factor := uint64(2*blockIndex+1) * 0x9e3779b97f4a7c15; crc != 0; crc, factor = crc>>1, factor<<1 {
		checksum ^= factor & -uint64(crc&1)
	}
	return checksum
}

// addChecksums includes data, which is at offset, in the blocks' CRCs, and returns its checksum.
func (f *File) addChecksums(data []byte, offset int64) (checksum uint64) {
	for len(data) > 0 {
		blockIndex, offsetInBlock := offset/blockBytes, int(offset%blockBytes)
		piece := data[:min(len(data), blockBytes-offsetInBlock)]
		crc := computeBlockCRC(piece, offsetInBlock)
		f.mutex.Lock()
		f.blockCRCs = append(f.blockCRCs, make([]uint32, max(0, blockIndex+1-int64(len(f.blockCRCs))))...)
		f.blockCRCs[blockIndex] ^= crc
		f.mutex.Unlock()
		checksum ^= computeChecksum(crc, blockIndex)
		data, offset = data[len(piece):], offset+int64(len(piece))
	}
	return checksum
}

// scanRange is addChecksums for what the disk has from offset to end.
func (f *File) scanRange(offset, end int64) (checksum uint64, err error) {
	memory := buffer.Get(chunkBytes)
	defer memory.Release()
	for ; offset < end; offset += chunkBytes {
		chunk := memory.Bytes()[:min(end-offset, chunkBytes)]
		if _, err := f.file.ReadAt(chunk, offset); err != nil {
			return 0, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		checksum ^= f.addChecksums(chunk, offset)
	}
	return checksum, nil
}

// ComputeChecksum returns that of the bytes of file from offset to end.
func ComputeChecksum(file *os.File, offset, end int64) (uint64, error) {
	return (&File{file: file}).scanRange(offset, end)
}

// VerifyResumedBytes reads them once. It must be called at most once.
func (f *File) VerifyResumedBytes() error {
	checksum, err := f.scanRange(0, f.resumed.Size)
	if err == nil && checksum != f.resumed.Checksum {
		return fmt.Errorf("%w: the first %d bytes of %s have the checksum %#x, expected %#x", ErrCorrupt, f.resumed.Size, f.file.Name(), checksum, f.resumed.Checksum)
	}
	return err
}

// GetExtent describes all bytes up to the last that was written.
func (f *File) GetExtent() Extent {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.written
}

// WriteAt implements io.WriterAt.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.file.WriteAt(data, offset)
	checksum := f.addChecksums(data[:count], offset)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.written = Extent{max(f.written.Size, offset+int64(count)), f.written.Checksum ^ checksum}
	return count, err
}

// Write appends data.
func (f *File) Write(data []byte) (int, error) { return f.WriteAt(data, f.GetExtent().Size) }

// Truncate extends the file with zero bytes, which may be written later.
func (f *File) Truncate(size int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.written.Size = max(f.written.Size, size)
	return f.file.Truncate(f.written.Size)
}

// ReadAt implements io.ReaderAt. Its errors other than io.EOF are ErrUnreadable.
func (f *File) ReadAt(destination []byte, offset int64) (int, error) {
	size := f.GetExtent().Size
	count := int(max(0, min(int64(len(destination)), size-offset)))
	for rest := destination[:count]; len(rest) > 0; {
		length, err := f.readPart(rest, offset, size)
		if err != nil {
			f.readErr.CompareAndSwap(nil, &err)
			return 0, err
		}
		rest, offset = rest[length:], offset+int64(length)
	}
	if count < len(destination) {
		return count, io.EOF
	}
	return count, nil
}

// readPart reads either the whole blocks at the start of destination, or its part of one block.
func (f *File) readPart(destination []byte, offset, size int64) (length int, err error) {
	offsetInBlock := offset % blockBytes
	if length = len(destination) / blockBytes * blockBytes; offsetInBlock == 0 && length > 0 {
		return length, f.readBlocks(destination[:length], offset)
	}
	memory := buffer.Get(blockBytes)
	defer memory.Release()
	block := memory.Bytes()[:min(blockBytes, size-(offset-offsetInBlock))]
	if err := f.readBlocks(block, offset-offsetInBlock); err != nil {
		return 0, err
	}
	return copy(destination, block[offsetInBlock:]), nil
}

func (f *File) readBlocks(destination []byte, offset int64) error {
	if _, err := f.file.ReadAt(destination, offset); errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s ends before byte %d", ErrCorrupt, f.file.Name(), offset+int64(len(destination)))
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	for start := 0; start < len(destination); start += blockBytes {
		blockIndex := (offset + int64(start)) / blockBytes
		if crc, expected := computeBlockCRC(destination[start:min(start+blockBytes, len(destination))], 0), f.getBlockCRC(blockIndex); crc != expected {
			return fmt.Errorf("%w: block %d of %s has the checksum %#x, expected %#x", ErrCorrupt, blockIndex, f.file.Name(), crc, expected)
		}
	}
	return nil
}

func (f *File) getBlockCRC(blockIndex int64) uint32 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if blockIndex >= int64(len(f.blockCRCs)) {
		return 0
	}
	return f.blockCRCs[blockIndex]
}

// CheckIntegrity returns the first failure of ReadAt, which a parser may have taken for damage of its input.
func (f *File) CheckIntegrity() error {
	if err := f.readErr.Load(); err != nil {
		return *err
	}
	return nil
}

// Close implements io.Closer.
func (f *File) Close() error { return f.file.Close() }
