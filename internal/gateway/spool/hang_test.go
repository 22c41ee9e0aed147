package spool

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type slowDirectory struct {
	Directory
	delays chan time.Duration
}

func (d slowDirectory) CreateFile() (*File, error) {
	if len(d.delays) > 0 {
		time.Sleep(<-d.delays)
	}
	return d.Directory.CreateFile()
}

func TestSpillsAndReadinessResumeAfterAHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := slowDirectory{Directory(t.TempDir()), make(chan time.Duration, 2)}
		directory.delays <- time.Minute
		directory.delays <- time.Minute
		spiller, detector := Spiller{Directory: directory}, HangDetector{Directory: directory}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go detector.Run(ctx)
		synctest.Wait()
		_, err := spiller.CreateFile()
		require.ErrorIs(t, err, errOverdue)
		require.False(t, detector.IsHung())
		time.Sleep(minHangDuration)
		require.True(t, detector.IsHung())

		time.Sleep(time.Minute)
		require.False(t, detector.IsHung())
		file, err := spiller.CreateFile()
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, file.Append([]byte("a"), []byte("b")))
		require.NoError(t, file.Append([]byte("c")))
		_, err = file.file.WriteAt([]byte("an overdue append"), file.size)
		require.NoError(t, err)
		content, err := io.ReadAll(file.NewReader())
		require.NoError(t, err)
		require.Equal(t, "abc", string(content))
	})
}
