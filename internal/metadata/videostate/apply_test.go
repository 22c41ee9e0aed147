package videostate_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const retention = 1000 * time.Hour

// uploadedVersion is what the reference model knows of a version. It uses no orders.
type uploadedVersion struct {
	version   video.Version
	createdAt time.Time
	video     *modelVideo
	isRemoved bool
}

// modelVideo is the versions from a first upload on.
type modelVideo struct {
	current             *uploadedVersion
	availability        video.Availability
	isTrashed, isErased bool
}

type history struct {
	*testing.T
	random   *rand.Rand
	state    videostate.State
	now      time.Time
	live     *modelVideo
	versions []*uploadedVersion
	deleted  []*modelVideo // in the order of their deletes
	// highestOrder is that of the last marker that has made a version current or deleted the video.
	highestOrder uint64
}

// applyAction uses a clock that is off by up to an hour, and checks what holds for every command.
func (h *history) applyAction(action videostate.Action) (videostate.Events, error) {
	h.now = h.now.Add(time.Duration(h.random.IntN(3)) * time.Second)
	command := videostate.Command{Action: action, Now: h.drawClock(), NeedsNotices: true, Actor: video.Actor{TokenName: "script"}}
	before := cloneState(h.state)
	next, result, events, err := videostate.Apply(h.state, command)
	require.Equal(h, before, h.state, "Apply has modified its argument")
	repeated, repeatedResult, repeatedEvents, _ := videostate.Apply(before, command)
	require.Equal(h, []any{next, result, events}, []any{repeated, repeatedResult, repeatedEvents})
	if len(events.Changes) == 0 {
		require.Equal(h, before, next)
		require.Zero(h, events)
		return events, err
	}
	require.NoError(h, err)
	require.NotEmpty(h, events.Markers)
	require.Equal(h, "script", events.Changes[0].Actor.TokenName)
	if repeated, isDelete := action.(videostate.Delete); isDelete && h.live == nil && !repeated.MayLackVersions {
		require.Equal(h, before.Deletions, next.Deletions, "it changes only the entries of the trash")
	} else if _, isRemoval := action.(videostate.Remove); !isRemoval {
		order := events.Markers[len(events.Markers)-1].CommitOrder
		require.GreaterOrEqual(h, order, h.highestOrder)
		require.True(h, next.Current == nil || order > h.highestOrder && order == next.Current.GetCommitOrder())
		h.highestOrder = order
	}
	h.state = next
	return events, nil
}

func (h *history) drawClock() time.Time {
	return h.now.Add([]time.Duration{0, 0, 0, time.Hour, -time.Hour}[h.random.IntN(5)])
}

func cloneState(state videostate.State) videostate.State {
	if state.Retained = slices.Clone(state.Retained); state.Current != nil {
		state.Current = new(*state.Current)
	}
	for index, record := range state.Retained {
		state.Retained[index] = new(*record)
	}
	return state
}

func (h *history) uploadVersion() {
	upload := videostate.Upload{Record: video.Record{ID: "pilot", Version: video.Version{byte(len(h.versions) + 1)}, CreatedAt: h.drawClock()}, RetainReplacedFor: retention}
	if h.live == nil {
		h.live = &modelVideo{}
		for _, deleted := range h.deleted {
			if deleted.isTrashed && !deleted.isErased && !deleted.current.isRemoved {
				h.live.availability = deleted.availability
			}
		}
	}
	if h.random.IntN(4) == 0 {
		upload.Period = &video.Period{From: h.now.Add(time.Hour)}
		h.live.availability.Period = *upload.Period
	}
	_, err := h.applyAction(upload)
	require.NoError(h, err)
	h.live.current = &uploadedVersion{version: upload.Record.Version, createdAt: h.state.Current.CreatedAt, video: h.live}
	h.versions = append(h.versions, h.live.current)
}

func (h *history) deleteVideo() {
	action := videostate.Delete{TrashRetention: retention * time.Duration(min(1, h.random.IntN(6))), MayLackVersions: h.random.IntN(2) == 0}
	events, err := h.applyAction(action)
	require.NoError(h, err)
	isRecorded := h.live != nil || action.MayLackVersions
	hasTrash := slices.ContainsFunc(h.deleted, func(deleted *modelVideo) bool {
		return deleted.isTrashed && !deleted.isErased && !deleted.current.isRemoved
	})
	require.True(h, isRecorded == (len(events.Changes) > 0) || hasTrash && !isRecorded) // A repetition with an earlier time adds nothing.
	if h.live != nil {
		require.Equal(h, videostate.EventVideoDeleted, events.Markers[len(events.Markers)-1].Notice.Event)
		require.Equal(h, action.TrashRetention == 0, len(events.Removals) > 0, "only a delete without the trash destroys files")
		h.live.isTrashed, h.live.current.isRemoved, h.deleted = true, action.TrashRetention == 0, append(h.deleted, h.live)
	}
	for _, uploaded := range h.versions {
		uploaded.video.isErased = uploaded.video.isErased || action.TrashRetention == 0 && isRecorded
	}
	h.live = nil
}

