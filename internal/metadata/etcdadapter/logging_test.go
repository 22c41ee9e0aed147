package etcdadapter

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/zap"
	"go.uber.org/zap/zaptest/observer"
)

func TestOnlyCancellationsAreNotLogged(t *testing.T) {
	core, logs := observer.New(zap.WarnLevel)
	logger := zap.New(cancellationFilter{core}).With(zap.Int("shard", 0))
	logger.Error("canceled", zap.Error(fmt.Errorf("range: %w", context.Canceled)))
	logger.Info("below the level")
	logger.Error("failed", zap.Error(io.ErrUnexpectedEOF))
	require.Equal(t, 1, logs.Len())
	require.Equal(t, "failed", logs.All()[0].Message)
}
