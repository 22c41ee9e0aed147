package fragmentstore

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// locatorAttribute repeats the manifest's length and checksum from a copy's header. It is small enough to lie in
// the inode, so an open file's manifest takes one disk operation instead of two. Nothing depends on its presence.
const locatorAttribute = "user.vodstore"

// manifestLocator is zero if it is unknown.
type manifestLocator [12]byte

func readManifestLocator(file File) (locator manifestLocator) {
	if length, err := unix.Fgetxattr(file.GetDescriptor(), locatorAttribute, locator[:]); err != nil || length != len(locator) {
		return manifestLocator{}
	}
	return locator
}

// writeManifestLocator changes no inode that has the attribute already.
func writeManifestLocator(file File, written *header) {
	var locator manifestLocator
	binary.LittleEndian.PutUint32(locator[:], written.manifestBytes)
	binary.LittleEndian.PutUint64(locator[4:], written.manifestChecksum)
	if written.Range.IsWhole() && readManifestLocator(file) != locator {
		_ = unix.Fsetxattr(file.GetDescriptor(), locatorAttribute, locator[:], 0) // Reads then use the header.
	}
}

// readLocatedManifest returns nil without an error unless the copy is open and its locator is right.
func (s *Store) readLocatedManifest(key video.CopyKey) (manifest *buffer.Buffer, isCached bool, err error) {
	s.activateHandle(key)
	handle := s.getCachedHandle(key)
	if handle == nil {
		return nil, false, nil
	}
	defer handle.Release()
	length := int64(binary.LittleEndian.Uint32(handle.locator[:]))
	if length == 0 || length > min(handle.entry.getSize(), maxPayloadBytes) {
		return nil, false, nil
	}
	manifest, isCached, err = s.readFile(handle, handle.entry.getSize()-length, int(length))
	if err == nil && erasure.ChecksumManifest(key.Version, manifest.Bytes()) != binary.LittleEndian.Uint64(handle.locator[4:]) {
		manifest.Release()
		return nil, false, nil // The header tells which of the two is damaged.
	}
	return manifest, isCached, err
}
