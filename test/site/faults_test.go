package site_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var (
	faultDuration = flag.Duration("duration", 30*time.Second, "how long TestFaultsLoseNoMirroredWriteAndNoTakedown injects faults")
	faultSeed     = flag.Uint64("seed", 1, "the seed of its faults")
)

const (
	shortLease = 6 * time.Second
	// takedownTimeout is that of one cluster, which applies a takedown or the end of its lease.
	takedownTimeout = 10 * time.Second
)

// faultHistory has the acknowledged writes. Each ID has one upload, and at most one takedown.
type faultHistory struct {
	mutex sync.Mutex
	// mirrored has the videos without a takedown for which WaitUntilMirrored has returned, and acknowledged the others.
	mirrored, acknowledged []*api.Video
	takenDownAt            map[string]time.Time // by playback path
}

func (h *faultHistory) writeVideos(ctx context.Context, primary *site, random *rand.Rand) {
	for ctx.Err() == nil {
		id, content := fmt.Sprintf("video-%x", random.Uint64()), generateBytes([]int{1000, 3 << 20}[random.IntN(2)])
		record, err := primary.client.Upload(ctx, id, bytes.NewReader(content), int64(len(content)), client.UploadOptions{SegmentBytes: 1 << 20})
		if err != nil {
			continue
		}
		waitContext, cancel := context.WithTimeout(ctx, time.Duration(random.IntN(3000))*time.Millisecond)
		isMirrored := primary.client.WaitUntilMirrored(waitContext, id) == nil
		cancel()
		action := random.IntN(4)
		switch action {
		case 0:
			err = primary.client.DeleteVideo(ctx, id)
		case 1:
			_, err = primary.client.WithdrawVideo(ctx, id)
		}
		h.mutex.Lock()
		switch {
		case err != nil:
		case action <= 1:
			h.takenDownAt[record.PlaybackPath] = time.Now()
		case isMirrored:
			h.mirrored = append(h.mirrored, record)
		default:
			h.acknowledged = append(h.acknowledged, record)
		}
		h.mutex.Unlock()
	}
}

// checkTakedowns requires that viewed starts no video whose takedown is older than maxAge.
func (h *faultHistory) checkTakedowns(t *testing.T, viewed *site, maxAge time.Duration) {
	h.mutex.Lock()
	takenDownAt := maps.Clone(h.takenDownAt)
	h.mutex.Unlock()
	for path, acknowledgedAt := range takenDownAt {
		if age := time.Since(acknowledgedAt); age > maxAge {
			assert.NotEqual(t, http.StatusOK, viewed.getStatus(path), "%s plays %s after its takedown", path, age)
		}
	}
}

func (s *site) requireVideos(records []*api.Video) {
	for _, record := range records {
		require.NoError(s.t, s.client.Download(s.t.Context(), record, io.Discard, client.DownloadOptions{}), record.ID)
	}
}

// The link is cut, and the mirror and the nodes of both sites are killed. Then the primary dies, the standby is promoted, and the primary returns.
func TestFaultsLoseNoMirroredWriteAndNoTakedown(t *testing.T) {
	t.Parallel()
	first, second := startSites(t, localcluster.Config{StorageNodes: 13, Gateways: 2})
	history, random, leaseFlag := &faultHistory{takenDownAt: map[string]time.Time{}}, rand.New(rand.NewPCG(*faultSeed, 0)), "--lease="+shortLease.String()
	first.requireCommand(second.listMirrorArguments(leaseFlag)...)
	mirror := first.startMirror(second)
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for index := range uint64(4) {
		clients.Go(func() { history.writeVideos(ctx, first, rand.New(rand.NewPCG(*faultSeed, 1+index))) })
	}
	clients.Go(func() {
		wait.Repeat(ctx, time.Second, func() { history.checkTakedowns(t, second, shortLease+takedownTimeout) })
	})
	for startedAt, step := time.Now(), 0; time.Since(startedAt) < *faultDuration; step++ {
		time.Sleep(time.Duration(1000+random.IntN(1500)) * time.Millisecond)
		switch faulty := []*site{first, second}[random.IntN(2)]; step % 6 {
		case 0, 3:
			mirror.kill()
			mirror = first.startMirror(second)
		case 4:
			second.link.isCut.Store(true)
			time.Sleep(shortLease + takedownTimeout + 2*time.Second)
			second.link.isCut.Store(false)
		default:
			names := faulty.ListNames([]cluster.Role{cluster.RoleGateway, cluster.RoleMetadata, cluster.RoleStorage}[random.IntN(3)])
			name := names[random.IntN(len(names))]
			faulty.Kill(name)
			time.Sleep(time.Second)
			require.NoError(t, faulty.Restart(name))
		}
	}
	first.killAll()
	stopClients()
	clients.Wait()
	t.Logf("%d mirrored uploads, %d others, %d takedowns", len(history.mirrored), len(history.acknowledged), len(history.takenDownAt))
	require.NotEmpty(t, history.mirrored)
	second.RestartAndWait(t)
	second.requireCommand("site", "promote")
	second.requireVideos(history.mirrored)
	history.acknowledged = append(history.acknowledged, second.uploadPackage("after-promotion"))

	var names []string
	for _, process := range first.Processes {
		names = append(names, process.Name)
	}
	first.RestartAndWait(t, names...)
	second.requireCommand(first.listMirrorArguments()...)
	require.Equal(t, second.listSettings(t), first.listSettings(t))
	for _, restored := range []*site{first, second} {
		restored.requireVideos(slices.Concat(history.mirrored, history.acknowledged))
		history.checkTakedowns(t, restored, 0)
	}
}
