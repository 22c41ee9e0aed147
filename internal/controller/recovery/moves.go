package recovery

import (
	"context"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// PublishMoves sends each record to its homes, and returns the versions for which too few have stored it. Their
// former homes must keep their files: only the two nodes of a move know of it, and a rebuild may read neither.
func PublishMoves(ctx context.Context, fleet *health.Fleet, records []*video.Record) (isUnpublished map[video.Version]bool) {
	sender, homeIDs := &markerSender{fleet: fleet, timeout: removalTimeout}, map[video.Version][]video.NodeID{}
	for _, record := range records {
		marker := catalog.NewRecordMarker(record)
		marker.IsMove = true
		for _, home := range record.Homes {
			if server := fleet.GetView().Get(home.Node); server.Name != "" && !server.IsUnlisted {
				marker.Key, homeIDs[record.Version] = home.Key(record.Version), append(homeIDs[record.Version], home.Node)
				sender.add(ctx, []video.NodeID{home.Node}, []video.Marker{marker})
			}
		}
	}
	sender.flush(ctx)
	for _, record := range records {
		if checkQuorum(homeIDs[record.Version], sender.failures) != nil {
			setEntry(&isUnpublished, record.Version, true)
		}
	}
	return isUnpublished
}
