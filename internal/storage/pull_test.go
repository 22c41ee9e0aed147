package storage

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

// pullCluster has a video on 12 nodes, and an empty target.
type pullCluster struct {
	homes  []*testNode
	target *testNode
	clip   *testVideo
}

func startPullCluster(t *testing.T, segmentCount int) *pullCluster {
	nodes := startNodes(t, catalogtest.StartCredentials(t, 1), video.TotalFragments+1)
	started := &pullCluster{homes: nodes[1:], target: nodes[0], clip: newVideo(t, segmentCount, 4000)}
	for fragment, home := range started.homes {
		require.NoError(t, started.clip.uploadFragment(t.Context(), home, fragment))
	}
	return started
}

func (c *pullCluster) newCopy(fragment uint8, objects video.ObjectRange) video.Copy {
	return video.Copy{Node: c.target.store.GetNodeID(), Fragment: fragment, ID: video.NewCopyID(), Range: objects}
}

func (c *pullCluster) pullCopy(ctx context.Context, target video.Copy, urgent bool) error {
	request := control.PullRequest{Fence: c.target.fence, Placement: c.clip.Placement, Target: target, Urgent: urgent}
	for _, home := range c.homes {
		request.Sources = append(request.Sources, home.getRegistration())
	}
	_, err := call(ctx, c.target, control.PullCopy, request)
	return err
}

func (c *pullCluster) requireDurablePull(t *testing.T, target video.Copy, urgent bool) {
	t.Helper()
	require.NoError(t, c.pullCopy(t.Context(), target, urgent))
	require.NoError(t, c.clip.compareCopy(c.target, c.target.fileSystem.Crash(faultfs.LoseEverything), target))
}

func TestPullCopiesOrDecodes(t *testing.T) {
	// If this process pauses for a fraction of a second, the source looks silent, and the pending blocks are decoded.
	var c *pullCluster
	for attempt := 0; attempt < 3 && (c == nil || c.homes[3].getStatus(t).FragmentReads < 40); attempt++ {
		c = startPullCluster(t, 40)
		c.requireDurablePull(t, c.newCopy(3, video.ObjectRange{}), false)
	}
	require.EqualValues(t, 40, c.homes[3].getStatus(t).FragmentReads)
	require.Zero(t, c.homes[4].getStatus(t).FragmentReads)
	c.requireDurablePull(t, c.newCopy(10, video.ObjectRange{First: 33, Count: 7}), true)
	for _, invalid := range []video.Copy{c.newCopy(12, video.ObjectRange{}), c.newCopy(0, video.ObjectRange{First: 33, Count: 8})} {
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(c.pullCopy(t.Context(), invalid, false)))
	}

	c.homes[3].corruptCopy(t, c.clip.getKey(3))
	c.requireDurablePull(t, c.newCopy(3, video.ObjectRange{}), false)
	for _, stopped := range c.homes[:4] {
		require.NoError(t, stopped.stop())
	}
	c.requireDurablePull(t, c.newCopy(0, video.ObjectRange{}), false)

	c.homes[4].corruptCopy(t, c.clip.getKey(4))
	unreadable := c.newCopy(0, video.ObjectRange{})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(c.pullCopy(t.Context(), unreadable, false)))
	require.Empty(t, c.target.listFiles(t, unreadable.Key(c.clip.Version).String()))
	c.requireDurablePull(t, c.newCopy(5, video.ObjectRange{}), false)
}

func TestPullEndsWithItsRequestOrADelete(t *testing.T) {
	c := startPullCluster(t, 40)
	// The sources hang once the target has read the manifest and created its file.
	for _, home := range c.homes {
		home.fileSystem.SetHook(func(call, _ string) error {
			if call == "ReadAt" && len(c.target.listFiles(t, "")) > 0 {
				<-t.Context().Done()
			}
			return nil
		})
	}
	for fragment, useDelete := range []bool{false, true} {
		target := c.newCopy(uint8(fragment), video.ObjectRange{First: 1, Count: 2})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		result := make(chan error)
		go func() { result <- c.pullCopy(ctx, target, false) }()
		require.Eventually(t, func() bool { return len(c.target.listFiles(t, "")) > 0 }, testTimeout, pollInterval)
		if useDelete {
			_, err := call(ctx, c.target, control.DeleteCopies, control.DeleteRequest{Fence: c.target.fence, Keys: []video.CopyKey{target.Key(c.clip.Version)}})
			require.NoError(t, err)
			require.ErrorContains(t, <-result, fragmentstore.ErrDeleted.Error())
		} else {
			cancel()
			require.Error(t, <-result)
		}
		require.Eventually(t, func() bool { return len(c.target.listFiles(t, "")) == 0 }, testTimeout, pollInterval)
	}
}

func TestCrashAndErrorAtEveryStepOfAPullAndAnUpload(t *testing.T) {
	c := startPullCluster(t, 4)
	transfers := map[string]func() (video.Copy, func() error){
		"pull": func() (video.Copy, func() error) {
			target := c.newCopy(2, video.ObjectRange{})
			return target, func() error { return c.pullCopy(t.Context(), target, false) }
		},
		"upload": func() (video.Copy, func() error) {
			c.clip = newVideo(t, 4, 4000)
			return video.Copy{Fragment: 2}, func() error { return c.clip.uploadFragment(t.Context(), c.target, 2) }
		},
	}
	for _, name := range []string{"pull", "upload"} {
		var step atomic.Int32
		for failedStep := int32(1); failedStep == 1 || step.Load() >= failedStep-1; failedStep++ {
			target, transfer := transfers[name]()
			clip := c.clip
			var mutex sync.Mutex
			var crashes []*faultfs.FileSystem
			step.Store(0)
			c.target.setCopiesHook(func(_, _ string) error {
				mutex.Lock()
				defer mutex.Unlock()
				crashes = append(crashes, c.target.fileSystem.Crash(faultfs.LoseEverything), c.target.fileSystem.Crash(faultfs.LoseContent))
				if step.Add(1) == failedStep {
					return syscall.EIO
				}
				return nil
			})
			err := transfer()
			c.target.fileSystem.SetHook(nil)
			if err != nil {
				require.ErrorContains(t, err, syscall.EIO.Error(), "%s, step %d", name, failedStep)
				c.target.store.ProbeDisk(0)
				require.NoError(t, transfer(), "retry of %s, step %d", name, failedStep)
			} else {
				require.Greater(t, failedStep, int32(9), "%s ignored an error", name)
			}
			require.NoError(t, clip.compareCopy(c.target, c.target.fileSystem.Crash(faultfs.LoseEverything), target))
			mutex.Lock()
			for _, crash := range crashes {
				if err := clip.compareCopy(c.target, crash, target); err != nil {
					assert.Equal(t, fragmentstore.ErrNotFound, err, "a copy must be intact or absent: %s, step %d", name, failedStep)
				}
			}
			mutex.Unlock()
		}
	}
}
