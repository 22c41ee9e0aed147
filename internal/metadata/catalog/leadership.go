package catalog

import (
	"context"

	"github.com/sovira/vodstore/internal/metadata/election"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// Leadership has the writes of the leading controller, which its term fences.
type Leadership struct {
	*Catalog
	*registry.Leader
}

// Campaign returns once node leads. It returns an error only when ctx ends.
func (c *Catalog) Campaign(ctx context.Context, node cluster.Node) (*Leadership, error) {
	return c.CampaignWithProbe(ctx, node, func(context.Context, cluster.Node) bool { return false })
}

// CampaignWithProbe is Campaign, but takes over sooner from a silent leader for which isStopped is true.
func (c *Catalog) CampaignWithProbe(ctx context.Context, node cluster.Node, isStopped func(context.Context, cluster.Node) bool) (*Leadership, error) {
	term, err := election.Campaign(ctx, c.Store, node, isStopped)
	if err != nil {
		return nil, err
	}
	return &Leadership{c, c.NewLeader(term)}, nil
}

// updateFenced is shard.update with the condition that the term is current.
func (l *Leadership) updateFenced(ctx context.Context, shard *shard, prepare func(context.Context) (*change, error)) error {
	return l.UpdateFenced(ctx, shard.Shard, shard.encodeChanges(prepare))
}
