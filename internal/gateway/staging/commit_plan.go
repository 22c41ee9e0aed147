package staging

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
)

// commitPlan is one attempt of a commit, derived from one view.
type commitPlan struct {
	// refusal, unless nil, ends the commit.
	refusal error
	upload  ingest.Request
	// next has the objects with their present extents.
	next *snapshot
	// lastChangedAt is the time of the last write or delete that next includes, or zero.
	lastChangedAt time.Time
	// unchanged is the current version if it has the objects and the entry of next. foreignVideo is that version if it has no keys here.
	unchanged, foreignVideo *video.Placement
	// releases precede the snapshot in its pack. The release of a later one could not tell that the replaced commit has succeeded.
	releases []operation
	// trashedVideo is nil unless next may include remaining objects of a video in the trash.
	trashedVideo *trashedVideo
	// checkWithdrawal returns an error if a later view forbids the commit of the logged snapshot.
	checkWithdrawal func(v *view, prepared *snapshot) error
}

func (v *view) newCommitPlan(d directory, next *snapshot) *commitPlan {
	plan := &commitPlan{upload: ingest.Request{ID: d.videoID, Precondition: v.getPrecondition()}, next: next}
	if next.OrderLimit = plan.upload.Precondition.IfOrderBelow; v.hasForeignVideo() {
		plan.foreignVideo = v.Current
	}
	return plan
}

// listOperations returns those that log the snapshot of the plan.
func (p *commitPlan) listOperations(prepared *snapshot) []operation {
	return append(slices.Clip(p.releases), operation{Kind: prepareCommit, Snapshot: prepared})
}

func (v *view) planFileCommit(d directory, object *Object, checkView viewCheck) *commitPlan {
	plan := v.newCommitPlan(d, &snapshot{Position: v.Position, Objects: []*Object{object}, EntryKeys: []string{object.Key}})
	if v.isCurrent && !v.committed.IsReleased {
		plan.releases = []operation{{Kind: releaseSnapshot, Version: v.committed.Version}}
	}
	if checkView != nil {
		plan.refusal = checkView(v, object)
	}
	plan.checkWithdrawal = func(v *view, _ *snapshot) error {
		if object.UploadID != "" && v.findUpload(object.Key, object.UploadID) == nil {
			return fmt.Errorf("%w: multipart upload %s has ended during its completion", video.ErrPreconditionFailed, object.UploadID)
		}
		return nil
	}
	return plan
}

func (v *view) planPrefixCommit(d directory, request api.CommitRequest, baseline commitBaseline, now time.Time) *commitPlan {
	plan := v.newCommitPlan(d, &snapshot{Position: v.Position, Objects: v.listObjects(), Entry: v.selectEntry(d, request.Entry)})
	plan.upload.EntryPath, plan.upload.PublicPatterns, plan.upload.KeepsPublicPatterns = plan.next.Entry, request.Public, len(request.Public) == 0
	changes, losses := v.listChanges(), v.listLostWrites()
	hasChanges := len(changes) > 0
	for _, change := range changes {
		if change.ModifiedAt.After(plan.lastChangedAt) {
			plan.lastChangedAt = change.ModifiedAt
		}
	}
	switch {
	case baseline.isWithdrawn(v):
		plan.refusal = newWithdrawalProblem(d)
	case len(losses) > 0:
		plan.refusal = newLostWriteProblem(d, losses)
	case !slices.ContainsFunc(plan.next.Objects, (*Object).isFile):
		plan.refusal = api.NewProblem(http.StatusNotFound, "bucket %q has no object under %q", d.bucket, d.root)
	case v.isTrashed() && !hasChanges:
		plan.refusal = api.NewProblem(http.StatusNotFound, "bucket %q has no new object under %q, whose video is in the trash: undelete it, or write its entry again", d.bucket, d.root)
	case v.isTrashed():
		plan.trashedVideo = v.newTrashedVideo(path.Join(d.root, request.Entry), now)
	case v.isCurrent && !hasChanges && plan.next.Entry == v.committed.Entry:
		plan.unchanged = v.Current
	}
	plan.checkWithdrawal = func(v *view, prepared *snapshot) error {
		// An empty log is erased, and the next one starts later.
		if baseline.isWithdrawn(v) || max(v.Start, v.DiscardedAt) > prepared.Position || v.lacksAnyKey(prepared.EntryKeys) || v.lacksContent(prepared, nil) {
			return newWithdrawalProblem(d)
		} else if losses := v.listLostWrites(); len(losses) > 0 {
			return newLostWriteProblem(d, losses)
		}
		return nil
	}
	return plan
}

// selectEntry returns requested, or else the entry of the directory's last commit while its object exists.
func (v *view) selectEntry(d directory, requested string) string {
	if requested != "" {
		return path.Clean(requested)
	}
	previous := v.committed
	if released := v.listLaterSnapshots(true); !v.isCurrent && !v.isTrashed() && len(released) > 0 {
		previous = released[len(released)-1]
	}
	if v.findObject(d.root+previous.Entry) == nil {
		return ""
	}
	return previous.Entry
}

func newWithdrawalProblem(d directory) error {
	return api.NewProblem(http.StatusConflict, "video %q or its objects under %q were deleted or discarded during their commit, which has changed nothing", d.videoID, d.root)
}

// commitBaseline is a directory at the arrival of a commit. No attempt of that commit may follow a later takedown.
type commitBaseline struct {
	deletionOrder uint64
	position      position
	hasObjects    bool
	hasMedia      bool
	playlistKeys  []string
}

func (v *view) newCommitBaseline() commitBaseline {
	baseline := commitBaseline{deletionOrder: v.DeletionOrder, position: v.Position, hasMedia: v.hasObject((*Object).isMediaOrPlaylist, nil)}
	for _, object := range v.listObjects() {
		baseline.hasObjects = true
		if object.isPlaylist() {
			baseline.playlistKeys = append(baseline.playlistKeys, object.Key)
		}
	}
	return baseline
}

func (b commitBaseline) isWithdrawn(v *view) bool {
	hasLostMedia := b.hasMedia && !v.hasObject((*Object).isMediaOrPlaylist, nil)
	return v.DeletionOrder != b.deletionOrder || hasLostMedia || b.hasObjects && (max(v.Start, v.DiscardedAt) > b.position || v.lacksAnyKey(b.playlistKeys) || v.isEmpty())
}

func (v *view) lacksAnyKey(keys []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return v.findObject(key) == nil })
}
