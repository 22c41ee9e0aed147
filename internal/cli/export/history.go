package export

import (
	"maps"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// maxHistoryLength bounds each list of a contentHistory.
const maxHistoryLength = 1000

// contentHistory has the SHA-256 of the earlier exported versions of an ID, the oldest first. By these, a restore finds what an earlier one has stored.
type contentHistory struct {
	// Replaced are versions of the record's video, and Deleted those of deleted videos that have had its ID.
	Replaced []string `json:"replaced,omitempty"`
	Deleted  []string `json:"deleted,omitempty"`
	// DeleteOrder is that of the last delete which has added to Deleted. It decides if the record's own content is among those.
	DeleteOrder uint64 `json:"delete_order,omitempty,string"`
	// Retained has the SHA-256 by version of those that a client can still purge in the cluster, and Purged those that a client has destroyed there.
	Retained map[string]string `json:"retained,omitempty"`
	Purged   []string          `json:"purged,omitempty"`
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
	r.recordPurges(previous, stored)
	isDeleted := (!previous.DeletedAt.IsZero() || stored.Orders.Delete > 0) && !slices.Contains(stored.Versions, previous.Version)
	if previous.SHA256 == "" || previous.SHA256 == r.SHA256 && (!isDeleted || !previous.isFollowedByDelete(stored)) {
		return
	}
	replaced, deleted := append(slices.Clip(r.History.Replaced), previous.SHA256), r.History.Deleted
	if isDeleted {
		replaced, deleted = nil, slices.Concat(deleted, replaced)
	}
	if isDeleted && previous.isFollowedByDelete(stored) {
		r.History.DeleteOrder = stored.Orders.Delete
	}
	r.History.Replaced, r.History.Deleted = truncateHistory(replaced), truncateHistory(deleted)
}

// isFollowedByDelete reports whether the cluster has deleted the ID since it had the version of the record, unless that has been undone.
func (r *record) isFollowedByDelete(stored *api.StoredRestrictions) bool {
	if _, isTrashed := stored.TrashedVersions[r.Version]; isTrashed || !r.DeletedAt.IsZero() {
		return true
	}
	// A record of v0.8.0 has no orders, and after a take-over the cluster has its own order for the delete that preceded the record.
	isComparable := r.Orders.Availability > 0 && (stored.Restored.DeleteOrder == 0 || containsSibling(stored.PurgedVersions, r.Version))
	return isComparable && stored.Orders.Delete > r.Orders.Delete
}

// recordPurges omits content that another version still has, and the erasure of a deleted video, which the trash of another cluster outlasts.
// An expiry alone changes no record.
func (r *record) recordPurges(previous *record, stored *api.StoredRestrictions) {
	candidates, isReplaced := map[string]string{}, previous.Version != r.Version
	if maps.Copy(candidates, r.History.Retained); previous.Version != "" {
		candidates[previous.Version] = previous.SHA256
	}
	retained, purged, isServed := map[string]string{}, slices.Clone(r.History.Purged), map[string]bool{}
	for _, version := range slices.Sorted(maps.Keys(candidates)) {
		digest := candidates[version]
		_, isTrashed := stored.TrashedVersions[version]
		switch {
		case slices.Contains(stored.Versions, version) || isTrashed && stored.IsDeleted:
			retained[version], isServed[digest] = digest, true
		case containsSibling(stored.ErasedVersions, version) && previous.isFollowedByDelete(stored):
		case containsSibling(stored.PurgedVersions, version):
			purged = append(purged, digest)
		case !isReplaced || containsSibling(stored.ExpiredVersions, version) && len(retained) < maxHistoryLength:
			retained[version] = digest
		}
	}
	isServed[r.SHA256] = isServed[r.SHA256] || isReplaced
	purged = slices.DeleteFunc(purged, func(digest string) bool { return isServed[digest] })
	r.History.Purged, r.History.Retained = nil, nil
	for _, digest := range truncateHistory(purged) {
		if !slices.Contains(r.History.Purged, digest) {
			r.History.Purged = append(r.History.Purged, digest)
		}
	}
	if delete(retained, r.Version); len(retained) > 0 {
		r.History.Retained = retained
	}
}

func containsSibling(names []string, name string) bool {
	version, _ := video.ParseVersion(name) // The zero version is no sibling of a stored one.
	return slices.ContainsFunc(names, func(other string) bool {
		parsed, err := video.ParseVersion(other)
		return err == nil && parsed.IsSibling(version)
	})
}

func truncateHistory(digests []string) []string {
	return digests[max(0, len(digests)-maxHistoryLength):]
}
