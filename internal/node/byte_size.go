package node

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
)

// ByteSize is a flag value such as 1048576, 500MB or 2GiB.
type ByteSize int64

// UnmarshalText parses the flag.
func (s *ByteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("invalid size %q: expected a number of bytes such as 1048576, 500MB or 2GiB", text)
	}
	*s = ByteSize(size)
	return nil
}
