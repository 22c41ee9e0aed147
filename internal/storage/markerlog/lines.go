package markerlog

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"math"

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

// appendLine puts a line feed before the value and a carriage return after it, so that a torn append damages neither the previous line nor the next.
func appendLine(lines []byte, value any) []byte {
	encoded, _ := cbor.Marshal(value) // Integers, strings and byte slices cannot fail.
	payload := append([]byte{formatVersion}, encoded...)
	return append(base64.StdEncoding.AppendEncode(append(lines, '\n'), binary.LittleEndian.AppendUint64(payload, xxh3.Hash(payload))), '\r')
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
	lines, scratch, marker := bufio.NewScanner(input), make([]byte, readBufferBytes), new(video.Marker)
	lines.Buffer(make([]byte, readBufferBytes), math.MaxInt)
	lines.Split(splitAtLineFeed)
	for lines.Scan() {
		line, rest, isComplete := bytes.Cut(lines.Bytes(), []byte{'\r'})
		if !isComplete { // v0.6.0 wrote nothing between a line and the zero bytes of a later torn append.
			line, rest, _ = bytes.Cut(line, []byte{0})
		}
		if *marker = (video.Marker{}); parseLine(line, scratch, marker) {
			visit(marker)
		} else if isComplete || !isTruncated(line) {
			isDamaged = true
		}
		isDamaged = isDamaged || len(bytes.TrimLeft(rest, "\x00")) > 0
	}
	return isDamaged, lines.Err()
}

// splitAtLineFeed is bufio.ScanLines without its removal of carriage returns.
func splitAtLineFeed(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if advance, line, err = bufio.ScanLines(data, atEOF); advance > 0 {
		line = bytes.TrimSuffix(data[:advance], []byte{'\n'})
	}
	return advance, line, err
}
