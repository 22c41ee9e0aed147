package service

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const damageQueryTimeout = 5 * time.Second

// CheckReadable fails with 409 if the current version has lost too many fragments, and with 503 during an outage. It reads
// the smallest object past every cache, and all objects if readsAll or if the damage that the nodes know may exceed the redundancy.
func (s *Service) CheckReadable(unbounded context.Context, id string, readsAll bool) error {
	ctx, cancel := context.WithTimeout(unbounded, fileListingTimeout)
	defer cancel()
	placement, _, err := s.Catalog.GetCurrentPatterns(ctx, id)
	if err != nil {
		return err
	} else if err := s.Nodes.WaitUntilLoaded(ctx); err != nil {
		return err
	}
	err = s.repeatAfterMove(ctx, placement, func(placement *video.Placement) error { return s.readObjects(ctx, placement, false) })
	if err == nil && (readsAll || s.hasExcessiveDamage(ctx, placement)) {
		err = s.repeatAfterMove(unbounded, placement, func(placement *video.Placement) error { return s.readObjects(unbounded, placement, true) })
	}
	if errors.Is(err, fetch.ErrFragmentsLost) {
		return api.NewProblem(http.StatusConflict, "video %q cannot be read: %s", id, err)
	}
	return err
}

// hasExcessiveDamage reports whether a home is known to be damaged, and under video.DataFragments confirm theirs. The nodes read no disk for that.
func (s *Service) hasExcessiveDamage(ctx context.Context, placement *video.Placement) (hasDamage bool) {
	ctx, cancel := context.WithTimeout(ctx, damageQueryTimeout)
	defer cancel()
	nodes, results := s.Nodes.Load().Nodes, make(chan *control.VerifyCopyResult, video.TotalFragments)
	for _, home := range placement.Homes {
		go func() {
			var result *control.VerifyCopyResult // It stays nil for a node that does not answer.
			if index := slices.IndexFunc(nodes, func(node cluster.Node) bool { return node.Role == cluster.RoleStorage && node.ID == home.Node }); index >= 0 {
				request := &control.VerifyRequest{Key: home.Key(placement.Version), PresenceOnly: true, IndexOnly: true}
				result, _ = control.VerifyCopy.CallNode(ctx, s.Uploader.Client, home.Node, nodes[index].Address, request)
			}
			results <- result
		}()
	}
	intactCount := 0
	for range placement.Homes {
		if result := <-results; result == nil || result.Missing {
			continue
		} else if result.Problem != "" {
			hasDamage = true
		} else if intactCount++; intactCount == video.DataFragments {
			return false
		}
	}
	return hasDamage
}

// readObjects reads only the smallest unless readsAll.
func (s *Service) readObjects(ctx context.Context, placement *video.Placement, readsAll bool) error {
	priority := fetch.Priority{Background: true, Download: true}
	layout, err := s.Reader.ReadManifest(ctx, placement, priority)
	if err != nil {
		return err
	}
	objects, smallestIndex := layout.Manifest.Objects, 0
	for index, object := range objects {
		if object.Size < objects[smallestIndex].Size {
			smallestIndex = index
		}
	}
	for index := range objects {
		if !readsAll && index != smallestIndex {
			continue
		}
		object, err := s.Reader.ReadObject(ctx, placement, layout, index, priority)
		if err != nil {
			return err
		}
		object.Release()
	}
	return nil
}
