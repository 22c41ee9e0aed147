package fragmentstore

import (
	"errors"
	"fmt"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// locateRange converts a logical offset to a file offset.
func (h *header) locateRange(offset int64, length int) (fileOffset int64, covered bool) {
	relative := offset - h.FirstOffset
	return h.getHeaderSize() + relative, offset >= h.FirstOffset && length >= 0 && relative <= h.blockBytes-int64(length)
}

// ReadCachedBlock is ReadBlock without blocking. It returns nil unless the copy is open and the
// range is in the page cache.
func (s *Store) ReadCachedBlock(key video.CopyKey, offset int64, length int) *buffer.Buffer {
	handle := s.getCachedHandle(key)
	if handle == nil {
		return nil
	}
	defer handle.Release()
	fileOffset, covered := handle.locateRange(offset, length)
	if !covered {
		return nil
	}
	block := buffer.Get(length)
	if !handle.file.ReadCached(block.Bytes(), fileOffset) {
		block.Release()
		return nil
	}
	return block
}

// LocateCachedBlock is ReadCachedBlock without the copy. The caller must release the file if it is found.
func (s *Store) LocateCachedBlock(key video.CopyKey, offset int64, length int) (block nonblock.FileRange, found bool) {
	handle := s.getCachedHandle(key)
	if handle == nil {
		return block, false
	}
	fileOffset, covered := handle.locateRange(offset, length)
	if !covered || !nonblock.IsCached(handle.GetDescriptor(), fileOffset, length) {
		handle.Release()
		return block, false
	}
	return nonblock.FileRange{File: handle, Offset: fileOffset, Length: length}, true
}

// ReadBlock returns length bytes at a logical offset. The reader verifies the block's checksum.
// Errors other than ErrNotFound and ErrDamaged are transient.
func (s *Store) ReadBlock(key video.CopyKey, offset int64, length int) (*buffer.Buffer, error) {
	handle, err := s.acquireHandle(key)
	if err != nil {
		return nil, err
	}
	defer handle.Release()
	fileOffset, covered := handle.locateRange(offset, length)
	if !covered {
		return nil, fmt.Errorf("%w: %s does not cover offset=%d length=%d", ErrNotFound, key, offset, length)
	}
	return s.readRange(handle, fileOffset, length)
}

// ReadManifest returns the verified manifest of a whole copy. Its errors are those of ReadBlock.
func (s *Store) ReadManifest(key video.CopyKey) (*buffer.Buffer, error) {
	handle, err := s.acquireHandle(key)
	if err != nil {
		return nil, err
	}
	defer handle.Release()
	if !handle.Range.IsWhole() {
		return nil, fmt.Errorf("%w: %s is a partial copy, which has no manifest", ErrNotFound, key)
	}
	return s.readManifest(handle)
}

func (s *Store) readManifest(handle *handle) (*buffer.Buffer, error) {
	manifest, err := s.readRange(handle, handle.getManifestOffset(), int(handle.manifestBytes))
	if err != nil {
		return nil, err
	}
	if checksum := erasure.ChecksumManifest(handle.Key.Version, manifest.Bytes()); checksum != handle.manifestChecksum {
		manifest.Release()
		return nil, s.recordHandleDamage(handle, fmt.Errorf("%w: manifest has checksum %#x, expected %#x", erasure.ErrCorrupt, checksum, handle.manifestChecksum))
	}
	return manifest, nil
}

func (s *Store) readRange(handle *handle, fileOffset int64, length int) (*buffer.Buffer, error) {
	data := buffer.Get(length)
	if handle.file.ReadCached(data.Bytes(), fileOffset) {
		return data, nil
	}
	if _, err := handle.file.ReadAt(data.Bytes(), fileOffset); err != nil {
		data.Release()
		return nil, s.recordHandleDamage(handle, fmt.Errorf("read %d bytes at offset %d: %w", length, fileOffset, err))
	}
	return data, nil
}

func (s *Store) recordHandleDamage(handle *handle, cause error) error {
	return s.recordDamage(handle.Key, handle.entry, handle.VideoID, cause)
}

// Scheduler runs the read of one block or manifest, which is length bytes long. It returns an
// error if it did not call read.
type Scheduler func(diskIndex, length int, read func()) error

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

// Verify checks every checksum of a copy, and updates ListDamaged with the result. It returns the
// copy's video ID if the header is readable. Errors other than ErrNotFound and ErrDamaged are
// transient.
func (s *Store) Verify(key video.CopyKey, schedule Scheduler) (videoID string, err error) {
	s.mutex.Lock()
	s.evictHandle(packKey(key))
	s.mutex.Unlock()
	handle, err := s.openHandle(key)
	if err != nil {
		return "", err
	}
	defer handle.Release()
	if handle.sizeErr != nil {
		return handle.VideoID, handle.sizeErr
	}
	if err := s.verifyBlocks(handle, schedule); err != nil {
		return handle.VideoID, err
	}
	if handle.Range.IsWhole() {
		var manifest *buffer.Buffer
		scheduleErr := schedule(int(handle.entry.diskIndex), int(handle.manifestBytes), func() { manifest, err = s.readManifest(handle) })
		manifest.Release()
		if err = errors.Join(scheduleErr, err); err != nil {
			return handle.VideoID, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.index.isCurrent(key, handle.entry) {
		delete(s.damaged, key)
	}
	return handle.VideoID, nil
}

// verifyBlocks reads each block together with the header of the next, which gives that one's size.
func (s *Store) verifyBlocks(handle *handle, schedule Scheduler) error {
	offset, end := handle.getHeaderSize(), handle.getManifestOffset()
	data, err := s.readRange(handle, offset, int(min(erasure.BlockHeaderSize, end-offset)))
	defer func() { data.Release() }()
	if err != nil {
		return err
	}
	nextHeader := data.Bytes()
	for index := range int(handle.blockCount) {
		objectIndex := int(handle.Range.First) + index
		if len(nextHeader) < erasure.BlockHeaderSize || erasure.ParseBlockSize(nextHeader) > min(end-offset, maxPayloadBytes) {
			return s.recordHandleDamage(handle, fmt.Errorf("%w: block of object_index=%d exceeds the file", erasure.ErrCorrupt, objectIndex))
		}
		size := erasure.ParseBlockSize(nextHeader)
		data.Release()
		data = nil
		scheduleErr := schedule(int(handle.entry.diskIndex), int(size), func() {
			data, err = s.readRange(handle, offset, int(min(size+erasure.BlockHeaderSize, end-offset)))
		})
		if err = errors.Join(scheduleErr, err); err != nil {
			return err
		}
		if err := erasure.VerifyBlock(handle.Key.Version, handle.Key.Fragment, objectIndex, data.Bytes()[:size]); err != nil {
			return s.recordHandleDamage(handle, err)
		}
		nextHeader, offset = data.Bytes()[size:], offset+size
	}
	return nil
}
