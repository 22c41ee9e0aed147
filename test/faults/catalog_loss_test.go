package faults_test

import (
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// awaitsUnreadNodes reports whether the homes that record lacks may have moved to the nodes that a restore in progress has not read.
func (c *checker) awaitsUnreadNodes(request *operation, record recordDigest) bool {
	return request.Kind != kindUpload && record.MissingHomes <= video.ParityFragments && record.DistinctHomes+record.MissingHomes == video.TotalFragments &&
		slices.ContainsFunc(c.faults, func(injected fault) bool { return injected.CatalogLostAt != 0 && injected.overlaps(request) })
}
