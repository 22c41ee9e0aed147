package standby

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

// A refused checkpoint ends the mirror, and then the standby's lease.
func TestCheckpointOfManyFailuresFitsARequest(t *testing.T) {
	s := newSession(&Mirror{Parallel: 1}, &api.Site{}, &api.Site{})
	for index := range 4 * defaultPendingCount {
		s.transfers[fmt.Sprintf("%0128d", index)] = &transfer{appliedSnapshot: &appliedSnapshot{}, failure: failure{reason: strings.Repeat("<", maxReasonLength)}}
	}
	encoded, err := json.Marshal(s.copyProgress())
	require.NoError(t, err)
	require.Less(t, len(encoded), 1<<20)
	require.Equal(t, len(s.transfers), s.countFailures())
}
