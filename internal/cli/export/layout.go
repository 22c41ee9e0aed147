// Package export copies a cluster's videos to an S3 bucket as plain files, and restores them (docs/second-site.md).
package export

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/s3bucket"
	"github.com/sovira/vodstore/internal/format/video"
)

// formatVersion is that of the layout and of all its JSON objects.
const formatVersion = 1

// The directories of an export. <content> is the start of a source's SHA-256.
const (
	recordsDirectory = "records/" // <id>.json: a record, which is written after its files
	// deletionsDirectory has the <id>.json of each deleted video whose files have expired or were never copied. A record overrides it.
	deletionsDirectory = "deletions/"
	videosDirectory    = "videos/" // <id>/<content>/<path>: the files
	// expiryDirectory has an empty <id>/<content> for files that may have no record. They are removed once it is old enough.
	expiryDirectory = "expiry/"
	stateDirectory  = "state/" // <shard index>-of-<shard count>.json: a progress
	// conflictsDirectory has an empty <id> for a video that a former owner may have changed after a take-over.
	conflictsDirectory = stateDirectory + "conflicts/"
	// remainderName holds the bytes of an archive that are in none of its files, such as the headers.
	remainderName  = ".vodstore-remainder.gz"
	contentKeySize = 32
)

// marker is the content of discovery.ExportMarkerName.
type marker struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
}

// record describes the exported version of one video. In deletionsDirectory, it has the Size 0 and no files.
type record struct {
	api.VideoSettings
	// Directory has the files, and is relative to the export.
	Directory string `json:"directory"`
	// Files are in the order of their offsets.
	Files []sourceFile `json:"files"`
	// DeletedAt is when the export has learned of the video's delete.
	DeletedAt time.Time `json:"deleted_at,omitzero"`
	// Orders distinguish equal takedowns. A record of v0.8.0 has neither these nor History.
	Orders  api.RestrictionOrders `json:"orders,omitzero"`
	History contentHistory        `json:"history,omitzero"`
	// ClusterID is the owner of the export that has written the record. It is empty in one of v0.8.0.
	ClusterID string `json:"cluster_id,omitempty"`
}

// sourceFile is a range of the source that is stored as an object.
type sourceFile struct {
	Path   string `json:"path"`
	Offset int64  `json:"offset"`
	Size   int64  `json:"size"`
}

func formatDirectory(settings *api.VideoSettings) string {
	return videosDirectory + settings.ID + "/" + settings.SHA256[:contentKeySize] + "/"
}

func formatExpiryName(directory string) string {
	return expiryDirectory + strings.TrimSuffix(strings.TrimPrefix(directory, videosDirectory), "/")
}

func formatRecordName(id string) string { return recordsDirectory + id + ".json" }

func formatDeletionName(id string) string { return deletionsDirectory + id + ".json" }

// archive is the part of a bucket that holds one export.
type archive struct{ *s3bucket.Bucket }

// readJSON returns nil for an absent object.
func readJSON[T any](ctx context.Context, a archive, name string) (*T, error) {
	var encoded []byte
	err := a.ReadObject(ctx, name, func(body io.Reader) (err error) {
		encoded, err = io.ReadAll(body)
		return err
	})
	if errors.Is(err, s3bucket.ErrNoSuchKey) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value := new(T)
	if err := json.Unmarshal(encoded, value); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", errInvalidObject, a.FormatURL(name), err)
	}
	return value, nil
}

var errInvalidObject = errors.New("the export has an invalid object")

func (a archive) writeJSON(ctx context.Context, name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return a.PutBytes(ctx, name, append(encoded, '\n'), "application/json")
}

// readMarker returns nil if the directory is no export.
func (a archive) readMarker(ctx context.Context) (*marker, error) {
	stored, err := readJSON[marker](ctx, a, discovery.ExportMarkerName)
	if stored != nil && stored.Version != formatVersion {
		return nil, fmt.Errorf("the export %s has the version %d, expected %d", a.FormatURL(""), stored.Version, formatVersion)
	}
	return stored, err
}

// readRecord returns nil if the video was never exported.
func (a archive) readRecord(ctx context.Context, id string) (*record, error) {
	stored, err := readJSON[record](ctx, a, formatRecordName(id))
	if stored != nil && (stored.ID != id || len(stored.SHA256) < contentKeySize || stored.Directory != formatDirectory(&stored.VideoSettings)) {
		return nil, fmt.Errorf("%w: %s does not describe a directory of video %q", errInvalidObject, a.FormatURL(formatRecordName(id)), id)
	}
	return stored, err
}

// listIDs yields the IDs in recordsDirectory or deletionsDirectory.
func (a archive) listIDs(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for file, err := range a.ListFiles(ctx, directory, true) {
			id, isRecord := strings.CutSuffix(strings.TrimPrefix(file.Name, directory), ".json")
			if (err != nil || isRecord && video.ValidateID(id) == nil) && !yield(id, err) {
				return
			}
		}
	}
}

// readDeletion returns nil if there is none, or if a record overrides it.
func (a archive) readDeletion(ctx context.Context, id string) (*record, error) {
	if overriding, err := a.readRecord(ctx, id); overriding != nil || err != nil {
		return nil, err
	}
	stored, err := readJSON[record](ctx, a, formatDeletionName(id))
	if stored != nil && (stored.ID != id || stored.Size != 0 || stored.DeletedAt.IsZero()) {
		return nil, fmt.Errorf("%w: %s does not describe a delete of video %q", errInvalidObject, a.FormatURL(formatDeletionName(id)), id)
	}
	return stored, err
}
