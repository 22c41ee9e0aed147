package tus

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	checkpointFormatVersion = 1
	// checkpointInterval bounds the part of a transfer that a client repeats after a crash of the gateway.
	checkpointInterval = 5 * time.Second
)

// checkpoint is the length of the data file's fsynced prefix. tusd takes the file's size for the
// offset, but after a power loss a file can have its size without its content.
type checkpoint struct {
	FormatVersion int   `json:"format_version"`
	DurableBytes  int64 `json:"durable_bytes"`
}

// checkpointWriter has its own descriptor of the data file, because Linux reports a write error
// once to each descriptor that was open.
type checkpointWriter struct {
	data         *os.File
	durableBytes int64
	// err is permanent: an fsync after a failed one succeeds without writing the lost pages.
	err error
}

func openCheckpointWriter(dataPath string) (*checkpointWriter, error) {
	data, err := os.Open(dataPath)
	return &checkpointWriter{data: data}, err
}

func (w *checkpointWriter) close() { w.data.Close() }

// write makes the first size bytes durable.
func (w *checkpointWriter) write(size int64) error {
	if w.err != nil || size == w.durableBytes {
		return w.err
	}
	if w.err = w.data.Sync(); w.err == nil {
		w.durableBytes, w.err = size, writeCheckpoint(w.data.Name(), size)
	}
	return w.err
}

func writeCheckpoint(dataPath string, durableBytes int64) error {
	encoded, err := json.Marshal(checkpoint{FormatVersion: checkpointFormatVersion, DurableBytes: durableBytes})
	if err != nil {
		return err
	}
	return replaceFile(dataPath+checkpointSuffix, encoded)
}

// writePeriodically writes checkpoints beside the transfer. write may be called again after stop.
func (w *checkpointWriter) writePeriodically(getSize func() int64) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(ctx, checkpointInterval) && w.write(getSize()) == nil {
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// replaceFile is atomic and durable.
func replaceFile(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return fsync.SyncPaths(directory)
}

// readCheckpoint returns 0 for a missing or invalid checkpoint.
func (s *store) readCheckpoint(uploadID string) (durableBytes int64, err error) {
	var stored checkpoint
	encoded, err := os.ReadFile(s.formatPath(uploadID) + checkpointSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	} else if json.Unmarshal(encoded, &stored) != nil || stored.FormatVersion != checkpointFormatVersion {
		return 0, nil
	}
	return stored.DurableBytes, nil
}
