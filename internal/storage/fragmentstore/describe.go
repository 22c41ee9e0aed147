package fragmentstore

import "github.com/sovira/vodstore/internal/format/video"

// Description is what a copy's header tells about it.
type Description struct {
	Identity
	Path             string
	PayloadBytes     int64 // of the blocks and the manifest
	ManifestChecksum uint64
}

// DescribeCopy reads the header of key. Its errors are those of ReadBlock.
func (s *Store) DescribeCopy(key video.CopyKey) (Description, error) {
	handle, err := s.openHandle(key)
	if err != nil {
		return Description{}, err
	}
	defer handle.Release()
	return Description{
		Identity: handle.Identity, Path: s.disks[handle.entry.diskIndex].getPath(key, handle.entry.getSize()),
		PayloadBytes: handle.blockBytes + int64(handle.manifestBytes), ManifestChecksum: handle.manifestChecksum,
	}, nil
}
