package schema

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/sovira/vodstore/internal/format/video"
)

// FormatVersionKey returns <prefix><id>/<version>.
func FormatVersionKey(prefix string, reference video.Reference) string {
	return prefix + reference.ID + "/" + reference.Version.String()
}

// FormatRecordKey returns the key of a current or replaced record.
func FormatRecordKey(record *video.Record) string {
	if record.ExpiresAt.IsZero() {
		return CurrentPrefix + record.ID
	}
	return FormatVersionKey(ReplacedPrefix, record.Reference())
}

// FormatExtrasKey returns the key of one batch of extra copies.
func FormatExtrasKey(reference video.Reference, batchID uint64) string {
	return fmt.Sprintf("%s/%016x", FormatVersionKey(ExtrasPrefix, reference), batchID)
}

// ParseVideoID returns the <id> of a key of the form <prefix><id>[/...].
func ParseVideoID(key []byte) string {
	_, rest, _ := bytes.Cut(key, []byte("/"))
	id, _, _ := bytes.Cut(rest, []byte("/"))
	return string(id)
}

// ParseVersionKey returns the identity in a key of the form <prefix><id>/<version>[/...].
func ParseVersionKey(key []byte) (video.Reference, error) {
	parts := strings.SplitN(string(key), "/", 4)
	if len(parts) < 3 {
		return video.Reference{}, NewDecodeError(key, "catalog key %q has %d parts, expected at least 3", len(parts))
	}
	version, err := video.ParseVersion(parts[2])
	if err != nil {
		err = NewDecodeError(key, "catalog key %q: %w", err)
	}
	return video.Reference{ID: parts[1], Version: version}, err
}

// IsRecordKey reports whether key holds a current or a replaced record.
func IsRecordKey(key []byte) bool {
	return bytes.HasPrefix(key, []byte(CurrentPrefix)) || bytes.HasPrefix(key, []byte(ReplacedPrefix))
}
