package health

import (
	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// CopyStates holds the known states of one version's copies. Its keys have no range.
type CopyStates map[video.Copy]api.CopyState

// Get returns the state of target, or "" if it is not known.
func (s CopyStates) Get(target video.Copy) api.CopyState {
	return s[omitObjects(target)]
}

func omitObjects(stored video.Copy) video.Copy {
	return video.Copy{Node: stored.Node, Fragment: stored.Fragment, ID: stored.ID}
}

// Set records the state of target.
func (s *CopyStates) Set(target video.Copy, state api.CopyState) {
	if *s == nil {
		*s = CopyStates{}
	}
	(*s)[omitObjects(target)] = state
}

// IsBad reports whether target is known to be corrupt or missing.
func (s CopyStates) IsBad(target video.Copy) bool { return IsBadState(s.Get(target)) }

// IsBadState reports whether a copy in state has to be replaced.
func IsBadState(state api.CopyState) bool {
	return state == api.CopyCorrupt || state == api.CopyMissing
}
