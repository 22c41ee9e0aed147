package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// SettingsID takes the place of the video ID for the writes of nodes and premieres, which are in shard 0.
const SettingsID = ""

// ErrRepeated means that another attempt of the request has stored its Receipt, which ResumeWrite returns.
var ErrRepeated = errors.New("another attempt of the request has been completed")

// Receipt is the result of a write, stored in the transaction with which the write takes effect.
type Receipt struct {
	// Response is the value of Attempt.SetResponse.
	Response []byte `cbor:",omitempty"`
	// BodyDigest is the value of Attempt.SetBodyDigest, or nil.
	BodyDigest *[sha256.Size]byte `cbor:",omitempty"`
	// Current and Replaced are the encoded records of an upload or a rollback.
	Current, Replaced []byte `cbor:",omitempty"`
	Purge             *Purge `cbor:",omitempty"`
	IsDelete          bool   `cbor:",omitempty"`
	IsFileEdit        bool   `cbor:",omitempty"`
	// RequiresRange means that the write has changed the availability.
	RequiresRange bool `cbor:",omitempty"`
	// HidingID identifies the video.Hiding of a hide during a rebuild.
	HidingID *uint64 `cbor:",omitempty"`
	// IsComplete means that no other transactions have to follow, and no marker but that of the request.
	IsComplete bool `cbor:",omitempty"`
}

// storedReceipt decodes as a finished UploadIntent, so every release expires it and omits it from backups.
type storedReceipt struct {
	State     UploadState
	Deadline  time.Time
	AttemptID uint64
	Receipt   Receipt
}

func (r *Receipt) setRecords(current, replaced *video.Record) {
	if r.Current, r.Replaced = encodeWithoutReplicas(current), nil; replaced != nil {
		r.Replaced = encodeWithoutReplicas(replaced)
	}
}

func encodeWithoutReplicas(record *video.Record) []byte { return NewRecordMarker(record).Record }

// DecodeRecords returns the version that the write made current and the one that it replaced. Either may be nil.
func (r *Receipt) DecodeRecords(id string) (current, replaced *video.Record, err error) {
	current, currentErr := decodeOptionalRecord(id, r.Current)
	replaced, err = decodeOptionalRecord(id, r.Replaced)
	return current, replaced, errors.Join(currentErr, err)
}

func decodeOptionalRecord(id string, encoded []byte) (*video.Record, error) {
	if encoded == nil {
		return nil, nil
	}
	record := &video.Record{}
	return record, schema.DecodeRecord(&mvccpb.KeyValue{Key: []byte(schema.CurrentPrefix + id), Value: encoded}, record)
}

// locateReceipt returns the shard and the key of the receipt of a write of id.
func (c *Catalog) locateReceipt(id string, attempt *Attempt) (*shard, string) {
	// ExpireUpload derives the shard from the ID in the key.
	if id == SettingsID {
		for number := 0; id == SettingsID || c.GetShardIndex(id) != 0; number++ {
			id = "~" + strconv.Itoa(number)
		}
	}
	return c.getShard(id), schema.FormatVersionKey(schema.UploadPrefix, video.Reference{ID: id, Version: attempt.requestID})
}

// readReceipt returns nil if there is none.
func (c *Catalog) readReceipt(ctx context.Context, id string, attempt *Attempt) (stored *storedReceipt, err error) {
	shard, key := c.locateReceipt(id, attempt)
	_, err = shard.ReadValue(ctx, key, &stored)
	return stored, err
}

