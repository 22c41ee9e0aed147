package api

// Restrictions are the takedowns of a video ID, which need not have a video.
type Restrictions struct {
	// IsDeleted means that the ID has no video because of a delete.
	IsDeleted   bool        `json:"deleted,omitempty"`
	IsWithdrawn bool        `json:"withdrawn,omitempty"`
	Period      Period      `json:"period,omitzero"`
	Hides       []HideEntry `json:"hides,omitempty"`
	// Restored is stored with the takedowns, and replaces the previous value.
	Restored RestoreState `json:"restored,omitzero"`
}

// RestoreState identifies the takedowns of an export that a restore has applied to an ID, so that the next one does not repeat them.
type RestoreState struct {
	AvailabilityDigest uint64 `json:"availability_digest,omitempty,string"`
	HidesDigest        uint64 `json:"hides_digest,omitempty,string"`
	// DeleteOrder is the export's order of the delete.
	DeleteOrder uint64 `json:"delete_order,omitempty,string"`
	// IsDeletePending means that the restore has yet to delete the video, or to confirm that.
	IsDeletePending bool `json:"delete_pending,omitempty"`
	// KeptFrom and KeptUntil are the period that the ID had before the restore's last upload, in Unix nanoseconds, or 0.
	KeptFrom  uint64 `json:"kept_from,omitempty,string"`
	KeptUntil uint64 `json:"kept_until,omitempty,string"`
}

// RestrictionOrders are times of a cluster, in nanoseconds. Each increases with every change of its kind.
type RestrictionOrders struct {
	Delete uint64 `json:"delete,omitempty,string"`
	// Availability increases with each new current version too.
	Availability uint64 `json:"availability,omitempty,string"`
	Hides        uint64 `json:"hides,omitempty,string"`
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
	// PurgedVersions were destroyed by a client. Compare only their first 10 bytes, which the copies of all sites share.
	PurgedVersions []string `json:"purged_versions,omitempty"`
	// ErasedVersions are those of PurgedVersions that were destroyed since the last delete, unless that was undone.
	ErasedVersions []string `json:"erased_versions,omitempty"`
	// ExpiredVersions have reached the end of their retention. A purge still moves them to PurgedVersions.
	ExpiredVersions []string `json:"expired_versions,omitempty"`
	// TrashedVersions has the SHA-256 of each version in the trash.
	TrashedVersions map[string]string `json:"trashed_versions,omitempty"`
	Orders          RestrictionOrders `json:"orders,omitzero"`
	// MirroredOrders has another site's order of each takedown that a mirror has applied, and that has not changed since.
	MirroredOrders RestrictionOrders `json:"mirrored_orders,omitzero"`
	// IsDeleteRestored means that only a restore has deleted the video.
	IsDeleteRestored bool `json:"delete_restored,omitempty"`
}

// AddedRestrictions is the response of POST /v1/videos/{id}/restrictions.
type AddedRestrictions struct {
	IsChanged bool `json:"changed"`
}
