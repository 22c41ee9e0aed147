package api

// SearchResult holds the matches among the IDs that one bounded scan has read, in ID order.
type SearchResult struct {
	Videos       []Video `json:"videos"`
	ScannedCount int     `json:"scanned_count"`
	// NextAfter is the last ID that was scanned, after which the search can continue. It is empty
	// if the scan has reached the end of the catalog.
	NextAfter string `json:"next_after,omitempty"`
}
