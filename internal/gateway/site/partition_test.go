package site

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// partition records what both sites have acknowledged after a promotion, and checks the failback against that.
type partition struct {
	*simulation
	former, promoted *modelSite
	// promotedAt has the time of the promotion by each site's clock.
	promotedAt map[*modelSite]time.Time
	// uploadCounts has the number of uploads of each ID before the promotion.
	uploadCounts map[string]int
	writes       map[*modelSite]map[string][]string
	// promotedIndexes has the upload that was current on the promoted site at its promotion, or -1.
	promotedIndexes map[string]int
	// takenDown has the indexes of the uploads that each site has deleted or purged, and has not restored.
	takenDown map[*modelSite]map[string]map[int]bool
	// recordStates sets the other fields.
	descriptions map[*modelSite]map[string]string
	currents     map[*modelSite]map[string]*video.Placement
	versions     map[*modelSite]map[string]map[int]string
	purged       []video.Reference
	expired      []video.Version
	// withdrawn has, by ID, whether an upload to the site would inherit a withdrawal.
	withdrawn map[*modelSite]map[string]bool
}

func (s *simulation) promoteStandby() *partition {
	promotedAt := map[*modelSite]time.Time{s.primary: s.primary.catalog.Now(), s.standby: s.standby.catalog.Now()}
	if s.standby.promote(s.T); s.omitsBases {
		_, err := s.standby.catalog.EditSite(s.Context(), func(state *catalog.SiteState) error {
			state.BaseEpoch = 0
			return nil
		})
		require.NoError(s, err)
	}
	s.logStep("%s is promoted", s.standby.clusterID)
	p := &partition{
		simulation: s, uploadCounts: map[string]int{}, promotedIndexes: map[string]int{}, former: s.primary, promoted: s.standby, promotedAt: promotedAt,
		writes: map[*modelSite]map[string][]string{s.primary: {}, s.standby: {}}, takenDown: map[*modelSite]map[string]map[int]bool{s.primary: {}, s.standby: {}},
	}
	for id, uploads := range s.uploads {
		p.uploadCounts[id], p.promotedIndexes[id], p.takenDown[s.primary][id] = len(uploads), -1, map[int]bool{}
		if current, err := s.standby.catalog.GetVideo(s.Context(), id); err == nil {
			p.promotedIndexes[id] = s.findUpload(&current.Record)
		}
		for index := range s.describeVersions(s.standby, id) {
			p.takenDown[s.primary][id][index] = s.findServedVersion(s.primary, uploads[index]) == nil && !p.hasExpired(id, uploads[index].Version)
		}
	}
	return p
}

// write omits a release or a publish that has changed nothing on the former primary.
func (p *partition) write(writer *modelSite, id string, kinds ...string) {
	before, err := writer.catalog.GetVideoState(p.Context(), id)
	require.NoError(p, err)
	servedBefore := p.describeVersions(writer, id)
	kind, err := p.writeRandomly(writer, id, kinds...)
	require.NoError(p, err)
	if p.takenDown[writer][id] == nil {
		p.takenDown[writer][id] = map[int]bool{}
	}
	for index := range servedBefore {
		p.takenDown[writer][id][index] = kind != ""
	}
	for index := range p.describeVersions(writer, id) {
		p.takenDown[writer][id][index] = false
	}
	after, err := writer.catalog.GetVideoState(p.Context(), id)
	require.NoError(p, err)
	if isOmitted := writer == p.former && (kind == "release" || kind == "publish") && reflect.DeepEqual(before, after); kind != "" && !isOmitted {
		p.writes[writer][id] = append(p.writes[writer][id], kind)
	}
}

func (p *partition) recordStates() {
	p.descriptions, p.currents = map[*modelSite]map[string]string{}, map[*modelSite]map[string]*video.Placement{}
	p.versions = map[*modelSite]map[string]map[int]string{p.former: {}, p.promoted: {}}
	p.withdrawn = map[*modelSite]map[string]bool{p.former: {}, p.promoted: {}}
	for _, writer := range []*modelSite{p.former, p.promoted} {
		p.descriptions[writer], p.currents[writer] = map[string]string{}, map[string]*video.Placement{}
		for _, id := range p.ids {
			p.descriptions[writer][id], p.versions[writer][id] = p.describeVideo(writer, id), p.describeVersions(writer, id)
			p.currents[writer][id], _ = writer.catalog.GetVideo(p.Context(), id) // describeVideo has checked the error.
			state, err := writer.catalog.GetVideoState(p.Context(), id)
			require.NoError(p, err)
			p.withdrawn[writer][id] = p.isWithdrawn(writer, id)
			p.expired = append(p.expired, state.Expired...)
			for version := range state.RemovalOrders {
				if !hasSibling(state, version) && !slices.Contains(state.Expired, version) { // An operator may have published a sibling after an earlier conflict.
					p.purged = append(p.purged, video.Reference{ID: id, Version: version})
				}
			}
		}
	}
}

