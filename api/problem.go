package api

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// ProblemContentType is the media type of an error response.
const ProblemContentType = "application/problem+json"

// Problem is the body of an error response (RFC 9457).
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
	// Deleted is set in the 404 for a video's record if the cluster remembers a delete of its ID.
	Deleted bool `json:"deleted,omitempty"`
	// OutcomeUnknown is set in the 409 for a repeated write if an earlier attempt may have taken effect.
	OutcomeUnknown bool `json:"outcome_unknown,omitempty"`
	// DigestMismatch is set in the 422 for an upload whose bytes do not have the declared digest.
	DigestMismatch bool `json:"digest_mismatch,omitempty"`
	// Unmatched, in the 422 for a hide, has the patterns that match no file.
	Unmatched []string `json:"unmatched,omitempty"`
}

// NewProblem returns the problem with the given HTTP status code and formatted detail.
func NewProblem(status int, format string, arguments ...any) *Problem {
	return &Problem{Title: http.StatusText(status), Status: status, Detail: fmt.Sprintf(format, arguments...)}
}

func (p *Problem) Error() string { return fmt.Sprintf("%s (HTTP %d)", p.Detail, p.Status) }

// Write sends the problem as the response.
func (p *Problem) Write(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", ProblemContentType)
	writer.WriteHeader(p.Status)
	_ = json.NewEncoder(writer).Encode(p) // It fails only when the client has disconnected.
}
