package service

import (
	"context"
	"errors"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
)

// CheckReadable fails with 409 if the current version has lost too many fragments, and with 503 during an outage. It reads the smallest object, past every cache.
func (s *Service) CheckReadable(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, fileListingTimeout)
	defer cancel()
	placement, _, err := s.Catalog.GetCurrentPatterns(ctx, id)
	if err != nil {
		return err
	} else if err := s.Nodes.WaitUntilLoaded(ctx); err != nil {
		return err
	}
	err = s.repeatAfterMove(ctx, placement, func(placement *video.Placement) error { return s.readSmallestObject(ctx, placement) })
	if errors.Is(err, fetch.ErrFragmentsLost) {
		return api.NewProblem(http.StatusConflict, "video %q cannot be read: %s", id, err)
	}
	return err
}

func (s *Service) readSmallestObject(ctx context.Context, placement *video.Placement) error {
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
	object, err := s.Reader.ReadObject(ctx, placement, layout, smallestIndex, priority)
	if err == nil {
		object.Release()
	}
	return err
}
