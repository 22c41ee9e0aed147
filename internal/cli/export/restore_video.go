package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

const keptAvailabilityReason = "the cluster has it with a withdrawal or a period that the export lacks, which is kept"

// videoRestore restores one record.
type videoRestore struct {
	*Restore
	exported *record
	// stored is the video of the cluster, or nil.
	stored *api.Video
	// restrictions are those of the ID in the cluster.
	restrictions *api.StoredRestrictions
	// applied is the state in the cluster, and expected that after this restore.
	applied, expected api.RestoreState
}

// restoreVideo keeps the restrictions of both the export and the cluster, because their order is unknown. Only a later record ends a restored delete.
func (r *Restore) restoreVideo(ctx context.Context, exported *record) (outcome, error) {
	stored, lookupErr := r.Client.GetVideo(ctx, exported.ID)
	if lookupErr != nil && !client.HasStatus(lookupErr, http.StatusNotFound) {
		return outcomeFailed, lookupErr
	}
	restrictions, err := readRestrictions(ctx, r.Client, exported.ID)
	if err != nil {
		return outcomeFailed, err
	}
	v := &videoRestore{Restore: r, exported: exported, stored: stored, restrictions: &restrictions, applied: restrictions.Restored}
	// A delete moves the retained versions to the trash, and a replacement retains another one.
	hasPurged, purgeErr := v.purgeVersions(ctx, restrictions.TrashedVersions)
	result, err := v.applyRecord(ctx, command.WasDeleted(lookupErr))
	if v.stored != stored && purgeErr == nil && len(exported.History.Purged) > 0 {
		if restrictions, purgeErr = readRestrictions(ctx, r.Client, exported.ID); purgeErr == nil {
			_, purgeErr = v.purgeVersions(ctx, restrictions.TrashedVersions)
		}
	}
	switch {
	case purgeErr != nil && result == outcomeFailed:
		return outcomeFailed, errors.Join(err, purgeErr)
	case purgeErr != nil:
		return outcomeFailed, purgeErr
	case hasPurged && result == outcomeUnchanged:
		return outcomeUpdated, err
	}
	return result, err
}

// purgeVersions destroys the retained and the trashed versions whose content the source has purged. trashed has the SHA-256 of the latter.
func (v *videoRestore) purgeVersions(ctx context.Context, trashed map[string]string) (hasPurged bool, _ error) {
	for version, digest := range trashed {
		if !slices.Contains(v.exported.History.Purged, digest) {
			continue
		} else if v.IsDryRun {
			return true, nil
		} else if _, err := v.Client.EraseVersion(ctx, v.exported.ID, version); err != nil {
			return false, fmt.Errorf("erase version %s from the trash, which the source has purged: %w", version, err)
		}
		hasPurged = true
	}
	if v.stored == nil || len(v.exported.History.Purged) == 0 {
		return hasPurged, nil
	}
	list, err := v.Client.ListVersions(ctx, v.exported.ID)
	if err != nil {
		return false, fmt.Errorf("list the versions, because the source has purged one: %w", err)
	}
	for _, version := range list.Versions {
		if version.Current || !slices.Contains(v.exported.History.Purged, version.SHA256) {
			continue
		} else if hasPurged = true; v.IsDryRun {
			break
		} else if _, err := v.Client.PurgeVersion(ctx, v.exported.ID, version.Version); err != nil {
			return false, fmt.Errorf("purge version %s, which the source has purged: %w", version.Version, err)
		}
	}
	return hasPurged, nil
}

