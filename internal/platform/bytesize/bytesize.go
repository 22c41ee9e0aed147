// Package bytesize parses sizes in flags and files.
package bytesize

import (
	"fmt"
	"math"
	"regexp"

	"github.com/dustin/go-humanize"
)

// ParseBytes drops every comma, so it would read 1,5GB as 15GB.
var decimalCommaPattern = regexp.MustCompile(`,\d{0,2}(\D|$)`)

// Size is a flag value such as 1048576, 500MB or 2GiB.
type Size int64

// UnmarshalText parses the flag.
func (s *Size) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 || decimalCommaPattern.Match(text) {
		return fmt.Errorf("invalid size %q: expected a number of bytes such as 1048576, 500MB or 2GiB", text)
	}
	*s = Size(size)
	return nil
}
