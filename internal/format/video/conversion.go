package video

import "cmp"

// IsConverted reports whether the record's files are another layout of an earlier upload.
func (r *Record) IsConverted() bool { return r.Origin != Version{} }

// GetPublicVersion returns the version in the API, in URLs and in entity tags, which a conversion keeps.
func (r *Record) GetPublicVersion() Version { return cmp.Or(r.Origin, r.Version) }

// OrderDirectlyAfter gives a conversion a commit order between that of origin and that of any later upload.
func (r *Record) OrderDirectlyAfter(origin *Record) {
	r.FirstCreatedAt, r.SourceName = origin.FirstCreatedAt, origin.SourceName
	r.CreatedAt, r.Generation = origin.CreatedAt, origin.GetCommitOrder()+commitOrderStep/2
}
