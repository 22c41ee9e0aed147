package csvfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLiteralQuoteInTSVHidesNoRow(t *testing.T) {
	for text, expected := range map[string][][]string{
		"a\t\"Hamlet\" rehearsal\nb\tx\n":       {{"a", `"Hamlet" rehearsal`}, {"b", "x"}},
		"a\t\"Hamlet\r\nb\t12\"":                {{"a", `"Hamlet`}, {"b", `12"`}},
		"a\t\"x\n\"\"y\"\"\"\r\n\"b\tc\"\t\t\n": {{"a", "x\n\"y\""}, {"b\tc", "", ""}},
	} {
		reader, err := Open(strings.NewReader(text), func(row []string, _ int) bool { return row[0] == "a" })
		require.NoError(t, err)
		rows, err := reader.ReadAll()
		require.NoError(t, err)
		assert.Equal(t, expected, rows)
	}
}
