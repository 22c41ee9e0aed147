package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// UploadRenewInterval is how often an upload in progress calls UpdateUpload.
	UploadRenewInterval = 10 * time.Second
	// uploadTimeout is how long after its last renewal the controller may abort an upload.
	uploadTimeout = 45 * time.Second
	// OverdueUploadMargin is the time until the deadline of an upload that has missed a renewal.
	OverdueUploadMargin = uploadTimeout - UploadRenewInterval - 2*time.Second
	// intentRetention is how long a finished intent or a Receipt is kept to resolve an unknown outcome.
	intentRetention = 10 * time.Minute
)

var (
	// ErrUploadAborted means that the upload was aborted or expired and can never be committed.
	ErrUploadAborted = errors.New("upload was aborted")
	// ErrUploadCommitted means that the upload can no longer be changed or aborted.
	ErrUploadCommitted = errors.New("upload was committed")
)

// UploadState changes once, from UploadPending to one of the others.
type UploadState uint8

// The states of an upload.
const (
	UploadPending UploadState = iota + 1
	UploadCommitted
	UploadAborted
)

// UploadIntent is registered before an upload writes its first byte.
type UploadIntent struct {
	State UploadState
	// Deadline is when a pending intent may be aborted, and a finished one removed.
	Deadline time.Time
	// Copies lists everything that a pending upload may have written.
	Copies []video.Copy
	// Replaced is the encoded record that a committed upload replaced, for a repeated commit to report.
	Replaced []byte `cbor:",omitempty"`
}

// updateIntent applies the change of prepareIntent.
func (c *Catalog) updateIntent(ctx context.Context, reference video.Reference, prepare func(context.Context, *UploadIntent) (*change, error)) error {
	return wrapUploadError(reference, c.getShard(reference.ID).update(ctx, func(ctx context.Context) (*change, error) {
		return c.prepareIntent(ctx, reference, prepare)
	}))
}

// prepareIntent returns the change that prepare returns, on the condition that the intent is
// unchanged. It also stores the intent as prepare left it. An absent intent has State 0.
func (c *Catalog) prepareIntent(ctx context.Context, reference video.Reference, prepare func(context.Context, *UploadIntent) (*change, error)) (*change, error) {
	shard, key := c.getShard(reference.ID), schema.FormatVersionKey(schema.UploadPrefix, reference)
	results, err := shard.readComplete(ctx, clientv3.OpGet(key))
	if err != nil {
		return nil, err
	}
	var intent UploadIntent
	revision, err := schema.DecodeOptionalValue(results[0], &intent)
	if err != nil {
		return nil, err
	}
	next, err := prepare(ctx, &intent)
	if err != nil || next == nil {
		return nil, err
	}
	store := clientv3.OpPut(key, schema.EncodeValue(intent))
	if intent.State == 0 {
		store = clientv3.OpDelete(key)
	}
	next.conditions, next.operations = append(next.conditions, kv.HasRevision(key, revision)), append(next.operations, store)
	return next, nil
}

func wrapUploadError(reference video.Reference, err error) error {
	if err != nil {
		return fmt.Errorf("upload %s of video %q: %w", reference.Version, reference.ID, err)
	}
	return nil
}

func (i *UploadIntent) checkPending() error {
	switch i.State {
	case UploadPending:
		return nil
	case UploadCommitted:
		return ErrUploadCommitted
	case UploadAborted:
		return ErrUploadAborted
	default:
		return fmt.Errorf("intent: %w", kv.ErrNotFound)
	}
}

// renew adds copies. It returns no change if an attempt with the same deadline has succeeded.
func (i *UploadIntent) renew(copies []video.Copy, deadline time.Time) (*change, error) {
	if err := i.checkPending(); err != nil {
		return nil, err
	}
	added := subtractCopies(copies, i.Copies)
	if len(added) == 0 && !i.Deadline.Before(deadline) {
		return nil, nil
	}
	i.Copies, i.Deadline = append(i.Copies, added...), deadline
	return &change{}, nil
}

// finish ends the intent and returns the change that retires all its copies except kept.
func (i *UploadIntent) finish(reference video.Reference, state UploadState, kept []video.Copy, now time.Time) *change {
	next := &change{}
	if unused := subtractCopies(i.Copies, kept); len(unused) > 0 {
		next.operations = append(next.operations, putRetirement(Retirement{Reference: reference, Copies: unused, NotBefore: now.Add(RetirementGrace)}))
	}
	*i = UploadIntent{State: state, Deadline: now.Add(intentRetention)}
	return next
}