// applyRecord takes whether the cluster has deleted the video of the ID.
func (v *videoRestore) applyRecord(ctx context.Context, wasDeleted bool) (outcome, error) {
	exported, stored, restrictions := v.exported, v.stored, v.restrictions
	isDeleted := !exported.DeletedAt.IsZero() || wasDeleted && !restrictions.IsDeleteRestored
	if order := exported.Orders.Availability; !isDeleted && restrictions.IsDeleteRestored && order > 0 && order < v.applied.DeleteOrder {
		if isDeleted = true; !v.IncludesDeleted {
			return outcomeFailed, errors.New("an earlier restore has applied a delete that is later than this record: pass --reimport to store it again")
		}
	}
	if order := exported.Orders.Delete; isDeleted && exported.DeletedAt.IsZero() && order > 0 && order != v.applied.DeleteOrder && !v.IncludesDeleted {
		return outcomeFailed, errors.New("both clusters have deleted it, and the source has stored it again since: pass --reimport to store it, or delete it on the source")
	}
	isOmitted := isDeleted && (!v.IncludesDeleted || exported.Size == 0)
	exported.restrictAvailability(video.Availability{IsWithdrawn: isDeleted && !isOmitted})
	v.expected = exported.getRestoreState(v.applied)
	switch {
	case isOmitted:
		return v.omitDeletedVideo(ctx, restrictions.IsDeleted)
	case v.hasContent() && v.hasDeletedVideo():
		return v.replaceDeletedVideo(ctx)
	case v.hasContent() && !isRestoring(stored):
		return v.updateVideo(ctx)
	case v.hasContent() && v.IsDryRun:
		return outcomeNew, nil
	case v.hasContent():
		return outcomeUpdated, v.applySettings(ctx)
	case stored != nil && slices.Contains(exported.History.Deleted, stored.SHA256):
		return v.replaceDeletedVideo(ctx)
	}
	return v.copyVideo(ctx, v.IncludesDeleted || restrictions.IsDeleteRestored)
}

func (v *videoRestore) hasContent() bool {
	return v.stored != nil && v.stored.SHA256 == v.exported.SHA256
}

// hasDeletedVideo reports whether the stored content may be from before a delete of the source that no restore has applied.
func (v *videoRestore) hasDeletedVideo() bool {
	history := &v.exported.History
	isUnapplied := v.applied.DeleteOrder < history.DeleteOrder || v.applied.IsDeletePending
	return isUnapplied && v.exported.DeletedAt.IsZero() && v.stored.Version != v.exported.Version && slices.Contains(history.Deleted, v.stored.SHA256)
}

// hasAppliedDelete reports whether a restore has completed the delete of order, so that any video is a client's later write.
func (v *videoRestore) hasAppliedDelete(order uint64) bool {
	return v.applied.DeleteOrder == order && !v.applied.IsDeletePending
}

func (v *videoRestore) copyVideo(ctx context.Context, mayFollowDelete bool) (outcome, error) {
	exported, replaced := v.exported, v.stored
	if replaced != nil && !v.Replaces {
		return outcomeFailed, v.refuseReplacement(ctx)
	} else if v.IsDryRun {
		return outcomeNew, nil
	}
	kept, err := v.storeKeptPeriod(ctx)
	if err != nil {
		return outcomeFailed, err
	}
	isMoreRestricted := replaced == nil && kept.Restricts(exported.getAvailability())
	exported.restrictAvailability(kept)
	options := client.UploadOptions{Precondition: client.Precondition{IfAbsent: true, IfNotDeleted: !mayFollowDelete}, SegmentBytes: exported.SegmentBytes, SourceName: exported.SourceName}
	if replaced != nil {
		options.Precondition = client.Precondition{IfVersion: replaced.Version}
	}
	mayInheritRestoringPeriod := replaced != nil && isRestoring(replaced) || replaced == nil && v.applied.DeleteOrder > 0
	if exported.isRestricted() || len(exported.PublicPatterns) > 0 || mayInheritRestoringPeriod {
		options.Period = api.RestoringPeriod
	}
	uploaded, err := v.uploadSource(ctx, exported, options)
	if isRefused := client.HasStatus(err, http.StatusUnsupportedMediaType) || client.HasStatus(err, http.StatusUnprocessableEntity); isRefused && options.Period.From.IsZero() {
		options.Period = api.RestoringPeriod // An earlier release may have accepted the source.
		uploaded, err = v.uploadSource(ctx, exported, options)
	}
	if v.stored = uploaded; err != nil {
		return outcomeFailed, err
	} else if !options.Period.From.IsZero() {
		err = v.applySettings(ctx)
	} else {
		_, err = v.addNewRestrictions(ctx)
	}
	if err == nil && isMoreRestricted {
		return outcomeOmitted, omission(keptAvailabilityReason)
	}
	return outcomeCopied, err
}

