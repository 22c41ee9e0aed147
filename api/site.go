package api

import "time"

// SiteRole says whether a cluster accepts clients' writes.
type SiteRole string

// The roles.
const (
	RolePrimary SiteRole = "primary"
	RoleStandby SiteRole = "standby"
)

// Site describes a cluster as one of several that hold the same videos.
type Site struct {
	ClusterID string   `json:"cluster_id"`
	Role      SiteRole `json:"role"`
	// Epoch increases with each promotion that does not cancel a demotion, and Revision with each change of the site.
	Epoch    uint64 `json:"epoch"`
	Revision int64  `json:"revision"`
	// Incarnation changes when the cluster is installed again, recovers its catalog, or begins to follow a primary.
	// It is empty while a node runs v0.8.0, which refuses the fields and routes that are marked with (*).
	Incarnation string `json:"incarnation,omitempty"`
	// PeerID is the cluster that a standby follows, or that a primary followed until its promotion.
	PeerID string `json:"peer_id,omitempty"`
	// Since is the time of a primary's promotion, or the start of a standby's first lease.
	Since time.Time `json:"since,omitzero"`
	// NeedsMerge means that a standby was the primary, and may have writes that its successor lacks.
	NeedsMerge   bool    `json:"needs_merge,omitempty"`
	LeaseSeconds float64 `json:"lease_seconds,omitempty"`
	// Time is the cluster's.
	Time time.Time `json:"time"`
	// Ticket must accompany the snapshots that a mirror reads after this response.
	Ticket []byte `json:"ticket"`
	// SigningKeys has a fingerprint of each, the current one first.
	SigningKeys []string `json:"signing_keys"`
	// Mirrors and ServesUntil, at which a standby's lease ends, are set only with with_mirrors=true.
	Mirrors     []MirrorProgress `json:"mirrors,omitempty"`
	ServesUntil time.Time        `json:"serves_until,omitzero"`
}

// StandbyUpdate makes a site a standby. A zero field keeps its value.
type StandbyUpdate struct {
	// Revision must be that of the site.
	Revision  int64  `json:"revision"`
	PrimaryID string `json:"primary_id,omitempty"`
	Epoch     uint64 `json:"epoch,omitempty"`
	// CurrentAt is the time from which the site may lack takedowns. The default is that of its demotion.
	CurrentAt    time.Time `json:"current_at,omitzero"`
	LeaseSeconds float64   `json:"lease_seconds,omitempty"`
	// IsMerged means that the site has no write which the new primary should get.
	IsMerged bool `json:"merged,omitempty"`
}

// MirrorPhase is a pass over the videos of one site, or empty.
type MirrorPhase string

// The phases, in their order. The first four precede a failback, and copy from the target to the source.
const (
	PhaseMergeTarget  MirrorPhase = "merge_target"
	PhaseMergeDeleted MirrorPhase = "merge_deleted"
	PhaseMergeSource  MirrorPhase = "merge_source"
	PhaseMerged       MirrorPhase = "merged"
	PhaseTakedowns    MirrorPhase = "takedowns"
	PhaseDeleted      MirrorPhase = "deleted"
	PhaseCopy         MirrorPhase = "copy"
)

// IsMerge reports whether the phase precedes a failback.
func (p MirrorPhase) IsMerge() bool {
	return p == PhaseMergeTarget || p == PhaseMergeDeleted || p == PhaseMergeSource || p == PhaseMerged
}

