package media

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/sovira/vodstore/internal/manifest"
	"github.com/sovira/vodstore/internal/media/track"
)

// A recipe object reassembles one window of the source. It holds the window's extent map and its
// residual (the bytes that are in no playback object). docs/media.md specifies the format.
const (
	recipeVersion = 1
	// maxWindowBytes and recipeTargetBytes bound the work for a Range request.
	maxWindowBytes    = 64 << 20
	recipeTargetBytes = 1 << 20
	maxRecipeBytes    = 2 * recipeTargetBytes
	// residualObject is the object index of a step that reads the recipe's own residual.
	residualObject = -1
)

// The options are constant and valid, so the constructors cannot fail.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(recipeTargetBytes))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxRecipeBytes))
		return decoder
	})
)

// extent is a source range that a playback object contains.
type extent struct {
	sourceOffset int64
	manifest.Slice
}

type extentIterator func() (next extent, ok bool)

// writeRecipes calls consume with the recipe and the length of each window of the source. An
// extent that overlaps or precedes an earlier one is ignored: its bytes are already covered.
func writeRecipes(source io.ReaderAt, size int64, iterators []extentIterator, consume func(recipe []byte, length int) error) error {
	writer := recipeWriter{source: source, consume: consume}
	type cursor struct {
		extent
		advance extentIterator
	}
	var cursors []cursor
	for _, iterator := range iterators {
		if first, ok := iterator(); ok {
			cursors = append(cursors, cursor{first, iterator})
		}
	}
	for len(cursors) > 0 {
		lowest := 0
		for i := range cursors {
			if cursors[i].sourceOffset < cursors[lowest].sourceOffset {
				lowest = i
			}
		}
		if current := cursors[lowest].extent; current.sourceOffset >= writer.position && current.Length > 0 {
			if err := errors.Join(writer.addResidual(current.sourceOffset), writer.addSlice(current.Slice)); err != nil {
				return err
			}
		}
		var ok bool
		if cursors[lowest].extent, ok = cursors[lowest].advance(); !ok {
			cursors = slices.Delete(cursors, lowest, lowest+1)
		}
	}
	if err := writer.addResidual(size); err != nil {
		return err
	}
	return writer.flush()
}

type recipeWriter struct {
	source                io.ReaderAt
	consume               func(recipe []byte, length int) error
	position, windowStart int64
	steps, residual       []byte
	err                   error // the first failure; later calls do nothing
}

// addResidual covers the source up to end.
func (w *recipeWriter) addResidual(end int64) error {
	for w.position < end && w.err == nil {
		start := len(w.residual)
		length := int(min(end-w.position, int64(recipeTargetBytes-start)))
		w.residual = slices.Grow(w.residual, length)[:start+length]
		if w.err = track.ReadFull(w.source, w.residual[start:], w.position); w.err == nil {
			w.addStep(manifest.Slice{Object: residualObject, Length: length})
		}
	}
	return w.err
}

func (w *recipeWriter) addSlice(slice manifest.Slice) error {
	if w.err != nil {
		return nil // addResidual has reported it.
	}
	w.addStep(slice)
	return w.err
}

func (w *recipeWriter) addStep(slice manifest.Slice) {
	w.steps = binary.AppendUvarint(w.steps, uint64(slice.Object+1))
	if slice.Object != residualObject {
		w.steps = binary.AppendUvarint(w.steps, uint64(slice.Offset))
	}
	w.steps = binary.AppendUvarint(w.steps, uint64(slice.Length))
	w.position += int64(slice.Length)
	if len(w.steps) >= recipeTargetBytes/2 || len(w.residual) >= recipeTargetBytes || w.position-w.windowStart >= maxWindowBytes {
		w.err = w.flush()
	}
}

func (w *recipeWriter) flush() error {
	if len(w.steps) == 0 {
		return nil
	}
	plain := slices.Concat(binary.AppendUvarint(nil, uint64(len(w.steps))), w.steps, w.residual)
	length := int(w.position - w.windowStart)
	w.windowStart, w.steps, w.residual = w.position, w.steps[:0], w.residual[:0]
	return w.consume(getCompressor().EncodeAll(plain, []byte{recipeVersion}), length)
}

// recipe is a decoded recipe object.
type recipe struct {
	steps    []step
	residual []byte
}

// step copies a slice to the window range that ends at end.
type step struct {
	manifest.Slice
	end int64
}

// decodeRecipe checks that the steps are within objects and total length bytes.
func decodeRecipe(encoded []byte, objects []manifest.Object, length int) (*recipe, error) {
	if len(encoded) == 0 || encoded[0] != recipeVersion {
		return nil, fmt.Errorf("decode recipe: format version %.1x, expected %02x", encoded, recipeVersion)
	}
	data, err := getDecompressor().DecodeAll(encoded[1:], nil)
	if err != nil {
		return nil, fmt.Errorf("decode recipe: %w", err)
	}
	readNumber := func(maximum int) int {
		value, count := binary.Uvarint(data)
		if count <= 0 || value > uint64(maximum) {
			err, data = fmt.Errorf("decode recipe: field is truncated or exceeds %d", maximum), nil
			return 0
		}
		data = data[count:]
		return int(value)
	}
	stepBytes := min(readNumber(len(data)), len(data))
	result := &recipe{residual: data[stepBytes:]}
	var end int64
	residualOffset := 0
	for data = data[:stepBytes]; len(data) > 0; {
		slice := manifest.Slice{Object: readNumber(len(objects)) - 1}
		if slice.Object == residualObject {
			slice.Offset, slice.Length = residualOffset, readNumber(len(result.residual)-residualOffset)
			residualOffset += slice.Length
		} else {
			size := int(objects[slice.Object].Size)
			slice.Offset = readNumber(size)
			slice.Length = readNumber(size - slice.Offset)
		}
		end += int64(slice.Length)
		result.steps = append(result.steps, step{Slice: slice, end: end})
	}
	if err == nil && end != int64(length) {
		err = fmt.Errorf("decode recipe: steps total %d bytes, expected %d", end, length)
	}
	return result, err
}
