package standby

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	maxConcurrentBatches = 8
	// maxBatchBytes keeps a request with several snapshots small. One snapshot may be larger.
	maxBatchBytes = 1 << 20
	// A transfer takes a unit of its pool for each unitBytes, up to unitsPerVideo. Small videos thus hide the round trips.
	unitBytes, unitsPerVideo = 256 << 10, 32
	// maxBufferedBytes bounds a video that is sent in one piece, with a snapshot of up to maxSnapshotAge.
	maxBufferedBytes, maxSnapshotAge = 1 << 20, time.Minute
	// After maxAttemptCount failures, a run without Follows gives a video up.
	maxAttemptCount = 5
	// The delay of a retry doubles up to shortRetryDelay, or to maxRetryDelay if the failed attempt has taken that long.
	shortRetryDelay, maxRetryDelay = 5 * time.Second, time.Minute
	maxReasonLength                = 200
)

type siteVideos interface {
	ListChanges(context.Context, client.ChangeOptions) (*api.ChangeList, error)
	ListVideos(context.Context, client.ListOptions) iter.Seq2[api.Video, error]
	ListDeletedIDs(ctx context.Context, after string, limit int) (*api.DeletedIDList, error)
	ListVideosAtRisk(ctx context.Context, after string, limit int) (*api.RiskList, error)
	GetLimitedSnapshots(ctx context.Context, ids []string, patternsFrom string) (*api.SnapshotList, error)
	ApplySnapshots(context.Context, *api.SnapshotList) ([]api.SnapshotResult, error)
	OpenStoredVersion(ctx context.Context, gatewayNumber int, id, version string) (io.ReadCloser, error)
	PutStoredVersion(ctx context.Context, gatewayNumber int, id string, body io.Reader, size int64) (api.SnapshotResult, error)
}

// lane is the origin of a transfer.
type lane int

const (
	laneLog lane = iota
	laneBulk
	laneCount
	// laneNone starts no transfer.
	laneNone = laneCount
	// laneDeletes omits the videos that the sender has, which another phase applies.
	laneDeletes = laneCount + 1
)

// transferPools keep a new small video from waiting for a large one, and either from waiting for a first copy.
type transferPools struct{ small, large, bulk *semaphore.Weighted }

func newTransferPools(parallel int) transferPools {
	units := int64(parallel) * unitsPerVideo
	return transferPools{semaphore.NewWeighted(units), semaphore.NewWeighted(units), semaphore.NewWeighted(units)}
}

func (p transferPools) acquire(ctx context.Context, selected lane, byteCount int64) (release func(), _ error) {
	pool, units := p.bulk, min(1+byteCount/unitBytes, unitsPerVideo)
	if selected == laneLog && units < unitsPerVideo {
		pool = p.small
	} else if selected == laneLog {
		pool = p.large
	}
	return func() { pool.Release(units) }, pool.Acquire(ctx, units)
}

// appliedSnapshot is the result of a snapshot, which list has alone.
type appliedSnapshot struct {
	result api.SnapshotResult
	list   api.SnapshotList
	readAt time.Time
}

// transfer is a video whose bytes the receiver lacks. The session's mutex guards it.
type transfer struct {
	*appliedSnapshot // the latest
	failure
	lane lane
	// since is a time of the source's clock before which the video lacks nothing, or zero.
	since time.Time
}

// applyVideos applies the present state of ids, and starts or records all that remains. It reports whether no transfer has lacked room.
func (s *session) applyVideos(ctx context.Context, ids []string, selected lane) (isComplete bool, _ error) {
	var mutex sync.Mutex
	var batches errgroup.Group
	batches.SetLimit(maxConcurrentBatches)
	isComplete = true
	for batch := range slices.Chunk(s.selectOwnIDs(ids), api.MaxSnapshotCount) {
		batches.Go(func() error {
			s.mutex.Lock()
			earlier := make([]*failure, len(batch))
			for index, id := range batch {
				earlier[index] = s.unapplied[id]
			}
			s.mutex.Unlock()
			results, err := s.applyBatch(ctx, batch, api.PatternsFromStart, selected == laneDeletes)
			for index := 0; index < len(results) && err == nil; index++ {
				if results[index] == nil {
					continue
				}
				var hasRoom bool
				hasRoom, err = s.recordResult(ctx, results[index], earlier[index], selected)
				mutex.Lock()
				isComplete = isComplete && hasRoom
				mutex.Unlock()
			}
			return err
		})
	}
	err := batches.Wait()
	return isComplete, err
}

