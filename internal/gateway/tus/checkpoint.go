package tus

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/internal/gateway/spool"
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
	// Checksum is the spool.Extent.Checksum of those bytes. v0.8.0 has stored none.
	Checksum *uint64 `json:"checksum,omitempty"`
}

// getExtent describes the first size bytes of the data file. It trusts the disk only for bytes that c has no checksum of.
func (c checkpoint) getExtent(dataPath string, size int64) (extent spool.Extent, err error) {
	if extent.Size = size; size == 0 {
		return extent, nil
	}
	data, err := os.Open(dataPath)
	if err != nil {
		return extent, err
	}
	defer data.Close()
	if c.Checksum != nil && size <= c.DurableBytes {
		if dropped, err := spool.ComputeChecksum(data, size, c.DurableBytes); !errors.Is(err, io.EOF) {
			return spool.Extent{Size: size, Checksum: *c.Checksum ^ dropped}, err
		}
	}
	extent.Checksum, err = spool.ComputeChecksum(data, 0, size)
	return extent, err
}

func newCheckpoint(durable spool.Extent) checkpoint {
	return checkpoint{FormatVersion: checkpointFormatVersion, DurableBytes: durable.Size, Checksum: &durable.Checksum}
}

// checkpointWriter has its own descriptor of the data file, because Linux reports a write error
// once to each descriptor that was open.
type checkpointWriter struct {
	data         *os.File
	durableBytes int64
	// maxBytes excludes the upload's last byte, which GetUpload drops after a failed ingest.
	maxBytes int64
	// err is permanent: an fsync after a failed one succeeds without writing the lost pages.
	err error
}

func openCheckpointWriter(dataPath string, uploadBytes int64) (*checkpointWriter, error) {
	data, err := os.Open(dataPath)
	return &checkpointWriter{data: data, maxBytes: uploadBytes - 1}, err
}

func (w *checkpointWriter) close() { w.data.Close() }

// write makes the bytes of written durable.
func (w *checkpointWriter) write(written spool.Extent) error {
	if w.err != nil || written.Size == w.durableBytes {
		return w.err
	}
	if w.err = w.data.Sync(); w.err == nil {
		w.durableBytes, w.err = written.Size, writeShortenedCheckpoint(w.data.Name(), newCheckpoint(written), min(written.Size, w.maxBytes))
	}
	return w.err
}

// writeShortenedCheckpoint stores the part of longer that ends at size.
func writeShortenedCheckpoint(dataPath string, longer checkpoint, size int64) error {
	durable, err := longer.getExtent(dataPath, size)
	if err != nil {
		return err
	}
	return writeCheckpoint(dataPath, durable)
}

func writeCheckpoint(dataPath string, durable spool.Extent) error {
	encoded, err := json.Marshal(newCheckpoint(durable))
	if err != nil {
		return err
	}
	return replaceFile(dataPath+checkpointSuffix, encoded)
}

// writePeriodically writes checkpoints beside the transfer. write may be called again after stop.
func (w *checkpointWriter) writePeriodically(getExtent func() spool.Extent) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(ctx, checkpointInterval) && w.write(getExtent()) == nil {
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

// readCheckpoint returns the zero value for a missing or invalid checkpoint.
func (s *store) readCheckpoint(uploadID string) (stored checkpoint, err error) {
	encoded, err := os.ReadFile(s.formatPath(uploadID) + checkpointSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stored, err
	} else if json.Unmarshal(encoded, &stored) != nil || stored.FormatVersion != checkpointFormatVersion {
		return checkpoint{}, nil
	}
	return stored, nil
}
