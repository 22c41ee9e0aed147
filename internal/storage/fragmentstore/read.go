package fragmentstore

import (
	"fmt"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// Range is consecutive blocks of a copy, or its manifest.
type Range struct {
	Key      video.CopyKey
	Manifest bool
	Offset   int64 // logical
	Length   int
	// VideoIDLength and FirstOffset repeat the copy's header, which then need not be read. Wrong
	// values yield bytes that fail the reader's checksums. VideoIDLength is 0 if they are unknown.
	VideoIDLength uint8
	FirstOffset   int64
}

// Usage is the disk access of a read, besides that to the bytes it returns.
type Usage struct {
	HeaderBytes int
	// IsOpened reports that the read opened the file, and IsManifest that it returns the manifest.
	IsOpened, IsManifest bool
	// IsCached reports that the page cache held the returned bytes.
	IsCached bool
}

// locateRange converts a logical offset to a file offset.
func (h *handle) locateRange(blocks Range) (fileOffset int64, covered bool) {
	firstOffset, start, end := h.FirstOffset, h.getHeaderSize(), h.getManifestOffset()
	if !h.hasHeader {
		if blocks.VideoIDLength == 0 || blocks.FirstOffset < 0 {
			return 0, false
		}
		firstOffset, start, end = blocks.FirstOffset, headerOverhead+int64(blocks.VideoIDLength), h.entry.getSize()
	}
	relative := blocks.Offset - firstOffset
	return start + relative, blocks.Offset >= firstOffset && blocks.Length >= 0 && relative <= end-start-int64(blocks.Length)
}

// ReadCachedBlock is ReadRange without blocking. It returns nil unless the copy is open and the
// range is in the page cache.
func (s *Store) ReadCachedBlock(blocks Range) *buffer.Buffer {
	handle := s.getCachedHandle(blocks.Key)
	if handle == nil {
		return nil
	}
	defer handle.Release()
	fileOffset, covered := handle.locateRange(blocks)
	if !covered {
		return nil
	}
	block := buffer.Get(blocks.Length)
	if !readCached(handle.file, block.Bytes(), fileOffset, s.readsDirectly.Load()) {
		block.Release()
		return nil
	}
	return block
}

// LocateCachedBlock is ReadCachedBlock without the copy. The caller must release the file if it is found.
func (s *Store) LocateCachedBlock(blocks Range) (block nonblock.FileRange, found bool) {
	handle := s.getCachedHandle(blocks.Key)
	if handle == nil {
		return block, false
	}
	fileOffset, covered := handle.locateRange(blocks)
	if !covered || !nonblock.IsCached(handle.GetDescriptor(), fileOffset, blocks.Length) {
		handle.Release()
		return block, false
	}
	return nonblock.FileRange{File: handle, Offset: fileOffset, Length: blocks.Length}, true
}

// ReadRange returns blocks, whose checksums the reader verifies, or a verified manifest. Errors
// other than ErrNotFound and ErrDamaged are transient.
func (s *Store) ReadRange(requested Range) (data *buffer.Buffer, usage Usage, err error) {
	if requested.Manifest {
		if data, isCached, err := s.readLocatedManifest(requested.Key); data != nil || err != nil {
			return data, Usage{IsManifest: true, IsCached: isCached}, err
		}
	}
	handle, err := s.acquireHandle(requested.Key, requested.Manifest || requested.VideoIDLength == 0, &usage)
	if err != nil {
		return nil, usage, err
	}
	defer handle.Release()
	if requested.Manifest {
		usage.IsManifest = true
		data, usage.IsCached, err = s.readManifest(handle)
		return data, usage, err
	}
	fileOffset, covered := handle.locateRange(requested)
	if !covered {
		return nil, usage, newUncoveredError(requested)
	}
	data, usage.IsCached, err = s.readFile(handle, fileOffset, requested.Length)
	return data, usage, err
}

// ReadBlocks is ReadRange for blocks, in one operation, into destinations that total requested.Length bytes.
// If fill is not nil, the caller must call it once to complete them. It needs no disk.
func (s *Store) ReadBlocks(requested Range, destinations [][]byte) (usage Usage, fill func(), err error) {
	handle, err := s.acquireHandle(requested.Key, requested.VideoIDLength == 0, &usage)
	if err != nil {
		return usage, nil, err
	}
	defer handle.Release()
	fileOffset, covered := handle.locateRange(requested)
	if !covered {
		return usage, nil, newUncoveredError(requested)
	}
	usage.IsCached, fill, err = s.fillFromFile(handle, fileOffset, destinations)
	return usage, fill, err
}

func newUncoveredError(requested Range) error {
	return fmt.Errorf("%w: %s does not cover offset=%d length=%d", ErrNotFound, requested.Key, requested.Offset, requested.Length)
}

func (s *Store) readManifest(handle *handle) (manifest *buffer.Buffer, isCached bool, err error) {
	if !handle.Range.IsWhole() {
		return nil, false, fmt.Errorf("%w: %s is a partial copy, which has no manifest", ErrNotFound, handle.Key)
	}
	if manifest, isCached, err = s.readFile(handle, handle.getManifestOffset(), int(handle.manifestBytes)); err != nil {
		return nil, false, err
	}
	if err := s.verifyManifest(handle, manifest.Bytes()); err != nil {
		manifest.Release()
		return nil, false, err
	}
	return manifest, isCached, nil
}

func (s *Store) readFile(handle *handle, fileOffset int64, length int) (data *buffer.Buffer, isCached bool, err error) {
	data = buffer.Get(length)
	isCached, fill, err := s.fillFromFile(handle, fileOffset, [][]byte{data.Bytes()})
	if err != nil {
		data.Release()
		return nil, false, err
	} else if fill != nil {
		fill()
	}
	return data, isCached, nil
}

func (s *Store) fillFromFile(handle *handle, fileOffset int64, destinations [][]byte) (isCached bool, fill func(), err error) {
	isDirect := s.readsDirectly.Load() && countBytes(destinations) >= minDirectBytes
	for len(destinations) > 0 && readCached(handle.file, destinations[0], fileOffset, isDirect) {
		fileOffset, destinations = fileOffset+int64(len(destinations[0])), destinations[1:]
	}
	if len(destinations) == 0 {
		return true, nil, nil
	}
	if isDirect {
		if fill := handle.file.ReadDirect(destinations, fileOffset); fill != nil {
			return false, fill, nil
		}
	}
	if err := handle.file.ReadVectorAt(destinations, fileOffset); err != nil {
		return false, nil, s.recordHandleDamage(handle, fmt.Errorf("read %d blocks at offset %d: %w", len(destinations), fileOffset, err))
	}
	return false, nil, nil
}

func (s *Store) recordHandleDamage(damaged *handle, cause error) error {
	videoID := damaged.VideoID
	if !damaged.hasHeader {
		parsed, _ := readHeader(damaged.file, damaged.Key) // An empty video ID reports an unreadable header.
		videoID = parsed.VideoID
	}
	return s.recordDamage(damaged.Key, damaged.entry, videoID, cause)
}
