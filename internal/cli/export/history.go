package export

import (
	"slices"

	"github.com/sovira/vodstore/api"
)

// maxHistoryLength bounds each list of a contentHistory.
const maxHistoryLength = 1000

// contentHistory has the SHA-256 of the earlier exported versions of an ID, the oldest first. By these, a restore finds what an earlier one has stored.
type contentHistory struct {
	// Replaced are versions of the record's video, and Deleted those of deleted videos that have had its ID.
	Replaced []string `json:"replaced,omitempty"`
	Deleted  []string `json:"deleted,omitempty"`
}

func (h contentHistory) containsDigest(sha256 string) bool {
	return slices.Contains(h.Replaced, sha256) || slices.Contains(h.Deleted, sha256)
}

// inheritHistory takes the former record or deletion of the ID, which may be nil, and its restrictions in the cluster.
func (r *record) inheritHistory(previous *record, stored *api.StoredRestrictions) {
	if previous == nil {
		return
	}
	r.History = previous.History
	if previous.SHA256 == "" || previous.SHA256 == r.SHA256 {
		return
	}
	replaced, deleted := append(slices.Clip(r.History.Replaced), previous.SHA256), r.History.Deleted
	if (!previous.DeletedAt.IsZero() || stored.Orders.Delete > 0) && !slices.Contains(stored.Versions, previous.Version) {
		replaced, deleted = nil, slices.Concat(deleted, replaced)
	}
	r.History = contentHistory{Replaced: truncateHistory(replaced), Deleted: truncateHistory(deleted)}
}

func truncateHistory(digests []string) []string {
	return digests[max(0, len(digests)-maxHistoryLength):]
}
