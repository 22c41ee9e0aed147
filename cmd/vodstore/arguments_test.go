package main

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestArgumentThatIsNotUTF8NamesNoOtherFile(t *testing.T) {
	const latin1Name = "caf\xe9.mp4"
	var parsed commandLine
	parser := kong.Must(&parsed, listArgumentMappers()...)
	_, err := parser.Parse([]string{"upload", "pilot", latin1Name})
	require.NoError(t, err)
	assert.Equal(t, latin1Name, parsed.Upload.Path)
	_, err = parser.Parse([]string{"tracks", "add", "pilot", latin1Name})
	assert.ErrorContains(t, err, "is not valid UTF-8")
}