// updateOnce is shard.update with an exact outcome: it returns nil only if the last change that prepare
// returned was applied, and calls prepare again only if that change was not. The change also stores
// receipt, as prepare left it. Of all attempts of one request, at most one succeeds, even with a nil
// change. The others return ErrRepeated, ErrOutcomeUnknown or the error of prepare.
func (c *Catalog) updateOnce(ctx context.Context, id string, receipt *Receipt, prepare func(context.Context) (*change, error)) error {
	attempt := GetAttempt(ctx)
	isRepeatable := attempt != nil
	if !isRepeatable {
		attempt = NewAttempt(video.NewVersion().String(), time.Time{})
	}
	shard, key := c.locateReceipt(id, attempt)
	var next, sent *change
	var isRefusal, isUsed bool
	err := shard.update(ctx, func(ctx context.Context) (_ *change, err error) {
		if sent != nil {
			if stored, err := c.readReceipt(ctx, id, attempt); err != nil || stored != nil && stored.AttemptID == attempt.id {
				return nil, err
			} else if stored != nil {
				return nil, ErrRepeated
			} else if err := c.checkUnusedRequest(ctx, id, attempt, isRefusal); err != nil {
				return nil, err
			}
		}
		// After an unknown outcome, the same change is sent until it is applied or rejected.
		if sent == nil || sent.wasRejected {
			if next, err = prepare(ctx); err != nil || next == nil && !isRepeatable {
				return nil, err
			} else if isRefusal = next == nil; isRefusal {
				next = &change{}
				if next.conditions, err = shard.checkSameCatalog(ctx, attempt); err != nil {
					return nil, err
				}
			}
			if err := c.checkEarlierAttempts(ctx, id, attempt); err != nil {
				return nil, err
			} else if isRepeatable {
				if isUsed = c.addUsedRequest(next, id, attempt, isRefusal); len(next.markers.Markers) > 0 {
					next.markers.Markers[0].Request = c.newUsedRequest(attempt)
				}
			}
			receipt.Response, receipt.BodyDigest = attempt.response, attempt.GetBodyDigest()
			stored := storedReceipt{State: UploadAborted, Deadline: c.Now().Add(intentRetention), AttemptID: attempt.id, Receipt: *receipt}
			next.conditions, next.operations = append(next.conditions, kv.HasRevision(key, 0)), append(next.operations, clientv3.OpPut(key, schema.EncodeValue(stored)))
		}
		attempt.mayHaveCommitted.Store(true)
		sent = &change{conditions: slices.Clip(next.conditions), operations: next.operations, markers: next.markers, changes: next.changes}
		return sent, nil
	})
	if err == nil && isUsed && len(next.markers.Markers) == 0 {
		c.setRequestMarker(id, attempt)
	}
	return err
}

// checkSameCatalog returns errHistoryChanged if the shard has lost its receipts since the attempt's ResumeWrite, and otherwise
// the conditions that it has not. The cause of a refusal may be the effect of another attempt, which only its receipt shows.
func (s *shard) checkSameCatalog(ctx context.Context, attempt *Attempt) ([]clientv3.Cmp, error) {
	before := attempt.catalogKeys.Load()
	if before == nil {
		return nil, nil
	}
	current, err := s.ReadKeys(ctx, schema.HistoryKey, schema.ShardCountKey)
	if err != nil {
		return nil, err
	}
	// An empty shard has no HistoryKey, like one that has never lost a commit.
	expected, isEmptied := history{id: string((*before)[schema.HistoryKey].GetValue())}, (*before)[schema.ShardCountKey] != nil && current[schema.ShardCountKey] == nil
	if isEmptied || string(current[schema.HistoryKey].GetValue()) != expected.id {
		return nil, errHistoryChanged
	}
	return append(current.AreUnchanged(schema.ShardCountKey), expected.isUnchanged()), nil
}

// RecordResponse stores the receipt of the Attempt in ctx for a write that was refused or is complete,
// so that no other attempt can take effect later.
func (c *Catalog) RecordResponse(ctx context.Context, id string) error {
	return c.updateOnce(ctx, id, &Receipt{IsComplete: true}, func(context.Context) (*change, error) { return nil, nil })
}

