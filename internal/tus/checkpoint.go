package tus

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/internal/fsync"
)

const (
	checkpointFormatVersion = 1
	// checkpointBytes is the most that a client sends again after a crash of the gateway.
	checkpointBytes = 64 << 20
)

// checkpoint is the length of the data file's fsynced prefix. tusd takes the file's size for the
// offset, but after a power loss a file can have its size without its content.
type checkpoint struct {
	FormatVersion int   `json:"format_version"`
	DurableBytes  int64 `json:"durable_bytes"`
}

func (s *spool) writeCheckpoint(uploadID string, durableBytes int64) error {
	encoded, err := json.Marshal(checkpoint{FormatVersion: checkpointFormatVersion, DurableBytes: durableBytes})
	if err = errors.Join(err, fsync.SyncPaths(s.formatPath(uploadID))); err != nil {
		return err
	}
	return renameio.WriteFile(s.formatPath(uploadID)+checkpointSuffix, encoded, 0o600)
}

// readCheckpoint returns 0 for a missing or unreadable checkpoint.
func (s *spool) readCheckpoint(uploadID string) (durableBytes int64) {
	var stored checkpoint
	encoded, err := os.ReadFile(s.formatPath(uploadID) + checkpointSuffix)
	if err != nil || json.Unmarshal(encoded, &stored) != nil || stored.FormatVersion != checkpointFormatVersion {
		return 0
	}
	return stored.DurableBytes
}