func (p *partition) checkFailback() {
	for _, id := range p.ids {
		p.logStep("merged %s: %s", id, p.describeVideo(p.promoted, id))
		p.checkWrites(id)
		p.checkTakedowns(id)
		p.checkWithdrawalInTrash(id)
		p.checkVersionsAreStored(id)
		p.checkRetainedVersions(id)
	}
	for _, reference := range p.purged {
		if placement, err := p.promoted.catalog.GetVersion(p.Context(), reference); err == nil {
			require.False(p, placement.Availability.Allows(time.Now()), "the merge has undone the purge of v%d of video %s", p.findUpload(&placement.Record), reference.ID)
		}
	}
}

func (p *partition) isPurged(placement *video.Placement) bool {
	return placement != nil && slices.ContainsFunc(p.purged, func(purged video.Reference) bool { return purged.Version.IsSibling(placement.Version) })
}

// checkVersionsAreStored requires the bytes of each site's current version, unless a client has purged them.
func (p *partition) checkVersionsAreStored(id string) {
	for writer, currents := range p.currents {
		current := currents[id]
		if current == nil || p.isPurged(current) || p.isExpiredBase(writer, current) {
			continue
		}
		require.True(p, p.isStored(id, current.Version), "neither site has v%d of video %s, which was current on %s", p.findUpload(&current.Record), id, writer.clusterID)
	}
}

// isExpiredBase reports whether writer has had current since the promotion, while the other site has replaced it, and expired it before the failback.
func (p *partition) isExpiredBase(writer *modelSite, current *video.Placement) bool {
	isRestored := slices.Contains(p.writes[writer][current.ID], "rollback") || slices.Contains(p.writes[writer][current.ID], "undelete")
	return !isRestored && p.findUpload(&current.Record) == p.promotedIndexes[current.ID] && slices.ContainsFunc(p.expired, current.Version.IsSibling)
}

func (p *partition) hasStateOnEitherSite(id string, isAccepted func(*catalog.VideoState) bool) bool {
	return slices.ContainsFunc([]*modelSite{p.former, p.promoted}, func(site *modelSite) bool {
		state, err := site.catalog.GetVideoState(p.Context(), id)
		require.NoError(p, err)
		return isAccepted(state)
	})
}

func (p *partition) isStored(id string, version video.Version) bool {
	return p.hasStateOnEitherSite(id, func(state *catalog.VideoState) bool { return hasSibling(state, version) })
}

func (p *partition) hasExpired(id string, version video.Version) bool {
	return p.hasStateOnEitherSite(id, func(state *catalog.VideoState) bool { return slices.ContainsFunc(state.Expired, version.IsSibling) })
}

// checkRetainedVersions requires that a version is served unless a site has taken it down, and then at most with a withdrawal.
func (p *partition) checkRetainedVersions(id string) {
	merged, allowed := p.describeVersions(p.promoted, id), p.readPermissions(p.promoted, id)
	for writer, takenDown := range p.takenDown {
		for index, isTakenDown := range takenDown[id] {
			require.False(p, isTakenDown && allowed[fmt.Sprint("v", index)], "the merge serves v%d of video %s, which %s has taken down", index, id, writer.clusterID)
		}
	}
	for index, upload := range p.uploads[id] {
		formerFiles, isOnFormer := p.versions[p.former][id][index]
		promotedFiles, isOnPromoted := p.versions[p.promoted][id][index]
		files, isServed := merged[index]
		require.False(p, isServed && !isOnFormer && !isOnPromoted, "the merge has restored v%d of video %s, which neither site had", index, id)
		for _, filePath := range filePaths {
			require.False(p, strings.Contains(files, filePath) && !strings.Contains(formerFiles+promotedFiles, filePath) && !p.hasPublish(id),
				"the merge has published %s of v%d of video %s", filePath, index, id)
			require.False(p, strings.Contains(files, filePath) && isOnFormer != isOnPromoted && index >= p.uploadCounts[id] && !strings.Contains(formerFiles+promotedFiles, filePath),
				"the publish of one site applies to %s of v%d of video %s, which only the other had", filePath, index, id)
		}
		if index >= p.uploadCounts[id] && (isOnFormer || isOnPromoted) && !isServed {
			require.True(p, p.isStored(id, upload.Version) && p.hasConflict(id), "the merge has dropped v%d of video %s", index, id)
		}
	}
}

