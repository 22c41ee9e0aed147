package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func createIdentity(t *testing.T) *credentials.Credentials {
	identity, err := credentials.Create(t.TempDir(), 2, []credentials.Member{{Name: "a", Address: "host-a:7000"}, {Name: "b", Address: "host-b:7000"}})
	require.NoError(t, err)
	return identity
}

func TestForeignDataDirectoryIsRefused(t *testing.T) {
	identity, directory := createIdentity(t), t.TempDir()
	require.NoError(t, Initialize(identity, "a", directory))
	require.NoError(t, Initialize(identity, "a", directory))
	require.ErrorContains(t, Initialize(identity, "b", directory), "it belongs to")
	require.ErrorContains(t, Initialize(createIdentity(t), "a", directory), "it belongs to")
	require.ErrorContains(t, Initialize(identity, "c", directory), "expected one of the metadata members")

	other := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(other, "fragments"), 0o700))
	require.ErrorContains(t, Initialize(identity, "a", other), `it contains "fragments"`)

	lock, err := openDataDirectory(identity, "a", directory)
	require.NoError(t, err)
	require.ErrorContains(t, Initialize(identity, "a", directory), "in use by another process")
	require.NoError(t, lock.Close())

	identity.ShardCount++
	require.ErrorContains(t, Initialize(identity, "a", directory), "ShardCount:2")
}

func TestCountShards(t *testing.T) {
	for expectedVideos, expected := range map[int64]int{0: 1, 2_500_000: 1, 2_500_001: 2, 40_000_000: 16} {
		require.Equal(t, expected, CountShards(expectedVideos))
	}
}

func TestOnlyASecondDataDirectoryIsAReplacement(t *testing.T) {
	identity, directory := createIdentity(t), t.TempDir()
	initializeMember := func(name, directory string) string {
		require.NoError(t, Initialize(identity, name, directory))
		return filepath.Join(directory, replacementFile)
	}
	require.NoFileExists(t, initializeMember("a", directory))
	require.NoFileExists(t, initializeMember("a", directory))
	require.NoFileExists(t, initializeMember("b", t.TempDir()))
	require.FileExists(t, initializeMember("a", t.TempDir()))
	identity.ClusterID = createIdentity(t).ClusterID
	require.NoFileExists(t, initializeMember("a", t.TempDir()))
}