// readSnapshots takes the ticket first.
func (s *session) readSnapshots(ctx context.Context, ids []string, patternsFrom string) (*api.SnapshotList, error) {
	s.mutex.Lock()
	ticket := s.ticket
	s.mutex.Unlock()
	if !s.areSitesUpgraded() { // v0.8.0 would take omitted patterns for none.
		patternsFrom = ""
	}
	list, err := s.sender.GetLimitedSnapshots(ctx, ids, patternsFrom)
	if err != nil {
		return nil, fmt.Errorf("read the state of videos: %w", err)
	} else if !slices.EqualFunc(list.Snapshots, ids, func(snapshot api.Snapshot, id string) bool { return snapshot.ID == id }) {
		return nil, fmt.Errorf("the response has %d snapshots, expected those of the %d requested videos", len(list.Snapshots), len(ids))
	}
	list.Ticket, list.IsMerge = ticket, s.isMerge
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, id := range ids {
		list.Snapshots[index].UnreadableVersions = s.unreadable[id]
	}
	return list, nil
}

// applyBatch returns one result for each of ids. None is superseded or lacks patterns. With omitsExisting, that of a video which the sender has is nil.
func (s *session) applyBatch(ctx context.Context, ids []string, patternsFrom string, omitsExisting bool) ([]*appliedSnapshot, error) {
	var readAt time.Time
	if patternsFrom == api.PatternsFromStart { // No other snapshot may follow a copy, because a merge would skip the copy's patterns.
		readAt = time.Now()
	}
	list, err := s.readSnapshots(ctx, ids, patternsFrom)
	if err != nil {
		return nil, err
	}
	var results, unsent []*appliedSnapshot
	request, byteCount := api.SnapshotList{Ticket: list.Ticket, IsMerge: list.IsMerge}, 0
	for index, snapshot := range list.Snapshots {
		applied := &appliedSnapshot{api.SnapshotResult{ID: snapshot.ID, Error: snapshot.Error}, api.SnapshotList{Snapshots: []api.Snapshot{snapshot}, Ticket: list.Ticket, IsMerge: list.IsMerge}, readAt}
		if omitsExisting && snapshot.Exists {
			results = append(results, nil)
		} else if results = append(results, applied); snapshot.Error == "" {
			request.Snapshots, unsent, byteCount = append(request.Snapshots, snapshot), append(unsent, applied), byteCount+len(snapshot.State)
		}
		if len(unsent) == 0 || index < len(ids)-1 && byteCount < maxBatchBytes {
			continue
		}
		answers, err := s.sendSnapshots(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("store the state of videos: %w", err)
		} else if len(answers) != len(unsent) {
			return nil, fmt.Errorf("the response has %d results, expected %d", len(answers), len(unsent))
		}
		for position, answer := range answers {
			unsent[position].result = answer
			s.reportEffect(answer, OutcomeUpdated)
		}
		request.Snapshots, unsent, byteCount = nil, nil, 0
	}
	for index, applied := range results {
		if applied == nil || !applied.result.IsSuperseded && applied.result.PatternsFrom == "" {
			continue
		}
		// The snapshot that has superseded this one may have been applied only in part.
		if applied.result.IsSuperseded && !wait.Sleep(ctx, wait.DrawJitter(ctx, checkpointInterval)) {
			return nil, ctx.Err()
		}
		repeated, err := s.applyBatch(ctx, ids[index:index+1], cmp.Or(applied.result.PatternsFrom, patternsFrom), omitsExisting)
		if err != nil {
			return nil, err
		}
		results[index] = repeated[0]
	}
	return results, nil
}

