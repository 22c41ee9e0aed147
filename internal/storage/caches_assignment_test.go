package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaturatedDisksPostponeOnlyTheEndOfAFill(t *testing.T) {
	var assignment tierAssignment
	assignment.pendingBytes.Store(100)
	require.False(t, assignment.canPostponeFill(0.99), "an empty cache")
	assignment.residentBytes.Store(1000)
	require.False(t, assignment.canPostponeFill(0.99), "a cache that lacks a tenth")
	assignment.residentBytes.Store(10_000)
	require.True(t, assignment.canPostponeFill(0.99))
	require.False(t, assignment.canPostponeFill(0.8))
}
