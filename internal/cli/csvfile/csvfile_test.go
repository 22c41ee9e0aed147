package csvfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/transform"
)

func FuzzLineEndingConverter(f *testing.F) {
	f.Add("a\rb\r\n\r\rc\n\r")
	f.Add(strings.Repeat("ab\r\n\r", 5000))
	f.Fuzz(func(t *testing.T, text string) {
		for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			converted, err := io.ReadAll(transform.NewReader(input, lineEndingConverter{}))
			require.NoError(t, err)
			require.Equal(t, strings.NewReplacer("\r\n", "\r\n", "\r", "\n").Replace(text), string(converted))
		}
	})
}