func subtractCopies(copies, excluded []video.Copy) []video.Copy {
	return slices.DeleteFunc(slices.Clone(copies), func(candidate video.Copy) bool { return slices.Contains(excluded, candidate) })
}

// BeginUpload registers the copies that an upload is about to write.
func (c *Catalog) BeginUpload(ctx context.Context, reference video.Reference, copies []video.Copy) error {
	if err := video.ValidateStoredID(reference.ID); err != nil {
		return err
	} else if err := c.checkNewVersion(ctx, MarkerBatch{VideoID: reference.ID, OmitsWitnesses: true}); err != nil { // The commit would be refused too.
		return err
	}
	deadline := c.Now().Add(uploadTimeout)
	return c.updateIntent(kv.WithNewUploadHeader(ctx), reference, func(_ context.Context, intent *UploadIntent) (*change, error) {
		if intent.State == 0 {
			intent.State = UploadPending
		}
		return intent.renew(copies, deadline)
	})
}

// UpdateUpload renews the upload's deadline and adds copies, which may be empty or repeat earlier
// ones. A replacement copy must be added before it is written. It may return ErrUploadAborted.
func (c *Catalog) UpdateUpload(ctx context.Context, reference video.Reference, copies []video.Copy) error {
	deadline := c.Now().Add(uploadTimeout)
	return c.updateIntent(ctx, reference, func(_ context.Context, intent *UploadIntent) (*change, error) {
		return intent.renew(copies, deadline)
	})
}

// CommitOptions are applied in the transaction of a commit.
type CommitOptions struct {
	Precondition      video.Precondition
	RetainReplacedFor time.Duration
	// PublicPatterns are the patterns of video.PublicFiles.
	PublicPatterns []string
	// KeepsPublicPatterns takes them from the replaced version instead.
	KeepsPublicPatterns bool
	// Period, unless nil, has the bounds that replace the video's.
	Period *video.Period
	// MayHaveCommitted, unless nil, becomes true if a transaction is sent. Until then, no failure leaves the outcome unknown.
	MayHaveCommitted *bool
}

// CommitUploadWithOptions makes record, whose home copies are durable, the current version, and
// retires the upload's other copies. It retains and returns the version that it replaces, if any.
// After ErrUnavailable the outcome is unknown: commit again or call AbortUpload to resolve it.
func (c *Catalog) CommitUploadWithOptions(ctx context.Context, record *video.Record, options CommitOptions) (replaced *video.Record, err error) {
	if err := validateNewRecord(record); err != nil {
		return nil, err
	}
	if options.Period != nil && *options.Period != (video.Period{}) {
		if err := c.CheckUpgradeComplete(ctx); err != nil {
			return nil, err
		}
	}
	err = c.runConfirmed(ctx, record.ID, func(ctx context.Context) (err error) {
		replaced, err = c.commitUpload(ctx, record, options)
		if options.MayHaveCommitted != nil && getHistory(ctx).hasSentChange.Load() {
			*options.MayHaveCommitted = true
		}
		return err
	})
	return replaced, err
}

