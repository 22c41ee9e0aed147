package replica

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// A run's leading ranges get their own file if they are as large as ownFileSeconds of all runs
// together. Smaller ones share the video's head, so that a start opens few files.
const ownFileSeconds = 20

// GroupIntoFiles returns the files for selected, which are ranges of runs in object order. The head is first.
func GroupIntoFiles(selected []Range, runs []video.Run, length time.Duration) (files []video.ObjectSet) {
	var ownFileBytes float64
	for _, run := range runs {
		ownFileBytes += float64(run.GetBytes()) * ownFileSeconds / length.Seconds()
	}
	var head []video.ObjectRange
	for len(selected) > 0 {
		if !selected[0].IsLeading {
			files, selected = append(files, video.NewObjectSet(selected[0].Objects)), selected[1:]
			continue
		}
		headLength, byteCount := len(head), int64(0)
		for runIndex := selected[0].RunIndex; len(selected) > 0 && selected[0].IsLeading && selected[0].RunIndex == runIndex; selected = selected[1:] {
			head, byteCount = append(head, selected[0].Objects), byteCount+selected[0].Bytes
		}
		if float64(byteCount) >= ownFileBytes {
			files, head = append(files, video.NewObjectSet(head[headLength:]...)), head[:headLength]
		}
	}
	if len(head) > 0 {
		files = slices.Insert(files, 0, video.NewObjectSet(head...))
	}
	return files
}
