// Package playback serves everything under /play/: starts, the resources of running streams, and direct links.
package playback

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/gateway/admission"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/gateway/download"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/references"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/gateway/shedding"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
	"github.com/sovira/vodstore/internal/model/policy"
)

// Config holds the settings and dependencies of a Server.
type Config struct {
	PlaybackPathLifetime, StreamLifetime time.Duration
	Policy                               policy.Policy
	// MPDMemoryBytes bounds the segments that are read to generate MPDs.
	MPDMemoryBytes int64

	Catalog        *catalog.Catalog
	Reader         *fetch.Reader
	Versions       *versions.Table
	Cache          *segmentcache.Cache
	Sender         *response.Sender
	Forwarder      *forwarding.Forwarder
	Downloads      *download.Pool
	Metrics        prometheus.Registerer
	GetSigningKeys func() signing.Keys
	// GetAcceptedKeys returns the keys that verify tokens, of which there may be none.
	GetAcceptedKeys func() signing.Keys
}

// Server is safe for concurrent use.
type Server struct {
	Config
	files     *fileAccess
	mpdMemory *references.Memory
	streams   *deadline.Table
	demand    *demand.Tracker
	admission *admission.Controller
	shedder   *shedding.Shedder
	metrics   *metrics
	report    reportBuilder
	lateness  latenessMeter
	switches  selection.SwitchModel

	lacksDescriptors atomic.Bool
	// IsUnready is set while other gateways are known to serve better.
	IsUnready atomic.Bool

	availabilityLookups singleflight.Group
	unavailableRefusals prometheus.Counter

	pinMutex sync.Mutex // orders a video request and an audio request that have shared a read
}

// NewServer returns a Server without a plan.
func NewServer(config Config) *Server {
	s := &Server{Config: config, files: newFileAccess(config.Catalog, config.Versions), streams: deadline.NewTable(), demand: demand.NewTracker(time.Now)}
	s.admission = admission.NewController(admission.Config{
		Enabled:        config.Policy.Admission,
		Tracker:        s.demand,
		GetServerState: s.getServerState,
		Now:            time.Now,
		DrawUniform:    rand.Float64,
	})
	s.shedder = shedding.NewShedder(time.Now, rand.Float64)
	s.mpdMemory = references.NewMemory(config.MPDMemoryBytes)
	s.metrics = newMetrics(s)
	s.lateness.seconds, s.lateness.dueAt = s.metrics.lateSeconds, map[*loadTiming]time.Time{}
	s.unavailableRefusals = promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{Name: "unavailable_refusals_total", Help: "Requests for a video that is withdrawn or outside its period."})
	return s
}

// SetPlan applies the controller's plan to admission.
func (s *Server) SetPlan(plan *model.Plan) {
	s.admission.SetPlan(plan)
	s.shedder.SetPlan(plan)
}