func (c *Catalog) commitUpload(ctx context.Context, record *video.Record, options CommitOptions) (replaced *video.Record, err error) {
	shard, receipt := c.getShard(record.ID), &Receipt{}
	var state *storedState
	var currentPatterns *VersionPatterns // nil unless IfPublicRevision applies
	finishIntent := func(ctx context.Context, intent *UploadIntent) (*change, error) {
		if receipt.Replaced = intent.Replaced; intent.State == UploadCommitted {
			return nil, nil
		}
		if err := intent.checkPending(); err != nil {
			return nil, err
		}
		if unregistered := subtractCopies(record.Homes[:], intent.Copies); len(unregistered) > 0 {
			return nil, fmt.Errorf("home copies %+v are not in the intent", unregistered)
		}
		upload := videostate.Upload{Record: *record, Period: options.Period, RetainReplacedFor: options.RetainReplacedFor}
		applied, err := state.prepareCommand(c.newCommand(ctx, upload, options.Precondition))
		if err != nil {
			return nil, err
		}
		next := applied.change
		next.operations = append(next.operations, intent.finish(record.Reference(), UploadCommitted, record.Homes[:], c.Now()).operations...)
		if currentPatterns != nil {
			if actual, expected := strconv.FormatInt(currentPatterns.GetRevision(), 10), options.Precondition.IfPublicRevision; actual != expected {
				return nil, fmt.Errorf("%w: the public files of video %q have revision %q, expected %.40q", video.ErrPreconditionFailed, record.ID, actual, expected)
			}
			next.conditions = append(next.conditions, currentPatterns.stored.areUnchanged(state.Current.Reference())...)
		}
		*record, receipt.RequiresRange = *applied.Current, next.markers.Markers[0].Availability != nil
		if getHistory(ctx).requiresRange = receipt.RequiresRange; applied.Replaced != nil {
			intent.Replaced = encodeWithoutReplicas(applied.Replaced)
			receipt.Replaced = intent.Replaced
		}
		if state.Current == nil || !options.KeepsPublicPatterns {
			next.operations = append(next.operations, putInitialPatterns(record, options.PublicPatterns)...)
		} else if err := shard.copyPublicPatterns(ctx, next, state.Current, record, &options); err != nil {
			return nil, err
		}
		if len(options.PublicPatterns) > 0 {
			next.markers.Markers = append(next.markers.Markers, newPatternMarkers(record.Reference(), options.PublicPatterns, patternOrder{Order: 1})...)
		}
		// The files of a first version without public files are all that there is to know about it.
		next.markers.OmitsWitnesses = state.Current == nil && state.GetLastOrder() == 0 && len(options.PublicPatterns) == 0
		return next, nil
	}
	prepareCommit := func(ctx context.Context) (next *change, err error) {
		// The intent is read last: if it is pending, state is not the result of this commit.
		state, err = shard.readInheritedState(ctx, record.ID)
		if currentPatterns = nil; err == nil && state.Current != nil && options.Precondition.IfPublicRevision != "" {
			currentPatterns = &VersionPatterns{Record: state.Current}
			currentPatterns.stored, err = shard.readPatterns(ctx, state.Current.Reference())
		}
		if err == nil {
			next, err = c.prepareIntent(ctx, record.Reference(), finishIntent)
		}
		receipt.Current = encodeWithoutReplicas(record)
		return next, err
	}
	if GetAttempt(ctx) == nil { // The intent is the receipt of a request with one attempt.
		err = shard.update(ctx, prepareCommit)
	} else {
		err = c.updateOnce(ctx, record.ID, receipt, prepareCommit)
	}
	if err != nil {
		return nil, wrapUploadError(record.Reference(), err)
	}
	return decodeOptionalRecord(record.ID, receipt.Replaced)
}

func validateNewRecord(record *video.Record) error {
	if !record.ExpiresAt.IsZero() {
		return fmt.Errorf("record of video %q has ExpiresAt %s, expected the zero time", record.ID, record.ExpiresAt)
	}
	for index, home := range record.Homes {
		isRepeated := slices.ContainsFunc(record.Homes[:index], func(other video.Copy) bool { return other.Node == home.Node })
		if home.Node == 0 || isRepeated || int(home.Fragment) != index || !home.Range.IsWhole() {
			return fmt.Errorf("record of video %q has Homes[%d] = %+v, expected a whole copy of fragment %d on a distinct node", record.ID, index, home, index)
		}
	}
	return video.ValidateStoredID(record.ID)
}

// AbortUpload retires the copies of a pending upload. It returns ErrUploadCommitted if a commit
// came first, so it is safe after a commit with an unknown outcome.
func (c *Catalog) AbortUpload(ctx context.Context, reference video.Reference) error {
	return c.updateIntent(ctx, reference, func(_ context.Context, intent *UploadIntent) (*change, error) {
		switch intent.State {
		case UploadPending:
			return intent.finish(reference, UploadAborted, nil, c.Now()), nil
		case UploadCommitted:
			return nil, ErrUploadCommitted
		default:
			return nil, nil
		}
	})
}

// ExpireUpload acts on an intent whose deadline is before now: it aborts a pending one and removes
// a finished one. It is safe at any time, so it needs no fence.
func (c *Catalog) ExpireUpload(ctx context.Context, reference video.Reference, now time.Time) error {
	return c.updateIntent(ctx, reference, func(_ context.Context, intent *UploadIntent) (*change, error) {
		switch {
		case intent.State == 0 || !intent.Deadline.Before(now):
			return nil, nil
		case intent.State == UploadPending:
			return intent.finish(reference, UploadAborted, nil, c.Now()), nil
		default:
			*intent = UploadIntent{}
			return &change{}, nil
		}
	})
}