// sendSnapshots lets a snapshot that the receiver refuses fail by itself, so that it stops no other video's takedown.
func (s *session) sendSnapshots(ctx context.Context, list api.SnapshotList) ([]api.SnapshotResult, error) {
	results, err := s.receiver.ApplySnapshots(ctx, &list)
	if !client.HasStatus(err, http.StatusBadRequest) && !client.HasStatus(err, http.StatusRequestEntityTooLarge) {
		return results, err
	} else if len(list.Snapshots) == 1 {
		return []api.SnapshotResult{{ID: list.Snapshots[0].ID, Error: fmt.Sprintf("store its state of %d bytes: %s", len(list.Snapshots[0].State), err)}}, nil
	}
	results = nil
	for list.Snapshots = range slices.Chunk(list.Snapshots, 1) {
		single, err := s.sendSnapshots(ctx, list)
		if err != nil {
			return nil, err
		}
		results = append(results, single...)
	}
	return results, nil
}

func (s *session) reportEffect(result api.SnapshotResult, outcome Outcome) {
	if s.isMerge {
		outcome = OutcomeMerged
	}
	if result.IsChanged {
		s.OnResult(result.ID, outcome, "")
	}
	if len(result.Conflicts) > 0 && result.MissingVersion == "" && result.PatternsFrom == "" {
		s.OnResult(result.ID, OutcomeConflict, strings.Join(result.Conflicts, ". "))
	}
}

// countFailure reports the first failure of a video, and each with another reason.
func (s *session) countFailure(id string, previous *failure, reason string) failure {
	next := failure{reason: fmt.Sprintf("%.*s", maxReasonLength, reason), attemptCount: cmp.Or(previous, &failure{}).attemptCount + 1}
	if previous == nil || previous.reason != next.reason {
		s.OnResult(id, OutcomeFailed, reason)
	}
	return next
}

// recordResult reports whether there was room for the video's transfer. earlier is its failure from before the snapshot.
func (s *session) recordResult(ctx context.Context, applied *appliedSnapshot, earlier *failure, selected lane) (hasRoom bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id, pending := applied.result.ID, s.transfers[applied.result.ID]
	switch {
	case applied.result.Error != "" && s.unapplied[id] == nil && len(s.unapplied) >= s.maxPendingCount:
		return false, fmt.Errorf("%d videos have failed, the last with: %s", len(s.unapplied), applied.result.Error)
	case applied.result.Error != "":
		s.unapplied[id] = new(s.countFailure(id, s.unapplied[id], applied.result.Error))
		return true, nil
	case pending != nil:
		pending.appliedSnapshot = applied
	case applied.result.MissingVersion == "":
	case selected >= laneCount:
		return true, nil
	case selected == laneLog && (s.transferCounts[laneLog] >= s.maxPendingCount || len(s.transfers) >= 3*s.maxPendingCount): // A restart moves all to laneBulk.
		s.omissionCount++
		return false, nil
	default:
		if pending = (&transfer{appliedSnapshot: applied, lane: selected}); selected == laneLog {
			pending.since = s.progress.SourceTime
		}
		s.transfers[id], s.transferCounts[selected] = pending, s.transferCounts[selected]+1
		s.tasks.Go(func() error { return s.runTransfer(ctx, id, pending) })
	}
	if s.unapplied[id] == earlier {
		delete(s.unapplied, id)
	}
	return true, nil
}

