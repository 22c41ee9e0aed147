// Package registry stores the cluster's nodes, and the incarnation of the catalog in which they have registered.
package registry

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/metadata/election"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// Videos is what the registry needs from the videos' part of the catalog.
type Videos interface {
	// CheckComplete returns ErrRebuilding if any shard may lack acknowledged writes.
	CheckComplete(context.Context) error
	// UpdateSettings is kv.Shard.Update in shard 0, and takes effect at most once for all attempts of a request.
	UpdateSettings(ctx context.Context, prepare func(context.Context) (*kv.Change, error)) error
}

// Registry is safe for concurrent use.
type Registry struct {
	store       *kv.Store
	shard       *kv.Shard // shard 0, which has all registrations
	videos      Videos
	formatLevel atomic.Uint32 // of all registered nodes; 0 without a NodeWatcher
	retention   atomic.Int64
	rosterLimit atomic.Uint32
	reportedAt  atomic.Pointer[time.Time] // a NodeWatcher has reported every change from before it
	// retiredNodes is replaced, never modified.
	retiredNodes atomic.Pointer[cluster.RetiredNodes]
}

// New returns the registry in store.
func New(store *kv.Store, videos Videos) *Registry {
	return &Registry{store: store, shard: store.Shards[0], videos: videos}
}

// Leader has the changes of the registry that only the leading controller makes.
type Leader struct {
	*election.Term
	registry *Registry
}

// NewLeader returns the writer for term.
func (r *Registry) NewLeader(term *election.Term) *Leader { return &Leader{term, r} }
