package service

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/ingest"
)

func TestUnconfirmedCommitIsNoRefusalWhateverHasInterruptedIt(t *testing.T) {
	cause := api.NewProblem(http.StatusForbidden, "the API token has been revoked")
	require.Equal(t, http.StatusServiceUnavailable, ToProblem(fmt.Errorf("%w: %w: %w", ingest.ErrUnavailable, ingest.ErrUnconfirmed, cause)).Status)
}
