package planner

import (
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// SelectTracked removes the references whose placements the planner does not hold.
func (p *Planner) SelectTracked(references []video.Reference) []video.Reference {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(references, func(reference video.Reference) bool {
		state := p.videos.byVersion[reference.Version]
		return state == nil || state.placement == nil
	})
}
