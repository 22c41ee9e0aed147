package storage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// maxReportedDamage bounds a status. Each poll reports another random selection.
const maxReportedDamage = 256

func (s *server) handleProcedures() {
	handleProcedure(s, control.PollStorage, s.reportStatus)
	handleProcedure(s, control.PullCopy, s.pullCopy)
	handleProcedure(s, control.ExplainReads, s.explainReads)
	handleProcedure(s, control.AssignCaches, s.assignCaches)
	handleProcedure(s, control.ListAssignedRanges, s.listAssignedRanges)
	handleProcedure(s, control.ListRuns, s.listRuns)
	handleProcedure(s, control.DeleteCopies, s.deleteCopies)
	handleProcedure(s, control.GetInventory, s.getInventory)
	handleProcedure(s, control.VerifyCopy, s.verifyAvailableCopy)
	handleProcedure(s, control.ListUnavailableCopies, s.listUnavailableCopies)
}

// handleProcedure refuses calls for another node and all calls until the node is ready, and gives errors their codes.
func handleProcedure[Request, Response any](s *server, procedure control.Procedure[Request, Response], handler func(context.Context, *Request) (*Response, error)) {
	procedure.Handle(s.Mux, func(ctx context.Context, request *Request) (response *Response, err error) {
		if err = s.checkNodeID(control.GetExpectedNodeID(ctx)); err == nil {
			response, err = handler(ctx, request)
		}
		if err != nil {
			return nil, connect.NewError(selectErrorCode(err), err)
		}
		return response, nil
	})
}

func selectErrorCode(err error) connect.Code {
	switch {
	case errors.Is(err, control.ErrStaleFence), errors.Is(err, errWrongNode), errors.Is(err, errNotActive),
		errors.Is(err, fragmentstore.ErrDeleted), errors.Is(err, fragmentstore.ErrConflict):
		return connect.CodeFailedPrecondition
	case errors.Is(err, errTooMany), errors.Is(err, fragmentstore.ErrNoSpace), errors.Is(err, diskqueue.ErrBusy):
		return connect.CodeResourceExhausted
	case errors.Is(err, errInvalidTarget):
		return connect.CodeInvalidArgument
	default:
		return connect.CodeUnavailable
	}
}