func (h *history) undeleteVersion(target *uploadedVersion) {
	switch _, err := h.applyAction(videostate.Undelete{Version: target.version}); {
	case h.live != nil:
		require.ErrorIs(h, err, videostate.ErrIDInUse)
	case target.isRemoved || target.video.isErased || target.video.current != target:
		require.ErrorIs(h, err, videostate.ErrNotFound)
	default:
		require.NoError(h, err)
		h.live, target.video.isTrashed = target.video, false
	}
}

func (h *history) rollBackVersion(target *uploadedVersion) {
	_, err := h.applyAction(videostate.Rollback{Version: target.version, RetainReplacedFor: retention})
	require.Equal(h, target.isRemoved || target.video != h.live, errors.Is(err, videostate.ErrNotFound))
	if err == nil {
		h.live.current = target
	}
}

func (h *history) toggleWithdrawal() {
	if h.live == nil {
		_, err := h.applyAction(videostate.SetAvailability{})
		require.ErrorIs(h, err, videostate.ErrNotFound)
		return
	}
	h.live.availability.IsWithdrawn = !h.live.availability.IsWithdrawn
	events, err := h.applyAction(videostate.SetAvailability{Availability: h.live.availability})
	require.NoError(h, err)
	require.Equal(h, h.live.availability.IsWithdrawn, events.Markers[0].Notice != nil)
	require.Equal(h, h.live.availability.IsWithdrawn, events.RestrictionOrder > 0)
	require.Equal(h, h.state.Current.GetCommitOrder(), events.RestrictionOrder+events.ExtensionOrder)
}

func (h *history) removeVersion(target *uploadedVersion) {
	if record := h.state.FindRetained(target.version); record != nil {
		events, err := h.applyAction(videostate.Remove{Operation: videostate.OperationExpire, Records: []*video.Record{record}})
		require.NoError(h, err)
		require.Len(h, events.Removals, 1)
		target.isRemoved = true
	}
}

// moveFragments raises the generations, as the controller does outside of Apply.
func (h *history) moveFragments() {
	h.state = cloneState(h.state)
	for _, record := range append(slices.Clip(h.state.Retained), h.state.Current) {
		if record != nil && (record.ExpiresAt.IsZero() || !h.state.IsErased(record)) {
			record.Generation += uint64(h.random.IntN(1000))
		}
	}
}

func (h *history) compareWithModel() {
	require.Equal(h, h.live == nil, h.state.Current == nil)
	if h.live != nil {
		require.Equal(h, h.live.current.version, h.state.Current.Version)
		require.Equal(h, h.live.availability, h.state.Current.Availability)
	}
	for index, uploaded := range h.versions {
		require.Equal(h, uploaded.video == h.live, h.state.AcceptsLink(uploaded.createdAt), "link of version %d", index)
		record := h.state.FindRetained(uploaded.version)
		require.Equal(h, uploaded.isRemoved || h.live != nil && h.live.current == uploaded, record == nil, "version %d", index)
		if record != nil {
			require.Equal(h, uploaded.video.isErased, h.state.IsErased(record), "version %d", index)
			require.Equal(h, uploaded.video.isTrashed && !uploaded.video.isErased, h.state.IsTrashed(record), "version %d", index)
		}
	}
}

func TestRandomCommandsMatchTheModel(t *testing.T) {
	for seed := range uint64(500) {
		h := &history{T: t, random: rand.New(rand.NewPCG(seed, 0)), state: videostate.State{ID: "pilot"}, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
		h.uploadVersion()
		for range 40 {
			switch target := h.versions[h.random.IntN(len(h.versions))]; h.random.IntN(10) {
			case 0, 1:
				h.uploadVersion()
			case 2, 3:
				h.deleteVideo()
			case 4, 5:
				h.undeleteVersion(target.video.current)
				h.undeleteVersion(target)
			case 6:
				h.rollBackVersion(target)
			case 7:
				h.toggleWithdrawal()
			case 8:
				h.removeVersion(target)
			default:
				h.moveFragments()
			}
			h.compareWithModel()
		}
	}
}

func TestLinksOutlastManyUndeletes(t *testing.T) {
	h := &history{T: t, random: rand.New(rand.NewPCG(1, 0)), state: videostate.State{ID: "pilot"}, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	moveToTrash := func() {
		_, err := h.applyAction(videostate.Delete{TrashRetention: retention})
		require.NoError(t, err)
		h.live.isTrashed, h.deleted, h.live = true, append(h.deleted, h.live), nil
	}
	for range 12 {
		h.uploadVersion()
		restored := h.live.current
		moveToTrash()
		h.uploadVersion()
		moveToTrash()
		h.undeleteVersion(restored)
		h.compareWithModel()
	}
}

func TestExpiredDeleteCannotBeUndone(t *testing.T) {
	now, record := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), video.Record{ID: "pilot", Version: video.Version{1}}
	state, _, _, err := videostate.Apply(videostate.State{ID: "pilot", Current: &record}, videostate.Command{Action: videostate.Delete{TrashRetention: time.Hour}, Now: now})
	require.NoError(t, err)
	_, _, _, err = videostate.Apply(state, videostate.Command{Action: videostate.Undelete{Version: record.Version}, Now: now.Add(time.Hour + 1)})
	require.ErrorIs(t, err, videostate.ErrNotFound)
}
