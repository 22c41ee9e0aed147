package video

import "time"

// commitOrderStep exceeds the number of placement changes that one version goes through.
const commitOrderStep = 1 << 20

// GetCommitOrder returns a number that increases with each commit and rollback of one video ID.
// CreatedAt stands in for a record of v0.4.0, whose Generation started at 1.
func (r *Record) GetCommitOrder() uint64 {
	return max(r.Generation, uint64(max(0, r.CreatedAt.UnixNano())))
}

// OrderAfter raises Generation so that the record's commit order exceeds that of replaced, which may
// be nil. The clock orders it after versions that the catalog has deleted or lost. It is idempotent.
func (r *Record) OrderAfter(replaced *Record, now time.Time) {
	if replaced != nil && r.GetCommitOrder() < replaced.GetCommitOrder()+commitOrderStep {
		r.Generation = max(replaced.GetCommitOrder()+commitOrderStep, uint64(now.UnixNano()))
	} else if r.Generation < r.GetCommitOrder() {
		r.Generation = max(r.GetCommitOrder(), uint64(now.UnixNano()))
	}
}

// Marker is a storage node's note that the version of one of its copies was committed or deleted.
// It is written after the catalog's transaction, and read only to rebuild lost records.
type Marker struct {
	Key     CopyKey `cbor:"1,keyasint"`
	VideoID string  `cbor:"2,keyasint"`
	// CommitOrder is 0 unless the version was the current one.
	CommitOrder uint64 `cbor:"3,keyasint,omitempty"`
	IsDeleted   bool   `cbor:"4,keyasint,omitempty"`
	// Record is in the catalog's format. Only commits, rollbacks and pulls have one.
	Record []byte `cbor:"5,keyasint,omitempty"`
	// WrittenAt is in Unix seconds. The storage node sets it.
	WrittenAt     int64          `cbor:"6,keyasint,omitempty"`
	PatternChange *PatternChange `cbor:"7,keyasint,omitempty"`
}

// PatternChange records the patterns of a version's PublicFiles.
type PatternChange struct {
	_         struct{} `cbor:",toarray"`
	ChangedAt int64    // Unix nanoseconds
	Checksum  uint64
	Patterns  []string // omitted if they are large
}
