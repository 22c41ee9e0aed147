package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// A premiere is tracked from premiereHorizon before its start, which exceeds the planner's lead
	// plus maxPremiereScanInterval, until premiereTail after its ramp.
	premiereHorizon = 45 * time.Minute
	premiereTail    = 10 * time.Minute
	// It is removed from the catalog premiereRetention after its ramp.
	premiereRetention = 7 * 24 * time.Hour

	minPremiereScanInterval = 15 * time.Second
	maxPremiereScanInterval = 10 * time.Minute
	premiereScanCostFactor  = 500
	// maxPremiereLookups bounds the lookups of current versions in one refresh.
	maxPremiereLookups = 100
)

// premiereLoader tracks the premieres that are near. Each second it reads only the changes; a
// periodic scan finds the others as they approach.
type premiereLoader struct {
	catalog *catalog.Leadership
	logger  *slog.Logger
	// resolved holds the near premieres whose video exists.
	resolved atomic.Pointer[[]planner.Premiere]
	// lastRevision is that of the last change that was read. No marker tells the storage nodes of it.
	lastRevision atomic.Int64

	near       map[string]*trackedPremiere
	nextScanAt time.Time
	// announcedIDs are the videos that may have been deleted before the commit of their premiere.
	announcedIDs map[string]bool
}

type trackedPremiere struct {
	planner.Premiere // Version is zero if the video does not exist
	resolvedAt       time.Time
}

func newPremiereLoader(leadership *catalog.Leadership, logger *slog.Logger) *premiereLoader {
	loader := &premiereLoader{catalog: leadership, logger: logger, near: map[string]*trackedPremiere{}, announcedIDs: map[string]bool{}}
	loader.resolved.Store(new([]planner.Premiere))
	return loader
}

func (p *premiereLoader) run(ctx context.Context) {
	wait.Repeat(ctx, health.PollInterval, func() { loop.LogFailure(ctx, p.logger, "loading premieres", p.refresh(ctx, p.catalog.Now())) })
}

func (p *premiereLoader) refresh(ctx context.Context, now time.Time) error {
	err := p.catalog.TakePremiereChanges(ctx, func(premiere video.Premiere, revision int64) {
		p.lastRevision.Store(max(p.lastRevision.Load(), revision))
		if p.track(premiere, now); !premiere.VideoCreatedAt.IsZero() {
			p.announcedIDs[premiere.VideoID] = true
		}
	})
	if err == nil && now.After(p.nextScanAt) {
		err = p.scanPremieres(ctx, now)
	}
	if err != nil {
		return err
	}
	return cmp.Or(p.resolveVersions(ctx, now), p.finishAnnouncements(ctx))
}

func (p *premiereLoader) finishAnnouncements(ctx context.Context) error {
	lookupCount := 0
	for id := range p.announcedIDs {
		if lookupCount++; lookupCount > maxPremiereLookups {
			break
		} else if err := p.catalog.FinishAnnouncement(ctx, id); err != nil {
			return err
		}
		delete(p.announcedIDs, id)
	}
	return nil
}

func getPremiereAge(premiere video.Premiere, now time.Time) time.Duration {
	return now.Sub(premiere.StartsAt.Add(premiere.Ramp))
}

func (p *premiereLoader) track(premiere video.Premiere, now time.Time) {
	if premiere.ExpectedViewers == 0 || premiere.StartsAt.Sub(now) > premiereHorizon || getPremiereAge(premiere, now) > premiereTail {
		delete(p.near, premiere.VideoID)
	} else if tracked := p.near[premiere.VideoID]; tracked != nil {
		tracked.Premiere.Premiere = premiere
	} else {
		p.near[premiere.VideoID] = &trackedPremiere{Premiere: planner.Premiere{Premiere: premiere}}
	}
}

func (p *premiereLoader) scanPremieres(ctx context.Context, now time.Time) error {
	var pacer loop.Pacer
	pacer.Start(loop.Progress{})
	deleted, entryCount := maps.Clone(p.near), 0
	err := p.catalog.ScanPremieres(ctx, func(premiere video.Premiere) error {
		entryCount++
		delete(deleted, premiere.VideoID)
		if isFirstScan := p.nextScanAt.IsZero(); isFirstScan { // The previous leader may have read its announcement without checking it.
			p.announcedIDs[premiere.VideoID] = true
		}
		if p.track(premiere, now); getPremiereAge(premiere, now) > premiereRetention {
			return p.catalog.DeletePremiereIfUnchanged(ctx, premiere)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for videoID := range deleted {
		delete(p.near, videoID)
	}
	pacer.Finish(entryCount, 0)
	p.nextScanAt = now.Add(min(max(pacer.GetDelay(premiereScanCostFactor), minPremiereScanInterval), maxPremiereScanInterval))
	return nil
}

// resolveVersions looks up the current versions of the premieres that have waited longest.
func (p *premiereLoader) resolveVersions(ctx context.Context, now time.Time) error {
	var resolved []planner.Premiere
	clockLead := time.Since(p.catalog.Now().Round(0)).Truncate(2 * time.Second) // The planner uses the wall clock.
	for index, tracked := range slices.SortedFunc(maps.Values(p.near), func(a, b *trackedPremiere) int {
		return cmp.Or(a.resolvedAt.Compare(b.resolvedAt), a.StartsAt.Compare(b.StartsAt))
	}) {
		if index < maxPremiereLookups {
			placement, err := p.catalog.GetVideo(ctx, tracked.VideoID)
			if errors.Is(err, kv.ErrNotFound) {
				placement = &video.Placement{}
			} else if err != nil {
				return err
			}
			tracked.Version, tracked.resolvedAt = placement.Version, now
		}
		if tracked.Version != (video.Version{}) {
			premiere := tracked.Premiere
			premiere.StartsAt = premiere.StartsAt.Add(clockLead)
			resolved = append(resolved, premiere)
		}
	}
	p.resolved.Store(&resolved)
	return nil
}
