package httpio

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/service"
)

// These are the largest limits of the API.
const maxBodyBytes, bitrateShareCount = 40 << 20, 64

func TestOversizedJSONIsRefusedBeforeItIsDecoded(t *testing.T) {
	for name, body := range map[string]string{
		"values":  `{"patterns":[` + strings.Repeat(`"\\",`, 300_000) + `""]}`,
		"name":    `{"patterns":["a"],"` + strings.Repeat("a, ", 100_000) + `":1}`,
		"unicode": `{"patterns":[` + strings.Repeat(`"`+strings.Repeat("\xe0\x80", 100)+`",`, 1000) + `""]}`,
	} {
		t.Run(name, func(t *testing.T) {
			var decoded api.PublicPatterns
			source := strings.NewReader(body)
			err := ReadLimitedJSON(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/", source), maxBodyBytes, &decoded)
			require.Error(t, err)
			require.Equal(t, http.StatusBadRequest, service.ToProblem(err).Status)
			require.Less(t, len(err.Error()), 200)
			require.Zero(t, len(decoded.Patterns))
			require.Zero(t, source.Len(), "unread bytes")
		})
	}
}

func TestLongestValidListsAreDecoded(t *testing.T) {
	patterns := &api.PublicPatterns{Patterns: slices.Repeat([]string{"\",,,я\uFFFD\\"}, 128<<10)}
	counts := &api.ViewCounts{PeriodSeconds: 1, Views: make([]api.VideoViews, api.MaxViewCounts), BitrateShares: make([]api.BitrateShare, bitrateShareCount)}
	for expected, decoded := range map[any]any{patterns: &api.PublicPatterns{}, counts: &api.ViewCounts{}} {
		encoded, err := json.Marshal(expected)
		require.NoError(t, err)
		body := strings.NewReader(strings.Repeat(" ", 2*maxJSONBodyBytes) + string(encoded))
		require.NoError(t, ReadLimitedJSON(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/", body), maxBodyBytes, decoded))
		require.True(t, reflect.DeepEqual(expected, decoded))
	}
}
