package markerstore

import (
	"context"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// copyBatchSize bounds the markers that CopyLog holds, and those of one sync.
const copyBatchSize = 4096

// CopyLog appends the markers of a disk that accepts no more to the logs of the others. They keep their
// times and incarnations, so a rebuild takes them as it takes any repeated marker.
func (s *Store) CopyLog(ctx context.Context, sourceIndex int) (err error) {
	states := s.config.GetDiskStates()
	writableIndex := slices.IndexFunc(states, acceptsMarkers)
	if writableIndex < 0 || acceptsMarkers(states[sourceIndex]) {
		return errNoWritableDisk
	}
	batches := make([][]video.Marker, len(s.logs))
	writeBatch := func(diskIndex int) {
		if err == nil && len(batches[diskIndex]) > 0 {
			err = s.appendDurably(ctx, diskIndex, batches[diskIndex])
		}
		batches[diskIndex] = nil
	}
	// What a damaged log has lost is lost either way, and the disk that replaces this one counts as lacking markers.
	_, scanErr := s.logs[sourceIndex].Scan(ctx, func(marker *video.Marker) {
		diskIndex, isStored := s.config.LocateCopy(marker.Key)
		if !isStored || !acceptsMarkers(states[diskIndex]) {
			diskIndex = writableIndex
		}
		if batches[diskIndex] = append(batches[diskIndex], *marker); len(batches[diskIndex]) == copyBatchSize {
			writeBatch(diskIndex)
		}
	})
	if scanErr != nil {
		return scanErr
	}
	for diskIndex := range batches {
		writeBatch(diskIndex)
	}
	return err
}
