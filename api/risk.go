package api

// VideoAtRisk is a version that lacks fragments, or that would not survive the outage of one zone.
type VideoAtRisk struct {
	ID      string `json:"id"`
	Version string `json:"version"`
	// Current is false for a retained version.
	Current bool `json:"current"`
	// AvailableFragments counts home fragments. Playback needs 8 of the 12.
	AvailableFragments int `json:"available_fragments"`
	// UnavailableNodes holds the other fragments: the node is down, or its disk or its copy is bad.
	UnavailableNodes []string `json:"unavailable_nodes,omitempty"`
	// RequiredZone holds more than 4 fragments.
	RequiredZone string `json:"required_zone,omitempty"`
}

// RiskList is one page of the versions at risk, those with the fewest available fragments first.
type RiskList struct {
	Videos []VideoAtRisk `json:"videos"`
	// NextAfter is the parameter "after" of the next page. It is empty on the last one.
	NextAfter string `json:"next_after,omitempty"`
	// UnlistedCount is the number of versions that the controller has counted beyond those that it can list.
	UnlistedCount int `json:"unlisted_count,omitempty"`
	// Stale is DurabilityStatus.Stale.
	Stale bool `json:"stale,omitempty"`
}

// DrainRisk is what a drain would break.
type DrainRisk string

// The drain risks, from the least to the most severe.
const (
	DrainRiskNone DrainRisk = "none"
	// DrainRiskZones means that videos would no longer survive the outage of a zone.
	DrainRiskZones DrainRisk = "zones"
	// DrainRiskUploads means that uploads would fail, and that the drain could not finish.
	DrainRiskUploads DrainRisk = "uploads"
)

// DrainAssessment is the effect that the drain of a storage node would have now.
type DrainAssessment struct {
	Risk DrainRisk `json:"risk"`
	// RemainingNodes counts the other storage nodes that accept copies.
	RemainingNodes int `json:"remaining_nodes"`
}
