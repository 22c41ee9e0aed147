package video

import (
	"fmt"
	"strings"
)

const (
	// StagingPrefix starts the IDs whose versions hold objects of the S3 endpoint. No client can name such an ID.
	StagingPrefix = "."
	// StagingEnd sorts after all staging IDs and before all video IDs.
	StagingEnd = "/"

	maxStagingIDLength = 255 // A fragment file's header has one byte for the length.
)

// IsStagingID reports whether id is internal. Its versions are stored like a video's, but never listed, logged or expired.
func IsStagingID(id string) bool { return strings.HasPrefix(id, StagingPrefix) }

// ValidateStoredID is ValidateID that also accepts staging IDs.
func ValidateStoredID(id string) error {
	if !IsStagingID(id) {
		return ValidateID(id)
	}
	isInvalid := func(character rune) bool {
		return !isAlphanumeric(character) && !strings.ContainsRune("._-,", character)
	}
	if len(id) > maxStagingIDLength || strings.ContainsFunc(id, isInvalid) {
		return fmt.Errorf("invalid staging ID %.140q: expected at most %d characters of A-Z a-z 0-9 , . _ and hyphens", id, maxStagingIDLength)
	}
	return nil
}
