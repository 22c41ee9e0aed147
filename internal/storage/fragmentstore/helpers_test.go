package fragmentstore_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

const dataDirectory = "/var/data"

func newConfig(fileSystem fragmentstore.FileSystem, directories ...string) fragmentstore.Config {
	if len(directories) == 0 {
		directories = []string{dataDirectory}
	}
	return fragmentstore.Config{
		FileSystem: fileSystem, Directories: directories, AutoFormat: true, MaxOpenFiles: 4, Logger: slog.New(slog.DiscardHandler),
		Owner: fragmentstore.Owner{ClusterID: "cluster-a", NodeName: "storage-0"},
	}
}

func openStore(t testing.TB, fileSystem fragmentstore.FileSystem, directories ...string) *fragmentstore.Store {
	t.Helper()
	store, err := fragmentstore.Open(newConfig(fileSystem, directories...))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

type testCopy struct {
	fragmentstore.Identity
	blocks   [][]byte
	manifest []byte
}

func newCopy(objects video.ObjectRange, fragmentSizes ...int) *testCopy {
	created := &testCopy{Identity: fragmentstore.Identity{
		Key: video.CopyKey{Version: video.NewVersion(), Fragment: 9, ID: video.NewCopyID()}, VideoID: "pilot",
		Range: objects, FirstOffset: 1000 * int64(objects.First),
	}}
	if objects.IsWhole() {
		created.manifest = []byte(rand.Text())
	}
	for index, size := range fragmentSizes {
		block := make([]byte, erasure.BlockHeaderSize+size)
		_, _ = rand.Read(block)
		erasure.SealBlock(created.Key.Version, created.Key.Fragment, int(objects.First)+index, block)
		created.blocks = append(created.blocks, block)
	}
	return created
}

func newWholeCopy() *testCopy { return newCopy(video.ObjectRange{}, 40, 0, 25) }

func (c *testCopy) writeBlocks(writer *fragmentstore.Writer) error {
	for _, block := range c.blocks {
		slot := writer.ReserveBlock(len(block))
		if err := errors.Join(writer.VerifyBlock(slot, block), writer.WriteBlock(slot, block)); err != nil {
			return err
		}
	}
	return nil
}

func (c *testCopy) writeTo(store *fragmentstore.Store) error {
	writer, err := store.Create(context.Background(), c.Identity, 0, "")
	if err != nil {
		return err
	}
	defer writer.Close()
	if err := c.writeBlocks(writer); err != nil {
		return err
	}
	return writer.Commit(c.manifest)
}

func (c *testCopy) deleteFrom(store *fragmentstore.Store) error {
	return store.Delete(context.Background(), []video.CopyKey{c.Key})
}

// compareWith reads the whole copy from store and compares every byte.
func (c *testCopy) compareWith(store *fragmentstore.Store) error {
	offset := c.FirstOffset
	for index, expected := range c.blocks {
		block, _, err := store.ReadRange(fragmentstore.Range{Key: c.Key, Offset: offset, Length: len(expected)})
		if err != nil {
			return err
		}
		if !bytes.Equal(expected, block.Bytes()) {
			return fmt.Errorf("block %d of %s differs", index, c.Key)
		}
		offset += int64(len(expected))
	}
	if !c.Range.IsWhole() {
		return nil
	}
	manifest, _, err := store.ReadRange(fragmentstore.Range{Key: c.Key, Manifest: true})
	if err == nil && !bytes.Equal(c.manifest, manifest.Bytes()) {
		err = fmt.Errorf("manifest of %s differs", c.Key)
	}
	return err
}

func (c *testCopy) verifyIn(store *fragmentstore.Store) error {
	_, err := store.Verify(c.Key, directScheduler(100))
	return err
}

// listFiles returns the paths in the copies directory of root whose names start with prefix.
func listFiles(t testing.TB, fileSystem fragmentstore.FileSystem, root, prefix string) (paths []string) {
	t.Helper()
	directory := filepath.Join(root, "copies")
	require.NoError(t, fileSystem.ListDirectory(directory, func(name string) {
		if strings.HasPrefix(name, prefix) {
			paths = append(paths, filepath.Join(directory, name))
		}
	}))
	return paths
}

// directScheduler runs reads of the given preferred length at once.
type directScheduler int

func (s directScheduler) GetReadBytes() int { return int(s) }

func (directScheduler) RunRead(_ int, read func() (int, fragmentstore.Usage)) error {
	read()
	return nil
}

func getDirectScheduler(int) fragmentstore.Scheduler { return directScheduler(300_000) }
