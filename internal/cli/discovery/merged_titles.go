package discovery

import "cmp"

// mergedTitles is the division of a tree by v0.6.0, which joined entries by any shared track, and took a video
// for a stale segment if its path differed from any referenced one only in digits. A delete of such a title covers all its parts.
type mergedTitles struct {
	*division
	byEntry map[*document]*presentation
}

func findMergedTitles(t *tree, documents documentSet, rootName string) *mergedTitles {
	presentations := groupEntries(t, documents, rootName, func(string) bool { return true })
	merged := &mergedTitles{newDivision(presentations, documents), map[*document]*presentation{}}
	for _, p := range presentations {
		for _, entry := range p.entries {
			merged.byEntry[entry] = p
		}
		for filePath := range p.paths {
			merged.segmentPatterns[formatSegmentPattern(filePath)] = true
		}
	}
	return merged
}

// findOwner returns the presentation that contained an unreferenced video, or nil.
func (m *mergedTitles) findOwner(filePath string) *presentation {
	if !m.segmentPatterns[formatSegmentPattern(filePath)] && !m.packageDirectories[getDirectory(filePath)] {
		return nil
	}
	return cmp.Or(m.findNamesake(filePath), findNearest(m.owners, filePath))
}