func (p *partition) hasPublish(id string) bool {
	return slices.Contains(p.writes[p.former][id], "publish") || slices.Contains(p.writes[p.promoted][id], "publish")
}

func (p *partition) checkWrites(id string) {
	former, promoted, merged := p.descriptions[p.former][id], p.descriptions[p.promoted][id], p.describeVideo(p.promoted, id)
	formerWrites, promotedWrites := p.writes[p.former][id], p.writes[p.promoted][id]
	if len(promotedWrites) == 0 && !p.isPurged(p.currents[p.former][id]) {
		require.Equal(p, former, merged, "only the former primary has written video %s", id)
	} else if len(promotedWrites) > 0 && promotedWrites[len(promotedWrites)-1] == "upload" {
		require.Equal(p, strings.Fields(promoted)[0], strings.Fields(merged)[0], "the merge has replaced the new primary's upload of video %s", id)
	}
	isChanged := slices.ContainsFunc(formerWrites, func(kind string) bool { return kind == "upload" || kind == "delete" })
	if isChanged && strings.Fields(former)[0] != strings.Fields(merged)[0] && (former != "absent" || !slices.Contains(promotedWrites, "upload")) {
		require.True(p, p.hasConflict(id), "the merge has dropped a write of video %s without a report", id)
	}
}

func (p *partition) hasConflict(id string) bool {
	filter := changelog.Filter{ID: id, Since: p.promotedAt[p.promoted], Operations: []videostate.Operation{videostate.OperationConflict}}
	page, err := p.promoted.catalog.ListChanges(p.Context(), "", filter, 1)
	require.NoError(p, err)
	return len(page.Changes) > 0
}

// isInForce reports whether writes has takedown, and none of reversals after it.
func isInForce(writes []string, takedown string, reversals ...string) bool {
	for _, kind := range slices.Backward(writes) {
		if kind == takedown || slices.Contains(reversals, kind) {
			return kind == takedown
		}
	}
	return false
}

func (p *partition) isWithdrawn(site *modelSite, id string) bool {
	snapshots, err := site.catalog.GetSnapshots(p.Context(), []string{id})
	require.NoError(p, err)
	return snapshots[0].GetAvailability().IsWithdrawn
}

// checkWithdrawalInTrash requires that a deleted video stays withdrawn on both sites, unless a client may have released it later.
func (p *partition) checkWithdrawalInTrash(id string) {
	if p.describeVideo(p.promoted, id) != "absent" {
		return
	}
	isRequired := p.withdrawn[p.former][id] && (p.withdrawn[p.promoted][id] || len(p.writes[p.promoted][id]) == 0)
	for writer, writes := range p.writes {
		isRequired = isRequired || p.withdrawn[writer][id] && isInForce(writes[id], "withdraw", "release")
	}
	if isRequired {
		require.True(p, p.isWithdrawn(p.promoted, id) && p.isWithdrawn(p.former, id), "the merge has undone the withdrawal of deleted video %s", id)
	}
}

func (p *partition) checkTakedowns(id string) {
	merged, err := p.promoted.catalog.GetVideo(p.Context(), id)
	if err != nil || !merged.Availability.Allows(time.Now()) {
		return
	}
	formerWrites, promotedWrites := p.writes[p.former][id], p.writes[p.promoted][id]
	for writer, writes := range p.writes {
		for _, filePath := range filePaths {
			if isInForce(writes[id], "hide "+filePath, "publish") {
				for name, isAllowed := range p.readPermissions(p.promoted, id) {
					require.False(p, isAllowed && strings.HasSuffix(name, filePath), "the merge has undone the hide of %s of video %s on %s", name, id, writer.clusterID)
				}
			}
		}
		if current := p.currents[writer][id]; current == nil || current.FirstCreatedAt.Equal(merged.FirstCreatedAt) || current.Version.IsSibling(merged.Version) {
			require.False(p, isInForce(writes[id], "withdraw", "release", "delete"), "the merge has undone the withdrawal of video %s on %s", id, writer.clusterID)
		}
	}
	isDeleted := isInForce(promotedWrites, "delete", "upload", "undelete") || isInForce(promotedWrites, "repeated delete", "upload", "undelete")
	require.False(p, isInForce(promotedWrites, "withdraw", "release", "delete", "repeated delete") || isDeleted && !slices.Contains(formerWrites, "upload"),
		"the merge has undone the new primary's takedown of video %s", id)
	// The version that was mirrored last must not outlast its delete, whatever the former primary has uploaded since.
	if slices.Contains(formerWrites, "delete") && !slices.Contains(formerWrites, "undelete") {
		require.GreaterOrEqual(p, p.findUpload(&merged.Record), p.uploadCounts[id], "the merge has undone the former primary's delete of video %s", id)
	}
}
