package api

// HealthLevel says how much a condition affects users.
type HealthLevel string

// The health levels. HealthCritical means that some uploads or starts fail, or that a video may stop
// playing with the next failure.
const (
	HealthOK       HealthLevel = "ok"
	HealthWarning  HealthLevel = "warning"
	HealthCritical HealthLevel = "critical"
)

// Health covers every role and disk of the cluster.
type Health struct {
	// Level is that of the worst condition.
	Level HealthLevel `json:"level"`
	// Conditions has the critical ones first.
	Conditions []Condition `json:"conditions,omitempty"`
	// Leaderless means that no controller leads, so the conditions are a gateway's own observations.
	Leaderless bool `json:"leaderless,omitempty"`
	// CatalogUnavailable means that no majority of the metadata members serves.
	CatalogUnavailable bool `json:"catalog_unavailable,omitempty"`
}

// Condition is one thing that is wrong. It names at most 20 of the affected nodes or videos.
type Condition struct {
	Level   HealthLevel `json:"level"`
	Message string      `json:"message"`
	Nodes   []string    `json:"nodes,omitempty"`
	Videos  []string    `json:"videos,omitempty"`
	// VideosAtRisk means that a RiskList has the videos that the message counts.
	VideosAtRisk bool `json:"videos_at_risk,omitempty"`
}
