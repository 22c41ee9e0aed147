package markerlog

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/storedcbor"
)

const (
	formatVersion   = 1
	checksumBytes   = 8
	readBufferBytes = 64 << 10
)

// appendLine puts a separator on both sides, so that a torn append damages neither the previous line nor the next.
func appendLine(lines []byte, value any) []byte {
	encoded, _ := cbor.Marshal(value) // Integers, strings and byte slices cannot fail.
	payload := append([]byte{formatVersion}, encoded...)
	return append(base64.StdEncoding.AppendEncode(append(lines, '\n'), binary.LittleEndian.AppendUint64(payload, xxh3.Hash(payload))), '\n')
}

// parseLine may overwrite scratch, which may be nil.
func parseLine(line, scratch []byte, value any) (isValid bool) {
	decoded, err := base64.StdEncoding.AppendDecode(scratch[:0], line)
	end := len(decoded) - checksumBytes
	if err != nil || end < 1 || decoded[0] != formatVersion || binary.LittleEndian.Uint64(decoded[end:]) != xxh3.Hash(decoded[:end]) {
		return false
	}
	return storedcbor.Unmarshal(decoded[1:end], value) == nil
}

// isTruncated reports whether an invalid line is the beginning of a valid one.
func isTruncated(line []byte) bool {
	decoded, err := base64.StdEncoding.AppendDecode(nil, line[:len(line)/4*4])
	if err != nil || len(decoded) == 0 {
		return err == nil
	}
	checksum, err := cbor.UnmarshalFirst(decoded[1:], new(cbor.RawMessage))
	return errors.Is(err, io.ErrUnexpectedEOF) || err == nil && len(checksum) < checksumBytes
}

// scanLines reports as damage every invalid line but that of a torn append, which was never acknowledged.
// That leaves the beginning of a line, or zero bytes, or both.
func scanLines(input io.Reader, visit func(*video.Marker)) (isDamaged bool, err error) {
	// With the added separator, an empty line follows every complete one, except in a log of v0.6.0.
	lines, scratch, marker := bufio.NewScanner(io.MultiReader(input, strings.NewReader("\n"))), make([]byte, readBufferBytes), new(video.Marker)
	lines.Buffer(make([]byte, readBufferBytes), math.MaxInt)
	for followsInvalidLine := false; lines.Scan(); {
		if len(lines.Bytes()) == 0 {
			isDamaged = isDamaged || followsInvalidLine
			continue
		}
		// v0.6.0 wrote no separator between a line and the zero bytes of a later torn append.
		line, afterZero, hasZero := bytes.Cut(lines.Bytes(), []byte{0})
		*marker = video.Marker{}
		isValid := parseLine(line, scratch, marker)
		if isValid {
			visit(marker)
		}
		isDamaged = isDamaged || !isValid && !isTruncated(line) || len(bytes.TrimLeft(afterZero, "\x00")) > 0
		followsInvalidLine = !isValid || hasZero
	}
	return isDamaged, lines.Err()
}
