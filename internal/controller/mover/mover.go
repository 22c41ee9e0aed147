// Package mover creates, commits and retires the copies of stored versions.
package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// Purpose is why a copy is created. It labels metrics and logs.
type Purpose string

// The purposes.
const (
	PurposeRepair    Purpose = "repair"
	PurposeDrain     Purpose = "drain"
	PurposeRebalance Purpose = "rebalance"
	PurposeOptimizer Purpose = "optimizer"
	PurposeExtra     Purpose = "extra"
	PurposeReplica   Purpose = "replica"
)

// commitRetryLimit keeps a short outage of the metadata store from discarding finished copies.
const commitRetryLimit = time.Minute

// minReplicaBytesPerSecond extends the timeout of a replica, whose blocks are whole objects and share the idle disk time with many others.
const minReplicaBytesPerSecond = 1 << 20

// Job creates Target: an extra copy for PurposeExtra and PurposeReplica, and otherwise a new home.
type Job struct {
	Purpose   Purpose
	Placement *video.Placement
	Target    video.Copy
	// PreferredDisk is the path of a disk of the target node, or empty.
	PreferredDisk string
	// UnreferencedCopies may serve as sources.
	UnreferencedCopies     []video.Copy
	IsUrgent, IsEndangered bool
	// IsExpansion marks a read replica that moves to a new node. It and an IsPreferred copy get the spare capacity before ordinary ones.
	IsExpansion, IsPreferred bool
	// AvoidsHome makes the target decode the fragment although its home is readable.
	AvoidsHome bool
	// DisplacesHome keeps the replaced home; see IsDisplacedHome.
	DisplacesHome bool
}

// isRestoration reports whether the copy takes the place of a home that is lost or leaving.
func (j *Job) isRestoration() bool { return j.Purpose == PurposeRepair || j.Purpose == PurposeDrain }

// Config holds a Mover's dependencies and settings.
type Config struct {
	Catalog  *catalog.Leadership
	Fleet    *health.Fleet
	Verifier *health.Verifier
	Observer Observer
	Logger   *slog.Logger
	// MoveGrace is how long a retired copy stays readable.
	MoveGrace time.Duration
}

// Mover is the only code that changes a placement. A copy goes through these steps:
//
//  1. Register its intent.
//  2. The target node pulls, verifies and fsyncs it.
//  3. One transaction, conditional on the intent and the fence, references the copy, removes the
//     intent and retires the replaced copy.
//  4. After the grace period, the collector deletes the retired copy by its unique ID.
//
// There is no rollback code. The collector aborts every intent that is not in active, whether this
// mover gave up on it or an earlier controller left it.
type Mover struct {
	config                                        Config
	repairProgress, moveProgress, replicaProgress progressMeter
	expansionCount                                atomic.Int32
	restorationCount                              atomic.Int32
	replicaEdits                                  *semaphore.Weighted

	mutex  sync.Mutex
	active map[video.CopyKey]bool
	// waiting holds the edits of versions that have a transaction in progress.
	waiting map[video.Version][]*pendingEdit
	// homeVerifications lets the copies of one fragment share a verification of its home.
	homeVerifications singleflight.Group
}

// New returns a Mover.
func New(config Config) *Mover {
	return &Mover{
		config: config, replicaEdits: semaphore.NewWeighted(int64(ReplicaEditsPerShard * config.Catalog.ShardCount())),
		active: map[video.CopyKey]bool{}, waiting: map[video.Version][]*pendingEdit{},
	}
}

// GetProgress describes the repairs and the other copies, given how many of each are waiting.
func (m *Mover) GetProgress(pendingRepairCount, pendingMoveCount int) (repairs, moves api.Progress) {
	now := time.Now()
	return m.repairProgress.summarize(now, pendingRepairCount), m.moveProgress.summarize(now, pendingMoveCount)
}

// GetReplicaProgress is GetProgress for read replicas.
func (m *Mover) GetReplicaProgress(pendingCount int) api.Progress {
	return m.replicaProgress.summarize(time.Now(), pendingCount)
}

// IsExpanding reports whether read replicas are moving to new nodes from at least an eighth of the fleet.
// That adds capacity, so other optional copies should leave them the idle disk time.
func (m *Mover) IsExpanding() bool {
	return m.occupiesFleet(m.expansionCount.Load())
}

// IsRestoring is IsExpanding for the copies of repairs and drains. Their limit rises only beside idle disks, and
// is at least twice as high. Fewer need only their precedence in the disk queues.
func (m *Mover) IsRestoring() bool { return m.occupiesFleet(m.restorationCount.Load()) }

func (m *Mover) occupiesFleet(copyCount int32) bool {
	const minFleetDivisor = 8
	return minFleetDivisor*int(copyCount) > m.config.Fleet.GetView().UpCount
}

func (m *Mover) setActive(key video.CopyKey, isActive bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isActive {
		m.active[key] = true
	} else {
		delete(m.active, key)
	}
}

// IsActive reports whether this mover is working on intent.
func (m *Mover) IsActive(intent catalog.CopyIntent) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.active[intent.Copy.Key(intent.Reference.Version)]
}