// runTransfer copies versions of the video until the receiver lacks none.
func (s *session) runTransfer(ctx context.Context, id string, pending *transfer) error {
	s.mutex.Lock()
	known := pending.appliedSnapshot
	s.mutex.Unlock()
	if s.BeforeTransfer != nil {
		s.BeforeTransfer(id)
	}
	for latest := known; ctx.Err() == nil; latest = nil {
		startedAt := time.Now()
		err := s.attemptTransfer(ctx, id, pending.lane, latest)
		s.mutex.Lock()
		// A change that was applied meanwhile may need another version.
		isFinished := err == nil && pending.appliedSnapshot == known
		if known = pending.appliedSnapshot; isFinished {
			delete(s.transfers, id)
			s.transferCounts[pending.lane]--
		} else if err != nil && ctx.Err() == nil && !errors.Is(err, errIncomplete) {
			pending.failure = s.countFailure(id, &pending.failure, err.Error())
		}
		delay := min(maxRetryDelay, max(shortRetryDelay, time.Since(startedAt)), pollInterval<<min(pending.attemptCount, 10))
		s.mutex.Unlock()
		if isFinished {
			return nil
		} else if err != nil && !errors.Is(err, errHasMoreVersions) {
			wait.Sleep(ctx, delay/2+wait.DrawJitter(ctx, delay/2))
		}
	}
	return nil
}

var (
	errIncomplete      = errors.New("the receiver still lacks a version")
	errHasMoreVersions = fmt.Errorf("%w, after the copy of another", errIncomplete)
)

// attemptTransfer returns nil if the receiver then lacks nothing of a snapshot that is at least as recent as applied, which may be nil.
func (s *session) attemptTransfer(ctx context.Context, id string, selected lane, applied *appliedSnapshot) error {
	if applied == nil {
		results, err := s.applyBatch(ctx, []string{id}, api.PatternsFromStart, false)
		if err != nil {
			return err
		} else if applied = results[0]; applied.result.Error != "" {
			return errors.New(applied.result.Error)
		} else if applied.result.MissingVersion == "" {
			return nil
		}
	}
	release, err := s.pools.acquire(ctx, selected, applied.result.MissingBytes)
	if err != nil {
		return err
	}
	defer release()
	result, err := s.copyVersion(ctx, id, applied)
	if err != nil {
		return err
	}
	s.reportEffect(result, OutcomeCopied)
	if result.IsSuperseded || result.MissingVersion == applied.result.MissingVersion {
		return errIncomplete
	} else if s.forgetUnreadableVersion(id, applied.result.MissingVersion); result.MissingVersion != "" || result.PatternsFrom != "" {
		return errHasMoreVersions
	}
	return nil
}

func (s *session) copyVersion(ctx context.Context, id string, applied *appliedSnapshot) (result api.SnapshotResult, _ error) {
	gatewayNumber := rand.Int()
	objects, err := s.sender.OpenStoredVersion(ctx, gatewayNumber, id, applied.result.MissingVersion)
	if client.HasStatus(err, http.StatusNotFound) {
		return result, errIncomplete
	} else if err != nil {
		return result, fmt.Errorf("read the video: %w", err)
	}
	defer objects.Close()
	trailer := &lazyReader{read: func() (*api.SnapshotList, error) { return s.readSnapshots(ctx, []string{id}, api.PatternsFromStart) }}
	body, size := io.MultiReader(objects, trailer), int64(-1)
	if applied.result.MissingBytes <= maxBufferedBytes {
		if time.Since(applied.readAt) < maxSnapshotAge {
			trailer.read = func() (*api.SnapshotList, error) { return &applied.list, nil }
		}
		buffered, err := io.ReadAll(body)
		if err != nil {
			return result, fmt.Errorf("read the video: %w", err)
		}
		body, size = bytes.NewReader(buffered), int64(len(buffered))
	}
	if result, err = s.receiver.PutStoredVersion(ctx, gatewayNumber, id, body, size); err != nil {
		return result, fmt.Errorf("store the video: %w", err)
	}
	return result, nil
}

// lazyReader yields the JSON of a list that it gets at its first Read.
type lazyReader struct {
	read    func() (*api.SnapshotList, error)
	encoded *bytes.Reader
}

func (r *lazyReader) Read(destination []byte) (int, error) {
	if r.encoded == nil {
		list, err := r.read()
		if err != nil {
			return 0, err
		} else if reason := list.Snapshots[0].Error; reason != "" {
			return 0, errors.New(reason)
		}
		encoded, err := json.Marshal(list)
		if err != nil {
			return 0, err
		}
		r.encoded = bytes.NewReader(encoded)
	}
	return r.encoded.Read(destination)
}