// storeKeptPeriod returns the availability that an upload would inherit. It stores the period, which api.RestoringPeriod overwrites.
func (v *videoRestore) storeKeptPeriod(ctx context.Context) (kept video.Availability, err error) {
	if v.stored != nil && isRestoring(v.stored) {
		return v.getKeptPeriod(), nil
	} else if v.stored == nil && v.applied.DeleteOrder > 0 {
		// This request ends the availability of a restored delete that has no video in the trash.
		if _, err := v.Client.AddRestrictions(ctx, v.exported.ID, api.Restrictions{Restored: v.applied}); err != nil {
			return kept, err
		} else if *v.restrictions, err = v.Client.GetRestrictions(ctx, v.exported.ID); err != nil {
			return kept, err
		}
	}
	if kept = getStoredAvailability(v.stored); v.stored == nil {
		kept = video.Availability{IsWithdrawn: v.restrictions.IsWithdrawn, Period: video.Period(v.restrictions.Period)}
		if kept.From.Equal(api.RestoringPeriod.From) {
			kept.Period = v.getKeptPeriod().Period
		}
	}
	if from, until := schema.EncodeTime(kept.From), schema.EncodeTime(kept.Until); from != v.applied.KeptFrom || until != v.applied.KeptUntil {
		v.applied.KeptFrom, v.applied.KeptUntil, v.expected.KeptFrom, v.expected.KeptUntil = from, until, from, until
		_, err = v.Client.AddRestrictions(ctx, v.exported.ID, api.Restrictions{Restored: v.applied})
	}
	return kept, err
}

func (v *videoRestore) getKeptPeriod() video.Availability {
	return video.Availability{Period: video.Period{From: schema.DecodeTime(v.applied.KeptFrom), Until: schema.DecodeTime(v.applied.KeptUntil)}}
}

// refuseReplacement applies the takedowns of the record if the cluster has an earlier version of its video, and withdraws that if the source has purged it.
func (v *videoRestore) refuseReplacement(ctx context.Context) (err error) {
	if history := &v.exported.History; slices.Contains(history.Purged, v.stored.SHA256) && history.containsDigest(v.stored.SHA256) {
		v.exported.IsWithdrawn = true
		v.expected = v.exported.getRestoreState(v.applied)
		_, err = v.addNewRestrictions(ctx)
		return errors.Join(fmt.Errorf("video %q already exists with content that the source has purged, so it is withdrawn: pass --replace to replace it, and then publish it", v.exported.ID), err)
	} else if slices.Contains(v.exported.History.Replaced, v.stored.SHA256) {
		_, err = v.addNewRestrictions(ctx)
	}
	return errors.Join(fmt.Errorf("video %q already exists with other content and was kept: pass --replace to replace it", v.exported.ID), err)
}

// replaceDeletedVideo takes a stored video that the source has deleted before it reused the ID. A replacement would keep its links valid.
func (v *videoRestore) replaceDeletedVideo(ctx context.Context) (outcome, error) {
	order := cmp.Or(v.exported.Orders.Delete, v.exported.Orders.Availability)
	if v.hasAppliedDelete(order) {
		return v.copyVideo(ctx, false)
	} else if v.IsDryRun {
		return outcomeNew, nil
	}
	deletion := *v
	deletion.exported, deletion.expected = &record{VideoSettings: api.VideoSettings{ID: v.exported.ID}}, api.RestoreState{DeleteOrder: order}
	if err := deletion.deleteVideo(ctx); err != nil {
		return outcomeFailed, err
	}
	v.stored, v.applied = nil, deletion.applied
	v.expected = v.exported.getRestoreState(v.applied)
	return v.copyVideo(ctx, true)
}

// omitDeletedVideo deletes any version of the export, unless a client has stored it after that delete. Other content gets only the hides.
func (v *videoRestore) omitDeletedVideo(ctx context.Context, isDeleteStored bool) (outcome, error) {
	exported := v.exported
	isExported := v.hasContent() || v.stored != nil && exported.History.containsDigest(v.stored.SHA256)
	isNewDelete := v.stored != nil && !v.hasAppliedDelete(v.expected.DeleteOrder)
	mayBeExported := !isExported && exported.Orders.Delete == 0 // A record of v0.8.0 has no history.
	var err error
	switch {
	case isNewDelete && (isExported || mayBeExported && v.Replaces):
		return outcomeDeleted, v.deleteVideo(ctx)
	case isNewDelete && mayBeExported:
		return outcomeFailed, fmt.Errorf("the export records the delete of video %q, which exists with other content and was kept: pass --replace to delete it", exported.ID)
	case v.stored == nil && !isDeleteStored:
		_, err = v.addRestrictions(ctx, api.RestoreState{})
	case v.stored != nil && !isExported:
		exported.IsWithdrawn, exported.Period = false, api.Period{}
		fallthrough
	default:
		_, err = v.addNewRestrictions(ctx)
	}
	switch {
	case err != nil:
		return outcomeFailed, err
	case isExported:
		return outcomeUnchanged, nil
	case exported.Size == 0:
		return "", nil
	case v.stored != nil:
		return outcomeOmitted, omission("it was deleted, and the cluster has another video with its ID, which is kept")
	}
	return outcomeOmitted, omission("it was deleted; pass --reimport to store it again")
}

