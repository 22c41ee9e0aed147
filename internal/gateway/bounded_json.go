package gateway

import (
	"fmt"
	"io"
	"unicode/utf8"
)

const (
	// maxJSONSeparatorCount exceeds the commas of the longest valid list of patterns or view counts.
	maxJSONSeparatorCount = 256 << 10
	// maxJSONElementBytes bounds what lies between two commas, without white space. The decoder's errors quote it.
	maxJSONElementBytes = maxJSONBodyBytes
	// maxInvalidUTF8Bytes bounds the bytes that the decoder replaces by 3 each.
	maxInvalidUTF8Bytes = maxJSONBodyBytes
)

// boundedJSONReader fails before the decoder allocates a multiple of the body's size for JSON that no route accepts.
type boundedJSONReader struct {
	source                                     io.Reader
	separatorCount, elementBytes, invalidBytes int
	isInString, isEscaped                      bool
	partialRune                                []byte
}

func (r *boundedJSONReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	for _, value := range buffer[:byteCount] {
		r.countByte(value)
		if err := r.checkLimits(); err != nil {
			_, _ = io.Copy(io.Discard, r.source) // A client that is still sending would otherwise miss the response.
			return 0, err
		}
	}
	return byteCount, err
}

func (r *boundedJSONReader) checkLimits() error {
	switch {
	case r.separatorCount > maxJSONSeparatorCount:
		return fmt.Errorf("it has more than %d values, expected a shorter list", maxJSONSeparatorCount)
	case r.elementBytes > maxJSONElementBytes:
		return fmt.Errorf("a name or value is too long, expected at most %d bytes", maxJSONElementBytes)
	case r.invalidBytes > maxInvalidUTF8Bytes:
		return fmt.Errorf("more than %d bytes are not UTF-8", maxInvalidUTF8Bytes)
	}
	return nil
}

func (r *boundedJSONReader) countByte(value byte) {
	if value >= utf8.RuneSelf || len(r.partialRune) > 0 {
		for r.partialRune = append(r.partialRune, value); utf8.FullRune(r.partialRune); {
			decoded, size := utf8.DecodeRune(r.partialRune)
			if decoded == utf8.RuneError && size == 1 {
				r.invalidBytes++
			}
			r.partialRune = append(r.partialRune[:0], r.partialRune[size:]...)
		}
	}
	switch {
	case r.isEscaped:
		r.isEscaped = false
	case value == '"':
		r.isInString = !r.isInString
	case r.isInString:
		r.isEscaped = value == '\\'
	case value == ',':
		r.separatorCount, r.elementBytes = r.separatorCount+1, 0
		return
	case value <= ' ':
		return
	}
	r.elementBytes++
}
