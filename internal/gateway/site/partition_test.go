package site

import (
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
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
	// recordStates sets the other fields.
	descriptions map[*modelSite]map[string]string
	currents     map[*modelSite]map[string]*video.Placement
	purged       []video.Reference
	// hasOwnHides marks an ID that only the promoted site has a deny list for, from a deleted video. A merge keeps that.
	hasOwnHides map[string]bool
}

var fileFlags = regexp.MustCompile(" (true|false)")

func (s *simulation) promoteStandby() *partition {
	promotedAt := map[*modelSite]time.Time{s.primary: s.primary.catalog.Now(), s.standby: s.standby.catalog.Now()}
	site, err := s.standby.local.GetSite(s.Context(), false)
	require.NoError(s, err)
	_, err = s.standby.local.PromoteSite(s.Context(), site.Revision)
	require.NoError(s, err)
	s.logStep("%s is promoted", s.standby.clusterID)
	uploadCounts := map[string]int{}
	for id, uploads := range s.uploads {
		uploadCounts[id] = len(uploads)
	}
	return &partition{simulation: s, uploadCounts: uploadCounts, former: s.primary, promoted: s.standby, promotedAt: promotedAt, writes: map[*modelSite]map[string][]string{s.primary: {}, s.standby: {}}}
}

// write omits a release or a publish that has changed nothing on the former primary.
func (p *partition) write(writer *modelSite, id string, kinds ...string) {
	before, err := writer.catalog.GetVideoState(p.Context(), id)
	require.NoError(p, err)
	kind, err := p.writeRandomly(writer, id, kinds...)
	require.NoError(p, err)
	after, err := writer.catalog.GetVideoState(p.Context(), id)
	require.NoError(p, err)
	if isOmitted := writer == p.former && (kind == "release" || kind == "publish") && reflect.DeepEqual(before, after); kind != "" && !isOmitted {
		p.writes[writer][id] = append(p.writes[writer][id], kind)
	}
}

func (p *partition) recordStates() {
	p.descriptions, p.currents = map[*modelSite]map[string]string{}, map[*modelSite]map[string]*video.Placement{}
	p.hasOwnHides = map[string]bool{}
	for _, writer := range []*modelSite{p.former, p.promoted} {
		p.descriptions[writer], p.currents[writer] = map[string]string{}, map[string]*video.Placement{}
		for _, id := range p.ids {
			p.descriptions[writer][id] = p.describeVideo(writer, id)
			p.currents[writer][id], _ = writer.catalog.GetVideo(p.Context(), id) // describeVideo has checked the error.
			state, err := writer.catalog.GetVideoState(p.Context(), id)
			require.NoError(p, err)
			if writer == p.former {
				p.hasOwnHides[id] = state.DenyList == nil
			} else {
				p.hasOwnHides[id] = p.hasOwnHides[id] && state.DenyList != nil && state.GetCurrent() == nil
			}
			for version := range state.RemovalOrders {
				if !hasSibling(state, version) { // Otherwise an operator has published it again after a conflict.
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
		p.checkVersionsAreStored(id)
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
		if current == nil || p.isPurged(current) {
			continue
		}
		isStored := slices.ContainsFunc([]*modelSite{p.former, p.promoted}, func(site *modelSite) bool {
			state, err := site.catalog.GetVideoState(p.Context(), id)
			require.NoError(p, err)
			return hasSibling(state, current.Version)
		})
		require.True(p, isStored, "neither site has v%d of video %s, which was current on %s", p.findUpload(&current.Record), id, writer.clusterID)
	}
}

func (p *partition) checkWrites(id string) {
	former, promoted, merged := p.descriptions[p.former][id], p.descriptions[p.promoted][id], p.describeVideo(p.promoted, id)
	formerWrites, promotedWrites := p.writes[p.former][id], p.writes[p.promoted][id]
	// With different clocks, a mirrored write may pass for the promoted site's own, which must be reported.
	if len(promotedWrites) == 0 && !p.isPurged(p.currents[p.former][id]) && (!p.hasClockSkew || !p.hasConflict(id)) {
		if p.hasOwnHides[id] {
			formerFlags, mergedFlags := fileFlags.FindAllString(former, -1), fileFlags.FindAllString(merged, -1)
			for index := range min(len(formerFlags), len(mergedFlags)) {
				require.False(p, formerFlags[index] == " false" && mergedFlags[index] == " true", "the merge has published %s of video %s", filePaths[index], id)
			}
			former, merged = fileFlags.ReplaceAllString(former, ""), fileFlags.ReplaceAllString(merged, "")
		}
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
		if current := p.currents[writer][id]; current != nil && (current.FirstCreatedAt.Equal(merged.FirstCreatedAt) || current.Version.IsSibling(merged.Version)) {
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