// advanceFence refuses a controller that precedes the latest known one, or that uses another catalog.
func (s *server) advanceFence(fence cluster.Fence) error {
	if fence.Incarnation > s.getIncarnation() {
		if err := s.confirmIncarnation(fence.Incarnation); err != nil {
			s.Logger.Warn("cannot confirm a controller's incarnation", "error", err)
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if fence.Precedes(s.fence) {
		return fmt.Errorf("%w: fence %+v precedes %+v", control.ErrStaleFence, fence, s.fence)
	}
	if fence.Incarnation != s.fence.Incarnation {
		s.registration.Revision = 0 // A restored catalog may have lower revisions.
	}
	s.fence = fence
	return nil
}

func (s *server) reportStatus(_ context.Context, poll *control.StoragePoll) (*control.StorageStatus, error) {
	if err := s.checkNodeID(poll.Node.ID); err != nil {
		return nil, err
	}
	if poll.Fence != (cluster.Fence{}) {
		if err := s.advanceFence(poll.Fence); err != nil {
			return nil, err
		}
		s.wasPolled.Store(true)
		s.markers.ObserveCommit(control.Commit{Incarnation: poll.Fence.Incarnation, Revision: poll.RegistryRevision})
	}
	if poll.ClusterTime != 0 && poll.Node.Mode != cluster.ModeRetired { // Without the cluster's time, no marker expires before a salvage.
		s.markers.SetClusterTime(time.Unix(poll.ClusterTime, 0))
	}
	s.mutex.Lock()
	if poll.Node.Revision > s.registration.Revision {
		s.applyRegistration(poll.Node)
	}
	s.mutex.Unlock()

	store, statistics, windows := s.store.GetStatus(), s.queue.GetStatistics(), s.windows.GetStatistics()
	status := &control.StorageStatus{
		InventoryID: store.InventoryID, CopyCount: store.CopyCount, ReplicaCount: store.ReplicaCount, StoredBytes: store.StoredBytes, FreeBytes: store.FreeBytes,
		Service: statistics.Model.ComputeService(), Model: statistics.Model, Queues: statistics.Disks, ServiceTimeQuantiles: s.queue.GetQuantiles(),
		ForegroundRate: statistics.ForegroundRate, BackgroundRate: statistics.BackgroundRate, UploadRate: statistics.UploadRate,
		MemoryReadRate: statistics.MemoryReadRate, Utilization: statistics.Utilization, BackgroundUtilization: statistics.BackgroundUtilization,
		DiskOperations: statistics.CountOperations(), DiskReadBytes: statistics.ReadBytes,
		QueueLength: s.queue.GetFeedback().QueueLength, FragmentReads: s.fragmentReads.Load(),
		ServedBytes: readCounter(s.metrics.readBytes), ServedFlashBytes: readCounter(s.metrics.flashReadBytes), ServedCacheBytes: windows.CacheReadBytes,
		PrefersWindows: s.prefersWindows.Load(), UnusedRatio: windows.UnusedRatio,
	}
	_, status.FlashBytes = s.sumFlashBytes()
	if s.queue.AllowsMemory() {
		status.CacheBytes, status.MemoryBytes = status.FlashBytes+windows.FreeBytes, windows.HeldBytes+windows.FreeBytes
	}
	s.describeAssignments(status)
	if s.checkAcceptsCopies(0) != nil {
		status.FreeBytes = 0
	}
	for _, disk := range store.Disks {
		diskStatus := control.DiskStatus{
			Path: disk.Path, TotalBytes: disk.TotalBytes, FreeBytes: disk.FreeBytes, State: disk.State, UnavailableFor: disk.UnavailableFor,
			CopyCount: disk.CopyCount, StoredBytes: disk.StoredBytes, ReplicaBytes: disk.ReplicaBytes,
		}
		if disk.Error != nil {
			diskStatus.Error = disk.Error.Error()
		}
		status.Disks = append(status.Disks, diskStatus)
	}
	for _, damaged := range s.store.ListDamaged(maxReportedDamage) {
		status.Damaged = append(status.Damaged, control.StoredCopy(damaged))
	}
	return status, nil
}

func (s *server) deleteCopies(ctx context.Context, request *control.DeleteRequest) (*control.Empty, error) {
	if err := s.checkNodeID(request.Node); err != nil {
		return nil, err
	}
	if err := s.advanceFence(request.Fence); err != nil {
		return nil, err
	}
	return &control.Empty{}, s.store.Delete(ctx, request.Keys)
}

func (s *server) getInventory(ctx context.Context, request *control.InventoryRequest) (*control.Inventory, error) {
	// The ID is read first, so that a loss during the listing calls for another audit.
	inventoryID := s.store.GetStatus().InventoryID
	if request.IsContinuation {
		keys, unreadable := s.store.ListKnownCopies()
		return request.BuildInventory(inventoryID, keys, unreadable), nil
	}
	keys, unreadable, err := s.store.ListCopies(ctx)
	return request.BuildInventory(inventoryID, keys, unreadable), err
}

func (s *server) verifyCopy(ctx context.Context, request *control.VerifyRequest) (*control.VerifyCopyResult, error) {
	result := &control.VerifyCopyResult{StoredCopy: control.StoredCopy{Key: request.Key}}
	if request.IndexOnly {
		_, isStored := s.store.Locate(request.Key)
		if result.Missing = !isStored; s.store.IsDamaged(request.Key) {
			result.Problem = "the copy failed an earlier check"
		}
		return result, nil
	}
	var err error
	// A repair or an operator waits for the result, and it has only one read in progress.
	scheduler := s.newCopyScheduler(ctx, request.Key, jobPriority{class: diskqueue.Background, startedAt: time.Now(), isPreferred: true})
	if request.PresenceOnly {
		queueErr := scheduler.runHeaderRead(func() { result.VideoID, err = s.store.CheckPresence(request.Key) })
		err = errors.Join(queueErr, err)
	} else {
		// A reader may have reported bytes that were misread once and then cached.
		s.evictCopies(func(key video.CopyKey) bool { return key == request.Key })
		result.VideoID, err = s.store.Verify(request.Key, scheduler)
	}
	switch {
	case errors.Is(err, fragmentstore.ErrNotFound):
		result.Missing, result.Problem = true, err.Error()
	case errors.Is(err, fragmentstore.ErrDamaged):
		result.Problem = err.Error()
	case err != nil:
		return nil, err
	}
	return result, nil
}