// CreateCopy runs steps 1 to 3. After an error the copy is either committed or will be collected.
func (m *Mover) CreateCopy(ctx context.Context, job Job) error {
	key := job.Target.Key(job.Placement.Version)
	m.setActive(key, true)
	defer m.setActive(key, false)
	if job.IsExpansion {
		m.expansionCount.Add(1)
		defer m.expansionCount.Add(-1)
	}
	if job.isRestoration() {
		m.restorationCount.Add(1)
		defer m.restorationCount.Add(-1)
	}
	progress := &m.moveProgress
	switch job.Purpose {
	case PurposeRepair:
		progress = &m.repairProgress
	case PurposeReplica:
		progress = &m.replicaProgress
	}
	progress.start()
	err := m.runSteps(ctx, job)
	byteCount := job.Placement.EstimateCopyBytes(job.Target)
	progress.finish(time.Now(), byteCount, err)
	m.config.Observer.RecordCopy(job.Purpose, byteCount, err)
	if err != nil && !errors.Is(err, kv.ErrNotFound) && ctx.Err() == nil {
		m.config.Logger.Warn("copy failed", "purpose", job.Purpose, "video_id", job.Placement.ID, "copy", key.String(), "error", err)
	}
	return err
}

func (m *Mover) runSteps(ctx context.Context, job Job) error {
	reference := job.Placement.Reference()
	placement, err := m.applyEdit(ctx, reference, catalog.Edit{Kind: catalog.BeginCopy, Copy: job.Target})
	if err != nil {
		return fmt.Errorf("register intent: %w", err)
	}
	request := m.buildPullRequest(placement, job)
	if job.Target.Range.IsWhole() {
		if request.PatternMarkers, err = m.config.Catalog.ListPatternMarkers(ctx, reference); err != nil {
			return fmt.Errorf("read public files: %w", err)
		}
	}
	if err := m.pullCopy(ctx, job, request); err != nil {
		return fmt.Errorf("pull: %w", err)
	}
	commit := catalog.Edit{Kind: catalog.CommitHome, Copy: job.Target, Home: job.Placement.GetHome(job.Target)}
	if job.Purpose == PurposeExtra || job.Purpose == PurposeReplica {
		commit.Kind = catalog.CommitExtra
	} else if job.DisplacesHome {
		commit.Kind = catalog.DisplaceHome
	}
	_, err = backoff.Retry(ctx, func() (*video.Placement, error) {
		placement, err := m.applyEdit(ctx, reference, commit)
		if err != nil && !errors.Is(err, kv.ErrUnavailable) {
			err = backoff.Permanent(err)
		}
		return placement, err
	}, backoff.WithMaxElapsedTime(commitRetryLimit))
	if err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	return nil
}

func (m *Mover) pullCopy(ctx context.Context, job Job, request *control.PullRequest) error {
	timeout := health.GetTransferTimeout(cmp.Or(int(request.Target.Range.Count), request.Placement.ObjectCount))
	if request.Target.IsReplica() {
		timeout += time.Duration(job.Placement.EstimateCopyBytes(job.Target)/minReplicaBytesPerSecond) * time.Second
	}
	_, err := health.Call(ctx, m.config.Fleet, request.Target.Node, timeout, control.PullCopy, request)
	return err
}

// buildPullRequest lists as sources the homes, the unreferenced copies, and the extra copies in the target's range.
func (m *Mover) buildPullRequest(placement *video.Placement, job Job) *control.PullRequest {
	request := &control.PullRequest{
		Fence: m.config.Catalog.Fence, Placement: video.Placement{Record: placement.Record}, Target: job.Target,
		Urgent: job.IsUrgent, Endangered: job.IsEndangered || job.IsExpansion || job.IsPreferred, PreferredDisk: job.PreferredDisk,
		IsRestoration: job.isRestoration(),
	}
	if job.AvoidsHome {
		request.Placement.Homes[job.Target.Fragment].Node = 0
	}
	needed := job.Target.Range
	for _, extra := range slices.Concat(placement.Extras, job.UnreferencedCopies) {
		isOverlapping := needed.Contains(int(extra.Range.First)) || extra.Range.Contains(int(needed.First))
		if isOverlapping && (job.Target.IsReplica() || !extra.IsReplica()) {
			request.Placement.Extras = append(request.Placement.Extras, extra)
		}
	}
	request.Sources = m.selectSources(&request.Placement)
	return request
}

// selectSources removes the unavailable copies from sources, and returns the nodes of the others.
func (m *Mover) selectSources(sources *video.Placement) (nodes []cluster.Node) {
	view, isListed := m.config.Fleet.GetView(), map[video.NodeID]bool{}
	omitUnavailableSources(sources, view)
	for _, source := range sources.ListCopies() {
		if server := view.Get(source.Node); server.Name != "" && !isListed[source.Node] {
			isListed[source.Node] = true
			nodes = append(nodes, server.Node)
		}
	}
	return nodes
}

// omitUnavailableSources keeps a pull from waiting for a hung disk, whose node still answers. With
// too few other fragments it omits nothing, since the controller's knowledge may be wrong.
func omitUnavailableSources(sources *video.Placement, view *health.View) {
	isUnavailable := func(source video.Copy) bool { return view.GetCopyLevel(sources.Version, source) < health.Unknown }
	homes, availableCount := sources.Homes, 0
	for index, home := range homes {
		if isUnavailable(home) {
			homes[index].Node = 0
		} else {
			availableCount++
		}
	}
	if availableCount >= video.DataFragments {
		sources.Homes, sources.Extras = homes, slices.DeleteFunc(sources.Extras, isUnavailable)
	}
}
