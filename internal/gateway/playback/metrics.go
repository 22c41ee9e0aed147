package playback

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sovira/vodstore/internal/gateway/delays"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
)

type metrics struct {
	starts, refusals, segments, segmentBytes prometheus.Counter
	lateSeconds, mediaSeconds                prometheus.Counter
	limitedSegments, pacedSegments           prometheus.Counter
	cacheOutcomes                            [segmentcache.Hit + 1]prometheus.Counter // by segmentcache.Outcome

	pictures, pictureOperations, pictureDiskBytes prometheus.Counter

	delays *delays.Log

	lookupSeconds, startupSeconds, segmentSeconds prometheus.Histogram
}

func newMetrics(s *Server) *metrics {
	factory := promauto.With(s.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		buckets := []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 4, 8, 16}
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "viewers", Help: "Estimated viewers with a recent request."},
		func() float64 { return float64(s.countViewers()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cache_bytes", Help: "Memory of the cached objects."},
		func() float64 { return float64(s.Cache.CountBytes()) })
	return &metrics{
		delays:          delays.NewLog(),
		starts:          newCounter("starts_total", "Streams started."),
		refusals:        newCounter("refusals_total", "Starts refused by admission."),
		segments:        newCounter("segments_total", "Media segments served."),
		segmentBytes:    newCounter("segment_bytes_total", "Bytes of the media segments served."),
		lateSeconds:     newCounter("late_seconds_total", "Time by which segments missed the end of the viewer's buffer."),
		mediaSeconds:    newCounter("media_seconds_total", "Duration of the media segments served."),
		limitedSegments: newCounter("limited_segments_total", "Media segments whose CMSD header ruled out a rung."),
		pacedSegments:   newCounter("paced_segments_total", "Media segments that were delayed to shed load."),
		cacheOutcomes: [...]prometheus.Counter{
			segmentcache.Miss:      newCounter("cache_misses_total", "Objects read from storage nodes for playback."),
			segmentcache.Coalesced: newCounter("cache_coalesced_total", "Objects shared with a read in progress."),
			segmentcache.Hit:       newCounter("cache_hits_total", "Objects found in the cache."),
		},
		pictures:          newCounter("trick_play_pictures_total", "Pictures served for trick play."),
		pictureOperations: newCounter("trick_play_disk_operations_total", "Disk operations for those pictures."),
		pictureDiskBytes:  newCounter("trick_play_disk_bytes_total", "Bytes read from disks for those pictures."),

		lookupSeconds:  newHistogram("lookup_seconds", "Catalog lookups of stream starts."),
		startupSeconds: newHistogram("startup_seconds", "Time from a start until its first segment is ready."),
		segmentSeconds: newHistogram("segment_seconds", "Time from a segment request until the segment is verified."),
	}
}
