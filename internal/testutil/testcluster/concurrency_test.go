package testcluster

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fakeTest ends when the caller runs its cleanup.
type fakeTest struct {
	testing.TB
	name       string
	cleanup    func()
	isAdmitted atomic.Bool
}

func (f *fakeTest) Name() string           { return f.name }
func (f *fakeTest) Cleanup(cleanup func()) { f.cleanup = cleanup }

func TestLimiterDelaysTestsWithoutAnIdleCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasIdleCore atomic.Bool
		limited := newLimiter(2, hasIdleCore.Load)
		startTest := func(name string) *fakeTest {
			started := &fakeTest{name: name}
			go func() {
				limited.admitTest(started)
				started.isAdmitted.Store(true)
			}()
			return started
		}
		isAdmitted := func(test *fakeTest) bool {
			time.Sleep(time.Minute)
			return test.isAdmitted.Load()
		}

		first := startTest("TestA")
		require.True(t, isAdmitted(first), "one test always runs")
		require.True(t, isAdmitted(startTest("TestA/subtest")))
		second := startTest("TestAB")
		require.False(t, isAdmitted(second))
		first.cleanup()
		require.True(t, isAdmitted(second))

		third := startTest("TestC")
		require.False(t, isAdmitted(third))
		fourth := startTest("TestD")
		require.True(t, isAdmitted(third), "all tests that -parallel allows are waiting")
		require.False(t, isAdmitted(fourth))
		hasIdleCore.Store(true)
		require.True(t, isAdmitted(fourth))
	})
}
