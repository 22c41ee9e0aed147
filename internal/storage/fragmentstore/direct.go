package fragmentstore

import (
	"net"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// The block layer splits a request after about 250 scattered pages, so a window that is read through
// the page cache takes several disk operations. A direct read into huge pages takes one.
const (
	minDirectBytes  = 512 << 10
	directAlignment = 4096
	hugePageBytes   = 2 << 20
	// Only the part of a direct buffer that reads have used occupies memory.
	directBufferBytes = 16 << 20
	maxIdleBuffers    = 16
)

// idleMappings holds the memory of direct buffers.
var idleMappings = make(chan []byte, maxIdleBuffers)

func acquireMapping() ([]byte, error) {
	select {
	case mapping := <-idleMappings:
		return mapping, nil
	default:
	}
	mapping, err := unix.Mmap(-1, 0, directBufferBytes+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil {
		_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Small pages work too.
	}
	return mapping, err
}

func releaseMapping(mapping []byte) {
	select {
	case idleMappings <- mapping:
	default:
		_ = unix.Munmap(mapping) // It fails only for memory that Mmap did not return.
	}
}

func (f *osFile) ReadDirect(destinations [][]byte, offset int64) (fill func()) {
	file, err := openFile(f.Name(), readFlags|unix.O_DIRECT)
	if err != nil {
		return nil
	}
	defer file.Close()
	var mappings, chunks [][]byte
	release := func() {
		for _, mapping := range mappings {
			releaseMapping(mapping)
		}
	}
	for end := offset + countBytes(destinations); offset < end; {
		mapping, err := acquireMapping()
		if err != nil {
			release()
			return nil
		}
		mappings = append(mappings, mapping)
		aligned, start := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageBytes:], offset-offset%directAlignment
		length := min((end-start+directAlignment-1)/directAlignment*directAlignment, directBufferBytes)
		count, err := unix.Pread(file.GetDescriptor(), aligned[:length], start)
		if err != nil || int64(count) <= offset-start {
			release()
			return nil
		}
		chunks, offset = append(chunks, aligned[offset-start:count]), start+int64(count)
	}
	return func() {
		source := net.Buffers(chunks)
		for _, destination := range destinations {
			_, _ = source.Read(destination) // The chunks have enough bytes.
		}
		release()
	}
}

func countBytes(slices [][]byte) (byteCount int64) {
	for _, slice := range slices {
		byteCount += int64(len(slice))
	}
	return byteCount
}

// readCached is File.ReadCached. Before Linux 6.5 a miss starts a read into the page cache, so if a direct
// read would follow, it is attempted only where the kernel can confirm a hit.
func readCached(file File, destination []byte, offset int64, precedesDirectRead bool) bool {
	if precedesDirectRead && !nonblock.IsCached(file.GetDescriptor(), offset, len(destination)) {
		return false
	}
	return file.ReadCached(destination, offset)
}

// SetDirectReads selects whether large reads that miss the page cache bypass it.
func (s *Store) SetDirectReads(isEnabled bool) { s.readsDirectly.Store(isEnabled) }
