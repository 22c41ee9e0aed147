package storage

import (
	"context"
	"fmt"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// handleDrainedNotice keeps the revision, so any later registration replaces the mode.
func (s *server) handleDrainedNotice(_ context.Context, notice *control.DrainedNotice) (*control.Empty, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.registration.Revision != notice.Revision {
		return nil, fmt.Errorf("%s has revision %d of its registration, expected %d", s.Name, s.registration.Revision, notice.Revision)
	}
	s.registration.Mode = cluster.ModeDrained
	s.markers.SetDrained(true)
	return &control.Empty{}, nil
}