// MirrorProgress is the checkpoint of one process of `vodstore mirror`.
type MirrorProgress struct {
	SourceID   string `json:"source_id"`
	TargetID   string `json:"target_id"`
	Epoch      uint64 `json:"epoch"` // of the target
	ShardIndex uint64 `json:"shard_index"`
	ShardCount uint64 `json:"shard_count"`
	// TargetIncarnation, LeaseSeconds and IsSourceDemoted (*) are from the Site of each end.
	TargetIncarnation string  `json:"target_incarnation,omitempty"`
	LeaseSeconds      float64 `json:"lease_seconds,omitempty"`
	IsSourceDemoted   bool    `json:"source_demoted,omitempty"`
	// Phase has passed the IDs up to ComparedID. The comparison began at ComparedAt, on the source's clock.
	Phase      MirrorPhase `json:"phase,omitempty"`
	ComparedID string      `json:"compared_id,omitempty"`
	ComparedAt time.Time   `json:"compared_at,omitzero"`
	// The target has all changes before Cursor, except those of Pending and the bytes of those after BacklogCursor.
	Cursor        string `json:"cursor,omitempty"`
	BacklogCursor string `json:"backlog_cursor,omitempty"`
	// Pending lists the videos that are being copied, and Failures has the last error of some.
	Pending      []string          `json:"pending,omitempty"`
	PendingBytes int64             `json:"pending_bytes,omitempty"`
	Failures     map[string]string `json:"failures,omitempty"`
	// The target has every takedown from before TakedownsAt on its own clock, which is before SourceTime on the source's.
	TakedownsAt time.Time `json:"takedowns_at,omitzero"`
	SourceTime  time.Time `json:"source_time,omitzero"`
	// CaughtUpAt is a time of the source's clock before which the target has every write.
	CaughtUpAt time.Time `json:"caught_up_at,omitzero"`
}

// Snapshot is the state of one ID in the form that only another cluster reads, or the error of its lookup.
type Snapshot struct {
	ID    string `json:"id"`
	State []byte `json:"state,omitempty"`
	// Exists means that the ID has a current version.
	Exists bool   `json:"exists,omitempty"`
	Error  string `json:"error,omitempty"`
	// UnreadableVersions (*) are those of which the receiver lacks too many fragments.
	UnreadableVersions []string `json:"unreadable_versions,omitempty"`
}

// DeletedIDList (*) is a page of the IDs that have a recorded delete or hidden files. They may have a video too.
type DeletedIDList struct {
	IDs []string `json:"ids"`
	// NextAfter is the parameter "after" of the next page. It is empty on the last one.
	NextAfter string `json:"next_after,omitempty"`
}

// SnapshotList is read from one site and sent to another, with a Site.Ticket of that one.
type SnapshotList struct {
	Snapshots []Snapshot `json:"snapshots"`
	Ticket    []byte     `json:"ticket,omitempty"`
	// IsMerge means that the receiver is the primary, and the sender its predecessor.
	IsMerge bool `json:"merge,omitempty"`
}

// SnapshotResult is the effect of one Snapshot.
type SnapshotResult struct {
	ID        string `json:"id"`
	IsChanged bool   `json:"changed,omitempty"`
	// IsSuperseded means that the receiver has applied a later one.
	IsSuperseded bool `json:"superseded,omitempty"`
	// MissingVersion, unless empty, names a version of about MissingBytes that must be transferred.
	MissingVersion string `json:"missing_version,omitempty"`
	MissingBytes   int64  `json:"missing_bytes,omitempty"`
	// PatternsFrom (*), unless empty, means that the receiver needs the snapshot of that parameter, which has other versions' patterns.
	PatternsFrom string   `json:"patterns_from,omitempty"`
	Conflicts    []string `json:"conflicts,omitempty"`
	Error        string   `json:"error,omitempty"`
}

// SnapshotResultList has one result for each Snapshot, in their order.
type SnapshotResultList struct {
	Results []SnapshotResult `json:"results"`
}

// MirrorState tells whether another site has every write of a video from before Cursor.
type MirrorState struct {
	IsMirrored bool   `json:"mirrored"`
	Cursor     string `json:"cursor"`
}

// PatternsFromStart is the parameter patterns_from of a video's first snapshot.
const PatternsFromStart = "start"

// MaxSnapshotCount bounds a SnapshotList.
const MaxSnapshotCount = 32
