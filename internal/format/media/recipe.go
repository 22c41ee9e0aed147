package media

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// A recipe object reassembles one window of the source. It holds the window's extent map and its
// residual (the bytes that are in no playback object). internal/format/FORMAT.md specifies the format.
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

// extentVisitor calls visit for the extents of a source, which should ascend by source offset.
type extentVisitor func(visit func(extent) error) error

// writeRecipes calls consume with the recipe and the length of each window of the source. An
// extent that overlaps or precedes an earlier one is ignored: its bytes are already covered.
func writeRecipes(source io.ReaderAt, size int64, visitExtents extentVisitor, consume func(recipe []byte, length int) error) error {
	writer := recipeWriter{source: track.NewReader(source, size), consume: consume}
	if err := visitExtents(func(current extent) error {
		if current.sourceOffset >= writer.position && current.Length > 0 {
			writer.addResidual(current.sourceOffset)
			writer.addStep(current.Slice)
		}
		return writer.err
	}); err != nil {
		return err
	}
	writer.addResidual(size)
	writer.flush()
	return writer.err
}

type recipeWriter struct {
	source                *track.Reader
	consume               func(recipe []byte, length int) error
	position, windowStart int64
	steps, residual       []byte
	plain, encoded        []byte // scratch
	err                   error  // the first failure; nothing is consumed after it
}

// addResidual covers the source up to end.
func (w *recipeWriter) addResidual(end int64) {
	for w.position < end && w.err == nil {
		start := len(w.residual)
		length := int(min(end-w.position, int64(recipeTargetBytes-start)))
		w.residual = slices.Grow(w.residual, length)[:start+length]
		w.err = w.source.CopyTo(w.residual[start:], w.position)
		w.addStep(manifest.Slice{Object: residualObject, Length: length})
	}
}

func (w *recipeWriter) addStep(slice manifest.Slice) {
	w.steps = binary.AppendUvarint(w.steps, uint64(slice.Object+1))
	if slice.Object != residualObject {
		w.steps = binary.AppendUvarint(w.steps, uint64(slice.Offset))
	}
	w.steps = binary.AppendUvarint(w.steps, uint64(slice.Length))
	w.position += int64(slice.Length)
	if len(w.steps) >= recipeTargetBytes/4 || len(w.residual) >= recipeTargetBytes || w.position-w.windowStart >= maxWindowBytes {
		w.flush()
	}
}

func (w *recipeWriter) flush() {
	if len(w.steps) == 0 || w.err != nil {
		return
	}
	w.plain = append(append(binary.AppendUvarint(w.plain[:0], uint64(len(w.steps))), w.steps...), w.residual...)
	w.encoded = getCompressor().EncodeAll(w.plain, append(w.encoded[:0], recipeVersion))
	length := int(w.position - w.windowStart)
	w.windowStart, w.steps, w.residual = w.position, w.steps[:0], w.residual[:0]
	w.err = w.consume(w.encoded, length)
}

// recipe is a decoded recipe object.
type recipe struct {
	steps    []step
	residual []byte
	plain    []byte // the decompressed object, which contains residual
}

// step copies a slice to the window range that ends at end.
type step struct {
	manifest.Slice
	end int64
}

// decode replaces r, reusing its memory. It checks that the steps are within objects and total length bytes.
func (r *recipe) decode(encoded []byte, objects []manifest.Object, length int) error {
	if len(encoded) == 0 || encoded[0] != recipeVersion {
		return fmt.Errorf("decode recipe: format version %.1x, expected %02x", encoded, recipeVersion)
	}
	data, err := getDecompressor().DecodeAll(encoded[1:], r.plain[:0])
	if err != nil {
		return fmt.Errorf("decode recipe: %w", err)
	}
	r.plain = data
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
	r.steps, r.residual = r.steps[:0], data[stepBytes:]
	var end int64
	residualOffset := 0
	for data = data[:stepBytes]; len(data) > 0; {
		slice := manifest.Slice{Object: readNumber(len(objects)) - 1}
		if slice.Object == residualObject {
			slice.Offset, slice.Length = residualOffset, readNumber(len(r.residual)-residualOffset)
			residualOffset += slice.Length
		} else {
			size := int(objects[slice.Object].Size)
			slice.Offset = readNumber(size)
			slice.Length = readNumber(size - slice.Offset)
		}
		end += int64(slice.Length)
		r.steps = append(r.steps, step{Slice: slice, end: end})
	}
	if err == nil && end != int64(length) {
		err = fmt.Errorf("decode recipe: steps total %d bytes, expected %d", end, length)
	}
	return err
}
