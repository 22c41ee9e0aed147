package video

import "cmp"

// IsConverted reports whether the record's files are another layout of an earlier upload.
func (r *Record) IsConverted() bool { return r.Origin != Version{} }

// GetPublicVersion returns the version in the API, in URLs and in entity tags, which a conversion keeps.
func (r *Record) GetPublicVersion() Version { return cmp.Or(r.Origin, r.Version) }
