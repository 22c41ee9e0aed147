package manifest

import (
	"bytes"
	"fmt"
	"sync"
	"unsafe"
	"weak"

	"github.com/klauspost/compress/zstd"
)

// minCompressedBytes leaves init segments and the playlists of short videos uncompressed.
const minCompressedBytes = 4 << 10

var getInlineCompressor = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(64<<10), zstd.WithLowerEncoderMem(true)) // The options are valid.
	return encoder
})

// InlineObject is a copy of an object with playlists and init segments. A long playlist is larger than
// the rest of its rendition's manifest, and a viewer requests it once, so it is held compressed.
type InlineObject struct {
	// data is compressed if it is shorter than size.
	data []byte
	size int

	mutex sync.Mutex
	// decompressed points to the first byte of the content while a caller of GetBytes uses it.
	decompressed weak.Pointer[byte]
}

// NewInlineObject takes ownership of content.
func NewInlineObject(content []byte) *InlineObject {
	object := &InlineObject{data: content, size: len(content)}
	if len(content) >= minCompressedBytes {
		if compressed := getInlineCompressor().EncodeAll(content, nil); len(compressed) < len(content) {
			object.data = bytes.Clone(compressed) // without spare capacity
		}
	}
	return object
}

// GetBytes returns the content, which concurrent callers share and must not modify.
func (o *InlineObject) GetBytes() []byte {
	if len(o.data) == o.size {
		return o.data
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if first := o.decompressed.Value(); first != nil {
		return unsafe.Slice(first, o.size)
	}
	content, err := getDecompressor().DecodeAll(o.data, make([]byte, 0, o.size))
	if err != nil {
		panic(fmt.Sprintf("decompress an inline object of %d bytes in memory: %v", o.size, err))
	}
	o.decompressed = weak.Make(&content[0])
	return content
}
