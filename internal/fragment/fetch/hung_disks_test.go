package fetch_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
)

func newFixtureWithHungDisks(t *testing.T) *fixture {
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 1000)
	for _, node := range f.nodes[:video.ParityFragments] {
		node.hiccup.Store(true)
	}
	return f
}

func TestReadsBeyondTheHedgeBudgetSurviveFourHungDisks(t *testing.T) {
	t.Parallel()
	f := newFixtureWithHungDisks(t)
	var reads sync.WaitGroup
	for range 200 {
		reads.Go(func() { assert.NoError(t, f.readObject(t, 0)) })
	}
	reads.Wait()
}

func TestBlockOnAHungDiskIsRebuilt(t *testing.T) {
	t.Parallel()
	f := newFixtureWithHungDisks(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	block, err := f.reader.ReadBlock(ctx, f.placement, f.layout, 0, 0, fetch.Priority{Deadline: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	require.Equal(t, f.files[0], block.Bytes())
}

func TestDecodingOfABlockAvoidsItsHungDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 1000)
	f.nodes[0].hiccup.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	block, err := f.reader.ReadBlock(ctx, f.placement, f.layout, 0, 0, fetch.Priority{Deadline: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	require.Equal(t, f.files[0], block.Bytes())
	require.LessOrEqual(t, f.nodes[0].readCount.Load(), int32(1))
}

func TestDecodingOfABlockUsesItsRecoveredDiskBesideFourHungDisks(t *testing.T) {
	t.Parallel()
	const fragment = video.ParityFragments
	f := newFixtureWithHungDisks(t)
	f.nodes[fragment].hiccup.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	var read sync.WaitGroup
	read.Go(func() {
		block, err := f.reader.ReadBlock(ctx, f.placement, f.layout, 0, fragment, fetch.Priority{Deadline: time.Now().Add(time.Hour)})
		if assert.NoError(t, err) {
			assert.Equal(t, f.files[fragment], block.Bytes())
		}
	})
	assert.Eventually(t, func() bool { return f.nodes[fragment].readCount.Load() > 0 }, testTimeout, time.Millisecond)
	f.nodes[fragment].hiccup.Store(false)
	read.Wait()
}
