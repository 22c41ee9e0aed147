package server

import (
	"github.com/sovira/vodstore/internal/rpc/control"
)

// discard is a decision to start empty. It is recorded before the log is replaced, because after a
// crash an empty replica without its restart would count as a lost disk.
type discard struct {
	Configuration *control.ShardConfiguration `json:"configuration"`
	Restart       restart                     `json:"restart"`
}

// discardLog replaces the log by an empty one, and begins the history of next.
func (r *replica) discardLog(configuration *control.ShardConfiguration, next restart) error {
	own := r.getStatus()
	state := restart{Position: own.RestartPosition, HasOldDisks: own.HasOldDisks, IsEmptied: own.IsEmptied, Discard: &discard{configuration, next}}
	if err := r.writeState(unconfirmedSuffix, state, true); err != nil {
		return err
	}
	return r.completeDiscard(state.Discard)
}

func (r *replica) completeDiscard(pending *discard) error {
	r.committed = pending.Configuration
	if err := r.installFiles(nil, 0); err != nil {
		return err
	}
	return r.beginHistory(false, pending.Restart)
}

// resumeDiscard completes a discardLog that a crash has interrupted.
func (r *replica) resumeDiscard() error {
	var saved restart
	if r.readState(unconfirmedSuffix, &saved); saved.Discard == nil {
		return nil
	}
	return r.completeDiscard(saved.Discard)
}
