package controller

import (
	"context"
	"errors"
	"time"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// A premiere is resolved until premiereTail after its ramp, and removed after premiereRetention.
	premiereTail      = 6 * time.Hour
	premiereRetention = 7 * 24 * time.Hour
)

func (l *leader) runPremiereLoader(ctx context.Context) {
	wait.Repeat(ctx, pollInterval, func() { l.logFailure(ctx, "loading premieres", l.loadPremieres(ctx)) })
}

func (l *leader) loadPremieres(ctx context.Context) error {
	var announced []video.Premiere
	err := l.catalog.ScanPremieres(ctx, func(premiere video.Premiere) error {
		announced = append(announced, premiere)
		return nil
	})
	if err != nil {
		return err
	}
	var resolved []planner.Premiere
	for _, premiere := range announced {
		switch age := time.Since(premiere.StartsAt.Add(premiere.Ramp)); {
		case age > premiereRetention:
			err = l.catalog.DeletePremiere(ctx, premiere.VideoID)
		case age < premiereTail:
			var placement *video.Placement
			if placement, err = l.catalog.GetVideo(ctx, premiere.VideoID); err == nil {
				resolved = append(resolved, planner.Premiere{Premiere: premiere, Version: placement.Version})
			}
		}
		if err != nil && !errors.Is(err, catalog.ErrNotFound) {
			return err
		}
	}
	l.planning.mutex.Lock()
	defer l.planning.mutex.Unlock()
	l.planning.premieres = resolved
	return nil
}