// deleteVideo marks the delete as pending first, so that a later run completes it, and does not take it for a client's.
func (v *videoRestore) deleteVideo(ctx context.Context) error {
	v.expected.IsDeletePending = true
	if _, err := v.addNewRestrictions(ctx); err != nil || v.IsDryRun {
		return err
	}
	err := v.Client.DeleteVideoIf(ctx, v.exported.ID, client.Precondition{IfVersion: v.stored.Version})
	if client.HasStatus(err, http.StatusForbidden) {
		_, err = v.Client.AddRestrictions(ctx, v.exported.ID, api.Restrictions{IsWithdrawn: true, Restored: v.applied})
		return cmp.Or(err, errors.New("the export records its delete, but the token lacks the scope delete, so it is only withdrawn"))
	} else if err != nil {
		return err
	}
	v.stored, v.expected.IsDeletePending = nil, false
	_, err = v.addNewRestrictions(ctx)
	return err
}

// updateVideo takes a video that has the content already.
func (v *videoRestore) updateVideo(ctx context.Context) (outcome, error) {
	isChanged, err := v.addNewRestrictions(ctx)
	if err != nil || isChanged {
		return outcomeUpdated, err
	} else if getStoredAvailability(v.stored).Restricts(v.exported.getAvailability()) {
		return outcomeOmitted, omission(keptAvailabilityReason)
	}
	return outcomeUnchanged, nil
}

// addNewRestrictions skips those that a restore has applied, because a client may have ended them since.
func (v *videoRestore) addNewRestrictions(ctx context.Context) (isChanged bool, _ error) {
	if v.applied == v.expected {
		return false, nil
	}
	return v.addRestrictions(ctx, v.applied)
}

// addRestrictions omits the availability and the hides if skipped has their digests.
func (v *videoRestore) addRestrictions(ctx context.Context, skipped api.RestoreState) (isChanged bool, err error) {
	if v.IsDryRun || !v.exported.isRestricted() && v.applied == v.expected {
		return false, nil
	}
	files := &api.PublicFiles{}
	if v.exported.lacksExceptions() && v.hasContent() {
		if files, err = v.Client.GetPublicFiles(ctx, v.exported.ID); err != nil {
			return false, err
		}
	}
	restrictions := v.exported.getRestrictions(files.Unreferenced)
	if restrictions.Restored = v.expected; skipped.AvailabilityDigest != 0 && skipped.AvailabilityDigest == v.expected.AvailabilityDigest {
		restrictions.IsWithdrawn, restrictions.Period = false, api.Period{}
	}
	if skipped.HidesDigest == v.expected.HidesDigest {
		restrictions.Hides = nil
	}
	result, err := v.Client.AddRestrictions(ctx, v.exported.ID, restrictions)
	if err == nil {
		v.applied = v.expected
	}
	return result.IsChanged, err
}

// applySettings ends api.RestoringPeriod with its last request.
func (v *videoRestore) applySettings(ctx context.Context) error {
	exported := v.exported
	exported.restrictAvailability(v.getKeptPeriod())
	if _, err := v.addRestrictions(ctx, api.RestoreState{}); err != nil {
		return err
	}
	if len(exported.PublicPatterns) > 0 {
		update := api.PublicFilesUpdate{Patterns: exported.PublicPatterns, Additive: true, KeepHidden: true}
		if err := v.Client.UpdatePublicFiles(ctx, exported.ID, update, client.Precondition{IfVersion: v.stored.Version}); err != nil {
			return err
		}
	}
	_, err := v.Client.SetPeriod(ctx, exported.ID, exported.Period)
	return err
}
