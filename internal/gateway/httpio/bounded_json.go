package httpio

import (
	"fmt"
	"io"
)

const (
	// maxJSONSeparatorCount exceeds the commas of the longest valid list of patterns or view counts.
	maxJSONSeparatorCount = 256 << 10
	// maxJSONElementBytes bounds what lies between two commas, without white space. The decoder's errors quote it.
	maxJSONElementBytes = maxJSONBodyBytes
)

// boundedJSONReader fails before the decoder allocates a multiple of the body's size for JSON that no route accepts.
type boundedJSONReader struct {
	source                       io.Reader
	maxElementBytes              int
	separatorCount, elementBytes int
	isInString, isEscaped        bool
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
	case r.elementBytes > r.maxElementBytes:
		return fmt.Errorf("a name or value is too long, expected at most %d bytes", r.maxElementBytes)
	}
	return nil
}

func (r *boundedJSONReader) countByte(value byte) {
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
