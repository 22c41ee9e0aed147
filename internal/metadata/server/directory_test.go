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

func initializeMember(identity *credentials.Credentials, name, directory string) error {
	_, err := Initialize(identity, name, directory, false)
	return err
}

func TestForeignDataDirectoryIsRefused(t *testing.T) {
	identity, directory := createIdentity(t), t.TempDir()
	require.NoError(t, initializeMember(identity, "a", directory))
	require.NoError(t, initializeMember(identity, "a", directory))
	require.ErrorContains(t, initializeMember(identity, "b", directory), "it belongs to")
	require.ErrorContains(t, initializeMember(createIdentity(t), "a", directory), "it belongs to")
	require.ErrorContains(t, initializeMember(identity, "c", directory), "expected one of the metadata members")

	other := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(other, "fragments"), 0o700))
	require.ErrorContains(t, initializeMember(identity, "a", other), `it contains "fragments"`)

	lock, err := openDataDirectory(identity, "a", directory)
	require.NoError(t, err)
	require.ErrorContains(t, initializeMember(identity, "a", directory), "in use by another process")
	require.NoError(t, lock.Close())

	identity.ShardCount++
	require.ErrorContains(t, initializeMember(identity, "a", directory), "ShardCount:2")
}

func TestCountShards(t *testing.T) {
	for expectedVideos, expected := range map[int64]int{0: 1, 2_500_000: 1, 2_500_001: 2, 40_000_000: 16} {
		require.Equal(t, expected, CountShards(expectedVideos))
	}
}

func TestOnlyTheFirstInitializationOfAMemberIsForANewCatalog(t *testing.T) {
	identity, directory := createIdentity(t), t.TempDir()
	isNew := func(name, directory string, isRestore bool) bool {
		isNew, err := Initialize(identity, name, directory, isRestore)
		require.NoError(t, err)
		return isNew
	}
	require.True(t, isNew("a", directory, false))
	require.True(t, isNew("a", directory, false), "the command is repeated")
	require.False(t, isNew("a", t.TempDir(), false), "the permit is used")
	require.False(t, isNew("a", directory, true))
	require.False(t, isNew("b", t.TempDir(), true))
	require.False(t, isNew("b", t.TempDir(), false), "the restore has discarded the permit")

	require.NoError(t, identity.WriteCreationPermits())
	identity.ClusterID = createIdentity(t).ClusterID
	require.False(t, isNew("a", t.TempDir(), false), "the permit is of another cluster")
}
