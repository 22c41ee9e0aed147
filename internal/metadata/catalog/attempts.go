package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// ErrOutcomeUnknown means that an attempt was refused because an earlier one may have taken effect without a Receipt.
var ErrOutcomeUnknown = errors.New("an earlier attempt of the request may have taken effect, and the cluster has no record of its result: check the state before you send a new request")

var errAgeUnknown = fmt.Errorf("%w: the gateway was paused, and cannot tell whether the request is older than the last change: repeat the request", kv.ErrUnavailable)

// Attempt is one transmission of a request that its client may repeat. It performs one write.
type Attempt struct {
	// requestID is the same in all attempts of a request, and id differs.
	requestID video.Version
	id        uint64
	// firstSentAt is the cluster's time before which no earlier attempt can have taken effect, or zero.
	firstSentAt time.Time
	// arrivedAt is the cluster's time from which this gateway may have held the attempt, or zero.
	arrivedAt time.Time
	// mayBeNewer means that both times include a pause of the gateway, which the attempt may have followed.
	mayBeNewer bool
	// receivedChallenge is the argument of RequireChallenge, or nil.
	receivedChallenge *string
	// catalogKeys has HistoryKey and ShardCountKey from the last ResumeWrite that found no receipt.
	catalogKeys      atomic.Pointer[kv.Snapshot]
	response         []byte
	bodyDigest       atomic.Pointer[[sha256.Size]byte]
	mayHaveCommitted *atomic.Bool
	// requestMarker has the request from the commit of its key under UsedRequestPrefix until a quorum has stored a marker with it.
	requestMarker atomic.Pointer[video.Marker]
	isKeyless     bool
}

// NewAttempt returns an attempt of the request that key identifies. firstSentAt is zero unless an earlier
// attempt is known.
func NewAttempt(key string, firstSentAt time.Time) *Attempt {
	return (&Attempt{firstSentAt: firstSentAt, mayHaveCommitted: &atomic.Bool{}}).DeriveAttempt(key)
}

// NewKeylessAttempt is for a resumable upload without an idempotency key. uploadPath identifies its request.
// No attempt has an age, so only a commit makes that request a used one.
func NewKeylessAttempt(uploadPath string) *Attempt {
	return (&Attempt{mayHaveCommitted: &atomic.Bool{}, isKeyless: true}).DeriveAttempt(uploadPath)
}

// DeriveAttempt returns the attempt of one of several writes of a request.
func (a *Attempt) DeriveAttempt(name string) *Attempt {
	if a == nil {
		return nil
	}
	digest := sha256.Sum256([]byte(a.requestID.String() + name))
	return &Attempt{
		requestID: video.Version(digest[:]), id: rand.Uint64(), firstSentAt: a.firstSentAt, arrivedAt: a.arrivedAt, mayBeNewer: a.mayBeNewer,
		mayHaveCommitted: a.mayHaveCommitted, isKeyless: a.isKeyless, receivedChallenge: a.receivedChallenge,
	}
}

// SetArrivalTime lets a first attempt notice a recovery that has dropped the receipt of its retry. Call it before DeriveAttempt.
func (a *Attempt) SetArrivalTime(arrivedAt time.Time) { a.arrivedAt = arrivedAt }

// MarkAgeUncertain makes a refusal for the attempt's age an ErrUnavailable, so that a retry with an exact age decides. Call it before DeriveAttempt.
func (a *Attempt) MarkAgeUncertain() { a.mayBeNewer = true }

// SetResponse sets Receipt.Response. Call it before the commit.
func (a *Attempt) SetResponse(response []byte) {
	if a != nil {
		a.response = response
	}
}

// SetBodyDigest sets Receipt.BodyDigest. Call it before the commit.
func (a *Attempt) SetBodyDigest(digest [sha256.Size]byte) { a.bodyDigest.Store(&digest) }

// GetBodyDigest returns nil before SetBodyDigest.
func (a *Attempt) GetBodyDigest() *[sha256.Size]byte { return a.bodyDigest.Load() }

