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

func TestEmptyArgumentSelectsNoDefaultOfAWrite(t *testing.T) {
	for _, command := range []string{"rollback", "upload"} {
		parser := kong.Must(&commandLine{}, listArgumentMappers()...)
		_, err := parser.Parse([]string{command, "pilot"})
		require.NoError(t, err)
		_, err = parser.Parse([]string{command, "pilot", ""})
		assert.ErrorContains(t, err, "the argument is empty", command)
	}
}
