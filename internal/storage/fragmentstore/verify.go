package fragmentstore

import (
	"errors"
	"fmt"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// Scheduler sizes and runs the reads of a verification.
type Scheduler interface {
	// GetReadBytes returns the preferred length of a read. Each covers at least one block.
	GetReadBytes() int
	// RunRead calls read, or returns an error. read returns its actual length.
	RunRead(expectedLength int, read func() (length int, usage Usage)) error
}

// CheckPresence is Verify for the header and the file size only. It also fails for a copy that is
// already known to be damaged.
func (s *Store) CheckPresence(key video.CopyKey) (videoID string, err error) {
	handle, err := s.openHandle(key)
	if err != nil {
		return "", err
	}
	defer handle.Release()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if _, damaged := s.damaged[key]; damaged && handle.sizeErr == nil {
		return handle.VideoID, fmt.Errorf("%w: %s failed an earlier check", ErrDamaged, key)
	}
	return handle.VideoID, handle.sizeErr
}

// Verify checks every checksum of a copy on the disk itself, and updates ListDamaged with the result. It returns the
// copy's video ID if the header is readable. Errors other than ErrNotFound and ErrDamaged are
// transient.
func (s *Store) Verify(key video.CopyKey, scheduler Scheduler) (videoID string, err error) {
	defer func() {
		// The scrub's cursor may pass the copy before the next probe.
		if diskIndex, found := s.Locate(key); found && errors.Is(err, ErrDamaged) {
			s.disks[diskIndex].saveState(s.disks[diskIndex].session.Load())
		}
	}()
	s.deactivateHandle(packKey(key))
	if videoID, err := s.checkSlowFailure(key); err != nil {
		return videoID, err
	}
	handle, err := s.openHandle(key)
	if err != nil {
		return "", err
	}
	defer handle.Release()
	if handle.sizeErr != nil {
		return handle.VideoID, handle.sizeErr
	}
	for check := (verifier{store: s, handle: handle, offset: handle.getHeaderSize()}); !check.isDone; {
		if err := check.verifyNextChunk(scheduler); err != nil {
			return handle.VideoID, err
		}
	}
	disk := s.disks[handle.entry.diskIndex]
	slot := disk.calls.begin(disk.root, 0, hungWriteTimeout)
	writeManifestLocator(handle.file, &handle.header) // Earlier releases wrote none.
	disk.calls.end(slot)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.index.isCurrent(key, handle.entry) {
		delete(s.damaged, key)
	}
	return handle.VideoID, nil
}

// verifier reads a copy in chunks. Its units are the blocks, and then the manifest.
type verifier struct {
	store      *Store
	handle     *handle
	offset     int64 // of the next unit
	unitSize   int64 // of the next unit; 0 if its header has not been read
	blockCount uint32
	isDone     bool
	// onUnit, unless nil, gets each verified unit, whose bytes are valid only during the call.
	onUnit func(data []byte)
}

func (v *verifier) verifyNextChunk(scheduler Scheduler) (err error) {
	var chunk *buffer.Buffer
	preferredLength := int64(scheduler.GetReadBytes())
	scheduleErr := scheduler.RunRead(v.computeChunkLength(preferredLength), func() (length int, usage Usage) {
		chunk, usage.IsCached, err = v.readChunk(preferredLength)
		if length = v.computeChunkLength(preferredLength); v.blockCount == 0 {
			length += int(v.offset) // The header directly precedes the first chunk.
		}
		return length, usage
	})
	if err = errors.Join(scheduleErr, err); err != nil {
		return err
	}
	defer chunk.Release()
	for data := chunk.Bytes(); !v.isDone; data = data[v.unitSize:] {
		if err := v.parseUnitSize(data); err != nil || v.unitSize > int64(len(data)) || v.unitSize == 0 && v.hasBlocks() {
			return err
		}
		if err := v.verifyUnit(data[:v.unitSize]); err != nil {
			return err
		} else if v.onUnit != nil {
			v.onUnit(data[:v.unitSize])
		}
	}
	return nil
}

func (v *verifier) hasBlocks() bool { return v.blockCount < v.handle.blockCount }

// computeChunkLength includes the header of the following block, which gives that one's size.
func (v *verifier) computeChunkLength(preferredLength int64) int {
	return int(min(max(preferredLength, v.unitSize+erasure.BlockHeaderSize), v.handle.getFileSize()-v.offset))
}

func (v *verifier) readChunk(preferredLength int64) (chunk *buffer.Buffer, isCached bool, err error) {
	for {
		length := v.computeChunkLength(preferredLength)
		if chunk, isCached, err = v.readFromDisk(length); err != nil {
			return nil, false, err
		}
		if err = v.parseUnitSize(chunk.Bytes()); err == nil && v.unitSize <= int64(length) {
			return chunk, isCached, nil
		}
		if chunk.Release(); err != nil {
			return nil, false, err
		}
	}
}

// readFromDisk bypasses the page cache, which may hold bytes that the disk has lost. With the first chunk it
// checks the header. isCached keeps data that viewers get from memory out of the disk's service model.
func (v *verifier) readFromDisk(length int) (chunk *buffer.Buffer, isCached bool, err error) {
	var header []byte
	if v.blockCount == 0 {
		header = make([]byte, v.offset)
	}
	chunk = buffer.Get(length)
	file, destinations, offset := v.handle.file, [][]byte{header, chunk.Bytes()}, v.offset-int64(len(header))
	if header == nil {
		destinations = destinations[1:]
	}
	isCached = nonblock.IsCached(file.GetDescriptor(), v.offset, length)
	if err = readUncached(file, destinations, offset); err == nil && header != nil {
		_, err = parseHeader(header)
	}
	if err != nil {
		chunk.Release()
		return nil, false, v.store.recordHandleDamage(v.handle, fmt.Errorf("read %d bytes at offset %d: %w", len(header)+length, offset, err))
	}
	return chunk, isCached, nil
}

// readUncached reads from the device, also on a file system without direct reads.
func readUncached(file File, destinations [][]byte, offset int64) error {
	if fill := file.ReadDirect(destinations, offset); fill != nil {
		fill()
		return nil
	}
	file.Evict(0, 0)                                   // A range would leave the pages that it covers in part.
	defer file.Evict(offset, countBytes(destinations)) // It would displace what viewers read.
	return file.ReadVectorAt(destinations, offset)
}

// parseUnitSize sets unitSize from data, which starts at offset.
func (v *verifier) parseUnitSize(data []byte) error {
	remainingBytes := v.handle.getManifestOffset() - v.offset
	if !v.hasBlocks() {
		v.unitSize = int64(v.handle.manifestBytes)
		return nil
	}
	if v.unitSize = 0; len(data) >= erasure.BlockHeaderSize {
		v.unitSize = erasure.ParseBlockSize(data)
	}
	if max(v.unitSize, erasure.BlockHeaderSize) > min(remainingBytes, maxPayloadBytes) {
		return v.store.recordHandleDamage(v.handle, fmt.Errorf("%w: block of object_index=%d exceeds the file", erasure.ErrCorrupt, v.handle.Range.First+v.blockCount))
	}
	return nil
}

func (v *verifier) verifyUnit(data []byte) error {
	handle := v.handle
	if !v.hasBlocks() {
		v.isDone = true
		return v.store.verifyManifest(handle, data)
	}
	if err := erasure.VerifyBlock(handle.Key.Version, handle.Key.Fragment, int(handle.Range.First+v.blockCount), data); err != nil {
		return v.store.recordHandleDamage(handle, err)
	}
	v.offset += int64(len(data))
	v.blockCount++
	return nil
}

func (s *Store) verifyManifest(handle *handle, manifest []byte) error {
	if checksum := erasure.ChecksumManifest(handle.Key.Version, manifest); checksum != handle.manifestChecksum {
		return s.recordHandleDamage(handle, fmt.Errorf("%w: manifest has checksum %#x, expected %#x", erasure.ErrCorrupt, checksum, handle.manifestChecksum))
	}
	return nil
}
