package tarview

import (
	"archive/tar"
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryRangeEqualsThatOfAWrittenArchive(t *testing.T) {
	var archive Archive
	var written bytes.Buffer
	writer := tar.NewWriter(&written)
	for index, size := range []int{700, 0, 512, 1, 0} {
		name, content := strings.Repeat("é", 1+30*index), bytes.Repeat([]byte{byte(1 + index)}, size)
		require.NoError(t, archive.AddFile(name, bytes.NewReader(content), int64(size)))
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: name, Size: int64(size), Mode: 0o644, Format: tar.FormatPAX}))
		_, err := writer.Write(content)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	require.EqualValues(t, written.Len(), archive.Size())
	for _, length := range []int{1, 600, written.Len()} {
		for offset := 0; offset < written.Len()+100; offset += 64 {
			buffer := bytes.Repeat([]byte{0xff}, length)
			count, err := archive.ReadAt(buffer, int64(offset))
			require.Equal(t, written.Bytes()[min(offset, written.Len()):min(offset+length, written.Len())], buffer[:count])
			if count < length {
				require.ErrorIs(t, err, io.EOF)
			} else {
				require.NoError(t, err)
			}
		}
	}
}
