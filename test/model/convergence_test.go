package model_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const checkInterval = 2 * time.Second

// waitAndCheck checks all answers periodically until isDone returns true or timeout has passed.
func (s *simulation) waitAndCheck(timeout time.Duration, isDone func() bool) bool {
	for deadline, round := time.Now().Add(timeout), 0; !isDone(); round++ {
		if !time.Now().Before(deadline) || s.getViolation() != "" {
			return false
		}
		time.Sleep(min(checkInterval, time.Until(deadline)))
		s.checkAllAnswers(round)
	}
	return true
}

// checkConvergence ends all faults but a wrong clock, and requires the cluster to finish its work within timeout.
func (s *simulation) checkConvergence(timeout time.Duration) {
	s.isHookDown.Store(false)
	s.fleet.responseDelay.Store(0)
	for _, node := range s.fleet.nodes { // A real node notices by itself that a forced recovery lost its registration.
		if stored, _ := s.gateways[0].catalog.GetNode(s.t.Context(), node.Name); stored.ID != node.id {
			node.stop()
		}
	}
	var err error
	if !s.waitAndCheck(timeout, func() bool {
		s.startStorageNodes(s.fleet.listNodes(false)...)
		if err = errors.New("the catalog does not answer"); s.availableAt.IsZero() {
			s.declareDestroyedNodesLost()
		} else {
			s.removeRestoredRegistrations()
			err = cmp.Or(s.compareFilesWithRecords(), s.checkPurgeHookCalls(), s.checkStatus())
		}
		return err == nil
	}) {
		s.reportViolation("no convergence within %s: %v", timeout, err)
	}
}

// declareDestroyedNodesLost is the operator's part of a recovery.
func (s *simulation) declareDestroyedNodesLost() {
	store := s.gateways[0].catalog
	state, err := store.GetRebuildState(s.t.Context())
	require.NoError(s.t, err)
	names := slices.DeleteFunc(state.ListAwaitedNodes(), func(name string) bool {
		return !slices.Contains(slices.Concat(s.fleet.removedNames, s.fleet.wipedNames), name)
	})
	if len(names) > 0 {
		s.logEvent("declaring %v lost: %v", names, store.DeclareNodesLost(s.t.Context(), names))
	}
}

// removeRestoredRegistrations drains and removes again the nodes that a recovery has brought back into
// the registry. The operator must do so if they are the majority, which looks like a partition.
func (s *simulation) removeRestoredRegistrations() {
	if len(s.fleet.removedNames) <= len(s.fleet.nodes) {
		return
	}
	store, ctx := s.gateways[0].catalog, s.t.Context()
	for _, name := range s.fleet.removedNames {
		switch stored, _ := store.GetNode(ctx, name); stored.Mode {
		case cluster.ModeActive:
			s.setNodeMode(name, cluster.ModeDraining)
		case cluster.ModeDrained:
			require.NoError(s.t, store.RemoveNode(ctx, name, func(cluster.Node) error { return nil }))
		}
	}
}

func (s *simulation) compareFilesWithRecords() (err error) {
	for _, model := range s.videos {
		for index, uploaded := range model.versions {
			if err := s.compareFilesWithRecord(uploaded); err != nil {
				return fmt.Errorf("v%d of video %s: %w", index, model.id, err)
			}
		}
	}
	return nil
}

func (s *simulation) compareFilesWithRecord(uploaded *uploadedVersion) error {
	var recorded []video.Copy
	switch placement, err := s.gateways[0].catalog.GetStoredVersion(s.t.Context(), uploaded.Reference()); {
	case err == nil:
		recorded = placement.ListCopies()
	case !errors.Is(err, kv.ErrNotFound):
		return err
	case uploaded.mayBeAmbiguous:
		return nil
	}
	s.fleet.mutex.Lock()
	defer s.fleet.mutex.Unlock()
	for _, expected := range recorded {
		if s.fleet.findHolder(uploaded.Version, expected) == nil {
			return fmt.Errorf("the recorded copy %+v does not exist", expected)
		}
	}
	for _, node := range s.fleet.nodes {
		for key, stored := range node.files {
			if key.Version == uploaded.Version && !slices.Contains(recorded, stored) {
				return fmt.Errorf("%s has the unrecorded file %s", node.Name, key)
			}
		}
	}
	return nil
}

func (s *simulation) checkPurgeHookCalls() (err error) {
	for _, model := range s.videos {
		model.update(func() {
			if model.purgeHookCalledAt.Before(model.takenDownAt) {
				err = fmt.Errorf("the purge hook was not called after the takedown of video %s at %s", model.id, model.takenDownAt.Sub(s.startedAt))
			}
		})
	}
	return err
}

func (s *simulation) checkStatus() error {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	status, err := control.GetStatus.Call(ctx, s.network.NewClient(), s.controller.Address, &control.Empty{})
	if err != nil {
		return err
	} else if status.Garbage.DeletionSuspended {
		return errors.New("deletion is suspended")
	}
	var reported, expected []string
	for _, condition := range status.Health.Conditions {
		if strings.Contains(condition.Message, "clock") {
			reported = condition.Nodes
		}
	}
	if name := s.wrongClock.Load().nodeName; name != "" && !slices.Contains(s.fleet.removedNames, name) {
		expected = []string{name}
	}
	if !slices.Equal(reported, expected) {
		return fmt.Errorf("health reports wrong clocks on %v, expected %v", reported, expected)
	}
	return nil
}
