package main

import (
	"strings"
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

func TestZeroTimeIsNoAbsentBound(t *testing.T) {
	parser := kong.Must(&commandLine{}, listArgumentMappers()...)
	_, err := parser.Parse([]string{"upload", "pilot", "--available-from=2030-01-31T20:00:00Z"})
	require.NoError(t, err)
	_, err = parser.Parse([]string{"upload", "pilot", "--available-from=0001-01-01T00:00:00Z"})
	assert.ErrorContains(t, err, "year 1")
}

func TestEveryVariableIsNamedAfterItsFlag(t *testing.T) {
	model := kong.Must(&commandLine{}, kong.DefaultEnvars("VODSTORE")).Model
	require.NoError(t, kong.Visit(model, func(node kong.Visitable, next kong.Next) error {
		if flag, isFlag := node.(*kong.Flag); isFlag && len(flag.Envs) > 0 {
			assert.Equal(t, "VODSTORE_"+strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_")), flag.Envs[0])
		}
		return next(nil)
	}))
}

func TestViewCountsPreferVideoIDToARowKey(t *testing.T) {
	var parsed commandLine
	_, err := kong.Must(&parsed).Parse([]string{"view-counts", "-"})
	require.NoError(t, err)
	assert.Equal(t, "video_id", parsed.ViewCounts.IDColumn[0])
}
