package api

// HealthLevel says how much a condition affects users.
type HealthLevel string

// The health levels. HealthCritical means that some uploads or starts fail.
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
}

// Condition is one thing that is wrong. It names at most 20 of the affected nodes or videos.
type Condition struct {
	Level   HealthLevel `json:"level"`
	Message string      `json:"message"`
	Nodes   []string    `json:"nodes,omitempty"`
	Videos  []string    `json:"videos,omitempty"`
}
