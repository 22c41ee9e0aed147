package markerlog

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func appendAndSync(t *testing.T, log *Log) {
	require.NoError(t, log.Sync(t.Context(), appendMarkers(t, log, testMarkers), runSync))
}

func requireDamage(t *testing.T, directory string, expected bool) {
	t.Helper()
	_, isDamaged := scanLog(t, New(directory))
	require.Equal(t, expected, isDamaged)
}

func TestLossOfSyncedLinesIsDamageUntilItExpires(t *testing.T) {
	for faultName, injectFault := range map[string]func(path string) error{
		"removed": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"removed with its size": func(path string) error {
			return errors.Join(os.Remove(path), os.Remove(filepath.Join(filepath.Dir(path), sizeFileName)))
		},
		"emptied, and its size removed": func(path string) error {
			return errors.Join(os.Truncate(path, 0), os.Remove(filepath.Join(filepath.Dir(path), sizeFileName)))
		},
		"zeros to the end of the log": func(path string) error {
			content, err := os.ReadFile(path)
			clear(content[len(content)-10:])
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		},
		"zeros to the end of a line": func(path string) error {
			content, err := os.ReadFile(path)
			clear(content[10:len(appendLine(nil, &testMarkers[0]))])
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		},
		"within a line":    func(path string) error { return os.Truncate(path, 30) },
		"at end of a line": func(path string) error { return os.Truncate(path, int64(len(appendLine(nil, &testMarkers[0])))) },
	} {
		t.Run(faultName, func(t *testing.T) {
			for _, compactsFirst := range []bool{false, true} {
				directory := t.TempDir()
				require.NoError(t, New(directory).UpdateRoster(t.Context(), func(cluster.Roster) cluster.Roster { return cluster.Roster{LastNodeID: 1} }))
				requireDamage(t, directory, false)
				appendAndSync(t, New(directory))
				log := New(directory)
				require.NoError(t, injectFault(log.path))
				requireDamage(t, directory, true)
				if compactsFirst || strings.HasPrefix(faultName, "zeros") { // Only a compaction dates damage within the log.
					require.NoError(t, log.Compact(t.Context(), time.Now(), func(*video.Marker) bool { return false }))
				}
				appendAndSync(t, log)
				requireDamage(t, directory, true)
				require.Subset(t, listMarkers(t, log), testMarkers)
				require.NoError(t, log.Compact(t.Context(), time.Now(), isDamageMarker))
				requireDamage(t, directory, false)
			}
		})
	}
}

func TestLossOfUnsyncedLinesIsNoDamage(t *testing.T) {
	directory := t.TempDir()
	log := New(directory)
	appendAndSync(t, log)
	synced, err := os.Stat(log.path)
	require.NoError(t, err)
	appendMarkers(t, log, testMarkers)
	require.NoError(t, os.Truncate(log.path, synced.Size()))
	requireDamage(t, directory, false)
}

func TestCompactionUpdatesTheSyncedSize(t *testing.T) {
	directory := t.TempDir()
	log := New(directory)
	appendAndSync(t, log)
	pending := appendMarkers(t, log, testMarkers)
	require.NoError(t, log.Compact(t.Context(), time.Now(), func(marker *video.Marker) bool { return marker.IsDeleted }))
	require.EqualValues(t, len(appendLine(nil, &testMarkers[0])), log.readSyncedPrefix().size)
	require.NoError(t, log.Sync(t.Context(), pending, runSync))
	requireDamage(t, directory, false)
}

func TestCompactionDoesNotReplaceAnAbsentLog(t *testing.T) {
	log := New(t.TempDir())
	appendAndSync(t, log)
	require.NoError(t, os.Remove(log.path))
	require.NoError(t, log.Compact(t.Context(), time.Now(), isDamageMarker))
	require.NoFileExists(t, log.path, "the rename would overwrite a concurrent append")
}

func TestSizeFileWithoutAChecksumIsStillABound(t *testing.T) {
	directory := t.TempDir()
	log := New(directory)
	appendAndSync(t, log)
	size := log.readSyncedPrefix().size
	require.NoError(t, os.WriteFile(log.sizePath, appendLine(nil, binary.LittleEndian.AppendUint64(nil, uint64(size))), 0o600)) // as v0.7.0 writes it
	require.Equal(t, syncedPrefix{size: size}, log.readSyncedPrefix())
	appendAndSync(t, log)
	requireDamage(t, directory, false)
	require.Equal(t, size, log.readSyncedPrefix().checkedBytes)
}
