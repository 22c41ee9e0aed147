package manifest

import "slices"

// GetRunEnd returns the end (exclusive) of the consecutive objects from objectIndex on that a viewer
// of objectIndex requests in sequence: a playlist and an init segment, then the segments of the
// same rendition. It is objectIndex+1 if the next object is unrelated.
func (m *Manifest) GetRunEnd(objectIndex int) int {
	if m.Package == nil {
		return max(len(m.Objects)-len(m.Windows)-m.countTextRenditions(), objectIndex+1)
	}
	runs := m.Package.getRuns(len(m.Objects))
	index, _ := slices.BinarySearchFunc(runs, objectIndex+1, func(r objectRun, end int) int { return r.end - end })
	if index < len(runs) && runs[index].first <= objectIndex {
		return runs[index].end
	}
	return objectIndex + 1
}

// objectRun is the objects [first, end).
type objectRun struct{ first, end int }

func (p *Package) getRuns(objectCount int) []objectRun {
	p.runsOnce.Do(func() { p.runs = p.listRuns(objectCount) })
	return p.runs
}

// listRuns returns the runs of several objects that belong to one rendition and end with a segment.
func (p *Package) listRuns(objectCount int) (runs []objectRun) {
	type content struct {
		rendition                    int
		isUsed, isShared, hasSegment bool
	}
	contents := make([]content, objectCount)
	for file := range p.Files.All() {
		for _, part := range file.Parts {
			c := &contents[part.Object]
			c.isShared = c.isShared || file.Kind == KindOther || (c.isUsed && c.rendition != file.Rendition)
			c.rendition, c.isUsed, c.hasSegment = file.Rendition, true, c.hasSegment || part.DurationMillis > 0
		}
	}
	for first := 0; first < objectCount; {
		next, end := first+1, first+1
		for ; next < objectCount && !contents[first].isShared && !contents[next].isShared && contents[next].rendition == contents[first].rendition; next++ {
			if contents[next].hasSegment {
				end = next + 1
			}
		}
		if end > first+1 {
			runs = append(runs, objectRun{first, end})
		}
		first = next
	}
	return runs
}
