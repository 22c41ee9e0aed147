package markerquorum

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// siteListTimeout bounds the delay of a takedown by a storage node that does not answer.
const siteListTimeout = 2 * control.MaxSiteListWait

// FindSiteList returns the latest deny list with a video.Site that any storage node among nodes reports, or nil.
// It fails if fewer answer than a takedown needs, because that could become pending and take effect later. It also
// fails while the nodes that still scan their logs could be all that have the marker.
func FindSiteList(ctx context.Context, client *http.Client, nodes []cluster.Node) (latest *video.DenyList, _ error) {
	ctx, cancel := context.WithTimeout(ctx, siteListTimeout)
	defer cancel()
	answers := make([]*control.SiteList, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		if node.Role != cluster.RoleStorage {
			continue
		}
		calls.Go(func() {
			answer, err := control.GetSiteList.CallNode(ctx, client, node.ID, node.Address, &control.Empty{})
			if answers[index] = answer; connect.CodeOf(err) == connect.CodeUnimplemented {
				answers[index] = &control.SiteList{}
			}
		})
	}
	calls.Wait()
	answerCount, partialCount := 0, 0
	for _, answer := range answers {
		if answer != nil {
			latest, answerCount = video.SelectLaterDenyList(latest, answer.Latest), answerCount+1
		}
		if answer != nil && answer.IsPartial {
			partialCount++
		}
	}
	if answerCount <= markers.MaxUnreadNodes {
		return nil, fmt.Errorf("%w (%d storage nodes answer, expected at least %d)", registry.ErrRebuilding, answerCount, markers.MaxUnreadNodes+1)
	} else if partialCount > markers.MaxUnreadNodes {
		return nil, fmt.Errorf("%w (%d storage nodes still search their logs for the site's role, expected at most %d)", registry.ErrRebuilding, partialCount, markers.MaxUnreadNodes)
	}
	return latest, nil
}
