package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFileListIgnoresBlankLinesAndDelimiterHint(t *testing.T) {
	for _, text := range []string{
		"a\tx.jpg\n  \nb\t y.jpg\n \t \r\n", " \n\t\na\tx.jpg\nb\t y.jpg\n\u00a0", "sep=\t\na\tx.jpg\nb\t y.jpg\n",
	} {
		patternsByID, err := readFileList(strings.NewReader(text))
		assert.NoError(t, err, "%q", text)
		assert.Equal(t, map[string][]string{"a": {"x.jpg"}, "b": {" y.jpg"}}, patternsByID)
	}
	_, err := readFileList(strings.NewReader(" \nx.jpg\na\ty.jpg\n"))
	require.ErrorContains(t, err, "line 2")
}
