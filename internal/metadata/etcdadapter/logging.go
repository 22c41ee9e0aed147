package etcdadapter

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newEtcdLogger passes etcd's warnings, sampled, or everything at the debug level.
func (c *Config) newEtcdLogger() *zap.Logger {
	level := zap.WarnLevel
	if c.LogLevel <= slog.LevelDebug {
		level = zap.InfoLevel
	}
	format := zap.NewProductionEncoderConfig()
	format.TimeKey, format.EncodeTime, format.EncodeLevel = slog.TimeKey, zapcore.RFC3339NanoTimeEncoder, zapcore.CapitalLevelEncoder
	core := cancellationFilter{zapcore.NewCore(zapcore.NewJSONEncoder(format), zapcore.Lock(os.Stderr), level)}
	return zap.New(zapcore.NewSamplerWithOptions(core, time.Minute, 5, 0)).With(zap.String("node", c.Files.name), zap.Int("shard", c.ShardIndex))
}

// cancellationFilter drops the errors that etcd logs when a client cancels a hedged read.
type cancellationFilter struct{ zapcore.Core }

func (f cancellationFilter) With(fields []zapcore.Field) zapcore.Core {
	return cancellationFilter{f.Core.With(fields)}
}

func (f cancellationFilter) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !f.Enabled(entry.Level) {
		return checked
	}
	return checked.AddCore(entry, f)
}

func (f cancellationFilter) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	for _, field := range fields {
		if err, isError := field.Interface.(error); isError && entry.Level <= zapcore.ErrorLevel && errors.Is(err, context.Canceled) {
			return nil
		}
	}
	return f.Core.Write(entry, fields)
}