// IsKeyless reports whether the attempt, which may be nil, is from NewKeylessAttempt.
func (a *Attempt) IsKeyless() bool { return a != nil && a.isKeyless }

// MayHaveCommitted reports whether the attempt has sent a commit.
func (a *Attempt) MayHaveCommitted() bool { return a.mayHaveCommitted.Load() }

type attemptContextKey struct{}

// WithAttempt returns the context for the write of attempt, which may be nil.
func WithAttempt(ctx context.Context, attempt *Attempt) context.Context {
	return context.WithValue(ctx, attemptContextKey{}, attempt)
}

// GetAttempt returns the attempt in ctx, or nil.
func GetAttempt(ctx context.Context) *Attempt {
	attempt, _ := ctx.Value(attemptContextKey{}).(*Attempt)
	return attempt
}

// checkEarlierAttempts returns nil if every earlier attempt that took effect has a receipt. A receipt expires,
// a recovery drops it, and no mirror copies it. Then only a video that is unchanged since, in a complete catalog, proves that none did.
func (c *Catalog) checkEarlierAttempts(ctx context.Context, id string, attempt *Attempt) error {
	if attempt == nil {
		return nil
	}
	since := cmp.Or(attempt.firstSentAt, attempt.arrivedAt).Add(-maxClusterTimeError)
	isFirst, recoveryLimit := attempt.firstSentAt.IsZero(), since
	if isFirst { // Only a recovery that has certainly followed its arrival counts, so that new writes succeed directly after one.
		if recoveryLimit = attempt.arrivedAt.Add(maxClusterTimeError); attempt.arrivedAt.IsZero() || c.Now().Before(recoveryLimit) {
			return nil
		}
	}
	shard, _ := c.locateReceipt(id, attempt)
	var fence cluster.Fence
	var site siteFence
	control, err := shard.ReadKeys(ctx, schema.FenceKey, schema.ReconcileKey, schema.SiteFenceKey)
	if err := cmp.Or(err, control.DecodeValue(schema.FenceKey, &fence), control.DecodeValue(schema.SiteFenceKey, &site)); err != nil {
		return err
	}
	// An incarnation is at least the Unix time at which it began. The commit follows within CallTimeout.
	isSameIncarnation := !registry.IsShardClosed(control) && int64(fence.Incarnation) < recoveryLimit.Unix()
	if !isSameIncarnation && !registry.IsShardClosed(control) { // The clock of the recovery's command may have been ahead.
		state, err := c.GetRebuildState(ctx)
		if err != nil {
			return err
		}
		isSameIncarnation = state.Incarnation == fence.Incarnation && !state.CompletedAt.IsZero() && state.CompletedAt.Before(recoveryLimit)
	}
	spansPromotion := !isFirst && id != SettingsID && !site.IsStandby && site.Since.After(since)
	hasAllReceipts := isSameIncarnation && !spansPromotion
	if age := c.Now().Sub(since); hasAllReceipts && (isFirst || age < intentRetention-kv.CallTimeout) {
		return nil
	}
	if id != SettingsID {
		states, err := shard.readVideoStates(ctx, []string{id})
		if errors.Is(err, registry.ErrRebuilding) {
			if hasAllReceipts { // Only takedowns have been committed since, and they commute.
				return nil
			}
		} else if err != nil || states[0].getLastWriteOrder() < schema.EncodeTime(since) {
			return err
		}
	}
	if stored, err := c.readReceipt(ctx, id, attempt); err != nil || stored != nil {
		return err
	} else if attempt.mayBeNewer {
		return errAgeUnknown
	}
	return ErrOutcomeUnknown
}

// getLastWriteOrder returns at least the cluster's time of the video's last write, in nanoseconds.
func (s *VideoState) getLastWriteOrder() uint64 {
	order := s.GetLastOrder()
	for _, version := range s.Versions {
		order = max(order, version.GetCommitOrder(), uint64(version.PatternOrder), version.Deletion.ChangeOrder)
	}
	if s.DenyList != nil {
		order = max(order, s.DenyList.ChangeOrder)
	}
	for _, removalOrder := range s.RemovalOrders {
		order = max(order, removalOrder)
	}
	return order
}
