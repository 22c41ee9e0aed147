package faults_test

import (
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// awaitsUnreadNodes reports whether the homes that record lacks may have moved to the nodes that a restore in progress has not read.
func (c *checker) awaitsUnreadNodes(request *operation, record recordDigest) bool {
	return request.Kind != kindUpload && record.MissingHomes <= video.ParityFragments && record.DistinctHomes+record.MissingHomes == video.TotalFragments &&
		slices.ContainsFunc(c.faults, func(injected fault) bool { return injected.CatalogLostAt != 0 && injected.overlaps(request) })
}

// selectBeforeFirstLoss returns the operations of one ID that were called before the first loss of the catalog.
func (c *checker) selectBeforeFirstLoss(writes []*operation, reads []access) ([]*operation, []access) {
	lostAt := c.findCatalogLoss(0)
	return slices.DeleteFunc(slices.Clone(writes), func(write *operation) bool { return write.Call > lostAt }),
		slices.DeleteFunc(slices.Clone(reads), func(read access) bool { return read.source.Call > lostAt })
}

// removeUndoableResponses returns the operations of one ID without those that issueServedWrite covers.
func (c *checker) removeUndoableResponses(writes []*operation, reads []access) ([]*operation, []access) {
	remainingWrites := slices.DeleteFunc(slices.Clone(writes), func(write *operation) bool {
		return write.Status/100 == 4 && c.mayHaveSeenUndoneWrite(access{source: write, isWrite: true}, writes)
	})
	return remainingWrites, slices.DeleteFunc(slices.Clone(reads), func(read access) bool { return c.mayHaveSeenUndoneWrite(read, writes) })
}

// findCatalogLoss returns the time of the first loss of the catalog after since, or math.MaxInt64.
func (c *checker) findCatalogLoss(since int64) int64 {
	for _, injected := range c.faults {
		if injected.CatalogLostAt > since {
			return injected.CatalogLostAt
		}
	}
	return math.MaxInt64
}

// mayHaveSeenUndoneWrite reports whether issueServedWrite covers response, which is a read or a refused write: it shows the
// effect of an unacknowledged write, and the catalog was lost before an acknowledged write replaced that effect.
func (c *checker) mayHaveSeenUndoneWrite(response access, writes []*operation) bool {
	lostAt := c.findCatalogLoss(response.source.Call)
	return lostAt != math.MaxInt64 && slices.ContainsFunc(writes, func(write *operation) bool {
		if write.isSuccess() || write.IsUnsent || write.Status/100 == 4 || write.Call > response.source.Return || c.findCatalogLoss(write.Call) != lostAt {
			return false
		}
		isReplaced := slices.ContainsFunc(writes, func(later *operation) bool {
			return later.isSuccess() && write.Return < later.Call && later.Call < lostAt &&
				(later.Kind == kindUpload || later.Kind == kindDelete || later.Kind == kindHide && write.Kind != kindRollback)
		})
		return !isReplaced && c.showsEffect(response, write)
	})
}

func (c *checker) showsEffect(response access, write *operation) bool {
	switch {
	case response.isWrite:
		return true
	case write.Kind == kindUpload:
		return response.value == write
	case write.Kind == kindRollback:
		return response.value == c.uploads[write.Version] || response.source.Kind == kindFile && response.value == nil
	case write.Kind == kindPublish:
		return response.value != nil
	}
	return write.Kind != kindPurge && response.value == nil
}
