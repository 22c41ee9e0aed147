package markerstore

import (
	"context"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// siteList is the latest deny list with a video.Site among the node's markers.
type siteList struct {
	mutex  sync.Mutex
	latest *video.DenyList
	// The first request starts the scan of the logs, whose end closes scanned.
	scanOnce sync.Once
	scanned  chan struct{}
}

func (l *siteList) addMarker(marker *video.Marker) {
	if marker.DenyList == nil || marker.DenyList.Site == nil {
		return
	}
	list := *marker.DenyList // A scan reuses marker.
	list.Site = new(*list.Site)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latest = video.SelectLaterDenyList(l.latest, &list)
}

// GetSiteList implements control.GetSiteList. The scan of the logs outlasts ctx, so that a later request has its result.
func (s *Store) GetSiteList(ctx context.Context, _ *control.Empty) (*control.SiteList, error) {
	s.site.scanOnce.Do(func() { go s.scanSiteList(context.WithoutCancel(ctx)) })
	isPartial := false
	select {
	case <-time.After(control.MaxSiteListWait):
		isPartial = true
	case <-s.site.scanned:
	}
	s.site.mutex.Lock()
	defer s.site.mutex.Unlock()
	return &control.SiteList{Latest: s.site.latest, IsPartial: isPartial}, nil
}

func (s *Store) scanSiteList(ctx context.Context) {
	defer close(s.site.scanned)
	for diskIndex, state := range s.config.GetDiskStates() {
		if !state.IsUnavailable() {
			_, _ = s.logs[diskIndex].Scan(ctx, s.site.addMarker) // Other nodes have the same markers.
		}
	}
}
