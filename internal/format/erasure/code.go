package erasure

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// getCodec returns the shared codec. It runs on the caller's goroutine, because concurrent
// requests already use all cores.
var getCodec = sync.OnceValue(func() reedsolomon.Encoder {
	codec, err := reedsolomon.New(video.DataFragments, video.ParityFragments, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err) // The arguments are constant and valid.
	}
	return codec
})

// Blocks is the 12 sealed blocks of one object, in one pooled buffer. Retain and Release control
// the lifetime of all of them.
type Blocks struct {
	*buffer.Buffer
}

// Block returns the block of one fragment.
func (b Blocks) Block(fragment int) []byte {
	size := len(b.Bytes()) / video.TotalFragments
	return b.Bytes()[fragment*size:][:size:size]
}

// Encode returns the blocks of an object. The caller must release them.
func Encode(version video.Version, objectIndex int, object []byte) Blocks {
	blocks := Blocks{buffer.Get(video.TotalFragments * BlockSize(len(object)))}
	var fragments [video.TotalFragments][]byte
	remaining := object
	for index := range fragments {
		fragments[index] = blocks.Block(index)[BlockHeaderSize:]
		if index < video.DataFragments {
			copied := copy(fragments[index], remaining)
			clear(fragments[index][copied:])
			remaining = remaining[copied:]
		}
	}
	if len(object) > 0 {
		if err := getCodec().Encode(fragments[:]); err != nil {
			panic(err) // The fragments are nonempty and of equal size.
		}
	}
	for index := range fragments {
		SealBlock(version, uint8(index), objectIndex, blocks.Block(index))
	}
	return blocks
}

// Decode fills output, which has the size of 8 fragments, with the zero-padded object.
// fragments[i] is nil if fragment i is absent; Decode overwrites those entries. A data fragment
// that is already at its position in output is not copied. Decode verifies no checksum.
func Decode(output []byte, fragments *[video.TotalFragments][]byte) error {
	size := len(output) / video.DataFragments
	if size == 0 {
		return nil
	}
	complete := true
	for index, fragment := range fragments[:video.DataFragments] {
		position := output[index*size:][:size:size]
		switch {
		case fragment == nil:
			fragments[index], complete = position[:0], false
		case len(fragment) != size:
			return fmt.Errorf("decode: fragment %d has %d bytes, expected %d", index, len(fragment), size)
		case &fragment[0] != &position[0]:
			copy(position, fragment)
		}
	}
	if complete {
		return nil
	}
	return getCodec().ReconstructData(fragments[:])
}
