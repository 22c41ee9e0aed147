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
	// Retained has the SHA-256 by version of those that the cluster may still retain, and Purged those that a client has destroyed there.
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
	if previous.SHA256 == "" || previous.SHA256 == r.SHA256 {
		return
	}
	replaced, deleted := append(slices.Clip(r.History.Replaced), previous.SHA256), r.History.Deleted
	if (!previous.DeletedAt.IsZero() || stored.Orders.Delete > 0) && !slices.Contains(stored.Versions, previous.Version) {
		replaced, deleted = nil, slices.Concat(deleted, replaced)
	}
	r.History.Replaced, r.History.Deleted = truncateHistory(replaced), truncateHistory(deleted)
}

// recordPurges omits content that another version still has. An expiry alone changes no record.
func (r *record) recordPurges(previous *record, stored *api.StoredRestrictions) {
	candidates, isReplaced := map[string]string{}, previous.Version != r.Version
	if maps.Copy(candidates, r.History.Retained); isReplaced && previous.Version != "" {
		candidates[previous.Version] = previous.SHA256
	}
	retained, purged, isServed := map[string]string{}, slices.Clone(r.History.Purged), map[string]bool{r.SHA256: true}
	for _, version := range slices.Sorted(maps.Keys(candidates)) {
		digest := candidates[version]
		switch {
		case slices.Contains(stored.Versions, version):
			retained[version], isServed[digest] = digest, true
		case containsSibling(stored.PurgedVersions, version):
			purged = append(purged, digest)
		case !isReplaced:
			retained[version] = digest
		}
	}
	r.History.Purged = truncateHistory(slices.DeleteFunc(purged, func(digest string) bool { return isServed[digest] }))
	if r.History.Retained = nil; len(retained) > 0 {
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
