package node

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRepeatedWarningsAreLimitedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := slog.New(newLimitedHandler(slog.NewTextHandler(&output, nil)))
		for index := range logBurstCount + 70 {
			logger.With("index", index).Warn("repeated")
			logger.Info("audit")
		}
		logger.Warn("other")
		logger.Error("repeated")
		assert.Equal(t, logBurstCount, strings.Count(output.String(), "level=WARN msg=repeated"))
		assert.Equal(t, logBurstCount+70, strings.Count(output.String(), "msg=audit"))
		assert.Contains(t, output.String(), "msg=other")
		assert.Contains(t, output.String(), "level=ERROR msg=repeated")

		time.Sleep(time.Second)
		logger.Warn("repeated")
		assert.Contains(t, output.String(), "msg=repeated suppressed_count=70")
	})
}

func TestDistinctWarningsAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := slog.New(newLimitedHandler(slog.NewTextHandler(&output, nil)))
		for index := range 2000 {
			logger.Warn(fmt.Sprint("video ", index))
		}
		assert.Equal(t, maxLimitedMessages+logBurstCount, strings.Count(output.String(), "\n"))
	})
}