// ResumeWrite returns the receipt of the request whose Attempt is in ctx, or nil. It first repeats all
// that follows the commit, because the attempt that committed may have failed there.
func (c *Catalog) ResumeWrite(ctx context.Context, id string) (*Receipt, error) {
	var stored *storedReceipt
	shard, key := c.locateReceipt(id, GetAttempt(ctx))
	keys, err := shard.ReadKeys(ctx, key, schema.HistoryKey, schema.ShardCountKey)
	if err := cmp.Or(err, keys.DecodeValue(key, &stored)); err != nil {
		return nil, err
	} else if stored == nil {
		GetAttempt(ctx).catalogKeys.Store(&keys)
		return nil, nil
	} else if err := c.recordRetry(ctx, id, GetAttempt(ctx)); err != nil {
		return nil, err
	} else if stored.Receipt.IsComplete && getRequestMarker(ctx, id) == nil {
		return &stored.Receipt, nil
	}
	return &stored.Receipt, c.runConfirmed(ctx, id, func(ctx context.Context) error {
		if confirmed, err := c.readReceipt(ctx, id, GetAttempt(ctx)); err != nil {
			return err
		} else if confirmed == nil || confirmed.AttemptID != stored.AttemptID {
			return errHistoryChanged
		}
		return c.completeWrite(ctx, id, &stored.Receipt)
	})
}

// ResumeCommittedUpload is ResumeWrite for an upload that was committed, but whose receipt is gone. It returns
// ErrOutcomeUnknown unless a version of id outside the trash still has sourceDigest.
func (c *Catalog) ResumeCommittedUpload(ctx context.Context, id string, sourceDigest [sha256.Size]byte) (*Receipt, error) {
	receipt := &Receipt{}
	return receipt, c.runConfirmed(ctx, id, func(ctx context.Context) error {
		state, err := c.GetVideoState(ctx, id)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(state.Versions, func(version *VersionState) bool {
			return version.SHA256 == sourceDigest && version.GetCommitOrder() > state.TrashOrder
		})
		if index < 0 {
			return ErrOutcomeUnknown
		}
		receipt.setRecords(&state.Versions[index].Record, nil)
		return c.completeWrite(ctx, id, receipt)
	})
}

// completeWrite also repeats the markers, because a gateway of v0.7.0 stores a receipt without a pending write.
func (c *Catalog) completeWrite(ctx context.Context, id string, receipt *Receipt) (err error) {
	getHistory(ctx).requiresHideRange = receipt.IsFileEdit || receipt.HidingID != nil
	switch getHistory(ctx).requiresRange = receipt.IsDelete || receipt.Purge != nil || receipt.RequiresRange; {
	case receipt.IsComplete:
		return nil
	case receipt.IsDelete:
		ctx = bypassRebuildGate(ctx)
		err = c.completeDelete(ctx, id, c.needsNotices())
	case receipt.Purge != nil:
		err = c.resumePurge(ctx, id, receipt.Purge, c.needsNotices())
	case receipt.HidingID != nil:
		return c.completeHiding(ctx, id, *receipt.HidingID)
	case receipt.Current != nil:
		committed, _, err := receipt.DecodeRecords(id)
		if err != nil {
			return fmt.Errorf("receipt of video %q: %w", id, err)
		}
		return c.rewriteVersionMarkers(ctx, committed.Reference(), receipt.Replaced == nil)
	}
	if err != nil {
		return err
	}
	return c.rewriteMarkers(ctx, id)
}

// rewriteVersionMarkers writes the markers of the version that a write made current, or those of its removal.
func (c *Catalog) rewriteVersionMarkers(ctx context.Context, reference video.Reference, isFirst bool) error {
	if isFirst { // It precedes the markers, so that every later drain repeats them.
		if err := c.enableMarkerRepair(ctx, reference); err != nil {
			return err
		}
	}
	stored, err := c.getShard(reference.ID).readVersion(ctx, reference)
	if err == nil {
		if err = c.writeVersionMarkers(ctx, &stored.Record); stored.ExpiresAt.IsZero() {
			return err
		}
	}
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return err
	}
	return c.rewriteMarkers(ctx, reference.ID)
}

// UpdateSettings is updateOnce for a change of shard 0 that no other transaction follows.
func (c *Catalog) UpdateSettings(ctx context.Context, prepare func(context.Context) (*kv.Change, error)) error {
	return c.updateOnce(ctx, SettingsID, &Receipt{IsComplete: true}, func(ctx context.Context) (*change, error) {
		next, err := prepare(ctx)
		if next == nil {
			return nil, err
		}
		return &change{conditions: next.Conditions, operations: next.Operations}, err
	})
}
