package api

// Restrictions are the takedowns of a video ID, which need not have a video.
type Restrictions struct {
	// IsDeleted means that the ID has no video because of a delete.
	IsDeleted   bool        `json:"deleted,omitempty"`
	IsWithdrawn bool        `json:"withdrawn,omitempty"`
	Period      Period      `json:"period,omitzero"`
	Hides       []HideEntry `json:"hides,omitempty"`
}

// HideEntry hides the files of Pattern, except those of Exceptions.
type HideEntry struct {
	Pattern    string   `json:"pattern"`
	Exceptions []string `json:"exceptions,omitempty"`
}

// StoredRestrictions is the response of GET /v1/videos/{id}/restrictions.
type StoredRestrictions struct {
	Restrictions
	// Versions are the current and the replaced ones. Any other is deleted, purged or expired.
	Versions []string `json:"versions,omitempty"`
}

// AddedRestrictions is the response of POST /v1/videos/{id}/restrictions.
type AddedRestrictions struct {
	IsChanged bool `json:"changed"`
	// IsRepeated means that the same restrictions were the last that were added to this version, so that the request had no effect.
	IsRepeated bool `json:"repeated"`
}
