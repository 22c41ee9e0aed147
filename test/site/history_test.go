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
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var historyRoundCount = flag.Int("history-rounds", 0, "the failovers of TestHistoriesOfBothSites, each after faults for -duration")

const historyLease = 15 * time.Second

// resource is a path that a viewer has received, with its content.
type resource struct {
	path, version string
	content       []byte
	isPicture     bool
	// takedowns has the time at which each kind was acknowledged, until a write that may reverse it begins.
	takedowns map[string]time.Time
}

// videoClient is the only writer of one ID, and a viewer of all that it has published.
type videoClient struct {
	*history
	id     string
	random *rand.Rand

	mutex     sync.Mutex
	resources []*resource
	trace     []string
}

// history counts what the checks have covered.
type history struct {
	t                                                 *testing.T
	writeCount, waitCount, contentCount, refusalCount atomic.Int64
}

func (c *videoClient) setTakedown(kind string, acknowledgedAt time.Time, isAffected func(*resource) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, known := range c.resources {
		if acknowledgedAt.IsZero() {
			delete(known.takedowns, kind)
		} else if _, isDown := known.takedowns[kind]; !isDown && (isAffected == nil || isAffected(known)) {
			known.takedowns[kind] = acknowledgedAt
		}
	}
}

func (c *videoClient) addResource(viewed *site, path, version string, isPicture bool) {
	if status, content := viewed.getPath(path); status == http.StatusOK {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.resources = append(c.resources[max(0, len(c.resources)-15):], &resource{path, version, content, isPicture, map[string]time.Time{}})
	}
}

// uploadVersion keeps the paths of a stream, which name the version.
func (c *videoClient) uploadVersion(ctx context.Context, writer *site) error {
	content, options := buildPackage(), client.UploadOptions{PublicPatterns: []string{"*.jpg"}}
	if c.random.IntN(4) == 0 {
		content, options = generateBytes(3<<20), client.UploadOptions{SegmentBytes: 256 << 10}
	}
	record, err := writer.client.Upload(ctx, c.id, bytes.NewReader(content), int64(len(content)), options)
	if err != nil {
		return err
	}
	if paths, err := writer.listStreamPaths(record.PlaybackPath); err == nil {
		segment := paths[len(paths)-1]
		if c.addResource(writer, segment, record.Version, false); strings.HasSuffix(segment, "0.ts") {
			c.addResource(writer, strings.TrimSuffix(segment, "0.ts")+"a.jpg", record.Version, true)
		}
	}
	return nil
}

// writeRandomly returns an error if the write's outcome is unknown.
func (c *videoClient) writeRandomly(ctx context.Context, writer *site) (err error) {
	kinds := strings.Fields("upload upload upload upload delete undelete erase rollback purge withdraw expire publish publish hide show")
	kind, connection, retained := kinds[c.random.IntN(len(kinds))], writer.client, strings.Repeat("0", 32)
	if list, err := connection.ListVersions(ctx, c.id); err == nil && len(list.Versions) > 1 {
		retained = list.Versions[1+c.random.IntN(len(list.Versions)-1)].Version
	}
	var isAffected func(*resource) bool
	switch kind {
	case "upload":
		err = c.uploadVersion(ctx, writer)
	case "delete":
		err = connection.DeleteVideo(ctx, c.id)
	case "undelete":
		c.setTakedown("delete", time.Time{}, nil)
		_, err = connection.UndeleteVideo(ctx, c.id, "")
	case "erase":
		_, err = connection.EraseVideo(ctx, c.id)
	case "rollback":
		_, err = connection.RollBack(ctx, c.id, retained, client.Precondition{})
	case "purge":
		_, err = connection.PurgeVersion(ctx, c.id, retained)
		isAffected = func(known *resource) bool { return known.version == retained }
	case "withdraw":
		_, err = connection.WithdrawVideo(ctx, c.id)
	case "expire":
		_, err = connection.SetPeriod(ctx, c.id, api.Period{Until: time.Now().Add(-time.Hour)})
	case "publish":
		c.setTakedown("withdraw", time.Time{}, nil)
		c.setTakedown("expire", time.Time{}, nil)
		_, err = connection.PublishVideo(ctx, c.id)
	case "hide":
		_, err = connection.HideFiles(ctx, c.id, []string{"a.jpg"})
		isAffected = func(known *resource) bool { return known.isPicture }
	case "show":
		c.setTakedown("hide", time.Time{}, nil)
		err = connection.UpdatePublicFiles(ctx, c.id, api.PublicFilesUpdate{Patterns: []string{"a.jpg"}, Additive: true}, client.Precondition{})
	}
	if kind == "withdraw" || kind == "expire" { // They cover only the present video, and an undelete may restore another.
		isAffected = func(known *resource) bool {
			return known.takedowns["delete"].IsZero() && c.hasVersion(ctx, writer, known.version)
		}
	}
	if err == nil && slices.Contains(strings.Fields("delete purge withdraw expire hide"), kind) {
		c.setTakedown(kind, time.Now(), isAffected)
	}
	c.logEvent("%s on %s: %v", kind, writer.Gateways[0], err)
	if c.writeCount.Add(1); slices.ContainsFunc([]int{400, 404, 409, 422}, func(status int) bool { return client.HasStatus(err, status) }) {
		return nil
	}
	return err
}

func (c *videoClient) hasVersion(ctx context.Context, writer *site, version string) bool {
	list, err := writer.client.ListVersions(ctx, c.id)
	return err == nil && slices.ContainsFunc(list.Versions, func(listed api.Version) bool { return listed.Version == version })
}

func (c *videoClient) logEvent(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.trace = append(c.trace[max(0, len(c.trace)-30):], time.Now().Format("15:04:05.000 ")+fmt.Sprintf(format, arguments...))
}

func (c *videoClient) describeTrace() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return "video " + c.id + "\n" + strings.Join(c.trace, "\n")
}

// readSettings returns nil for an absent video.
func (c *videoClient) readSettings(ctx context.Context, read *site) (*api.VideoSettings, error) {
	settings, err := read.client.GetSettings(ctx, c.id)
	if client.HasStatus(err, http.StatusNotFound) {
		return nil, nil
	}
	return settings, err
}

// runWrites requires that the standby equals the primary after each successful wait.
func (c *videoClient) runWrites(ctx context.Context, primary, standby *site) {
	for wait.Sleep(ctx, time.Duration(c.random.ExpFloat64()*float64(2*time.Second))) {
		if c.writeRandomly(c.t.Context(), primary) != nil {
			wait.Sleep(ctx, 20*time.Second) // The write may still take effect.
		} else if c.random.IntN(3) == 0 && primary.client.WaitUntilMirrored(ctx, c.id) == nil {
			expected, primaryErr := c.readSettings(ctx, primary)
			if actual, err := c.readSettings(ctx, standby); err == nil && primaryErr == nil {
				c.waitCount.Add(1)
				assert.Equal(c.t, expected, actual, "after the wait for %s", c.describeTrace())
			}
		}
	}
}

// viewResources requires identical bytes, and a refusal from maxAge after a takedown.
func (c *videoClient) viewResources(viewed *site, maxAge time.Duration) {
	c.mutex.Lock()
	resources := slices.Clone(c.resources)
	c.mutex.Unlock()
	for _, known := range resources {
		sentAt := time.Now()
		status, content := viewed.getPath(known.path)
		c.mutex.Lock()
		takedowns := maps.Clone(known.takedowns)
		c.mutex.Unlock()
		for kind, acknowledgedAt := range takedowns {
			if age := sentAt.Sub(acknowledgedAt); age > maxAge && status != 0 {
				c.refusalCount.Add(1)
				assert.NotEqual(c.t, http.StatusOK, status, "%s serves %s %s after its %s; %s", viewed.Gateways[0], known.path, age, kind, c.describeTrace())
			}
		}
		if status == http.StatusOK {
			c.contentCount.Add(1)
			assert.True(c.t, bytes.Equal(known.content, content), "%s has other bytes", known.path)
		}
	}
}

// exchangeMember replaces a metadata member by a new one while the cluster serves, and then reverses that.
func (s *site) exchangeMember() {
	replaced, address := s.GetProcess("metadata-1"), fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(s.t))
	joiner := &localcluster.Process{Role: cluster.RoleMetadata, Name: fmt.Sprint("joiner-", rand.Uint32()), Address: address, DataDirectory: s.t.TempDir()}
	joiner.Arguments = []string{s.Config.Executable, "metadata", "--join", "--name", joiner.Name, "--credentials", s.CredentialsDirectory, "--listen", address, "--data-dir", joiner.DataDirectory}
	s.Processes = append(s.Processes, joiner)
	require.NoError(s.t, s.Restart(joiner.Name))
	for _, pair := range [][2]*localcluster.Process{{joiner, replaced}, {replaced, joiner}} {
		s.waitUntil(func(t *assert.CollectT) { // It is refused until the new member answers.
			output, err := s.RunCatalogCommand(s.t, "members", "--add", pair[0].Name+"="+pair[0].Address, "--remove", pair[1].Name)
			require.NoError(t, err, output)
		})
	}
	s.Kill(joiner.Name)
	s.Processes = s.Processes[:len(s.Processes)-1]
}

// injectFault returns once the fault has ended.
func injectFault(t *testing.T, random *rand.Rand, primary, standby *site, restartMirror func()) {
	faulty, duration := []*site{primary, standby}[random.IntN(2)], time.Duration(1000+random.IntN(7000))*time.Millisecond
	names := faulty.ListNames([]cluster.Role{cluster.RoleGateway, cluster.RoleMetadata, cluster.RoleStorage}[random.IntN(3)])
	name, kind := names[random.IntN(len(names))], strings.Fields("mirror mirror cut kill kill kill pause pause rebuild members")[random.IntN(10)]
	t.Logf("%s %s: %s of %s for %s", time.Now().Format(time.TimeOnly), kind, name, faulty.Gateways[0], duration)
	switch kind {
	case "mirror":
		restartMirror()
	case "cut":
		standby.link.isCut.Store(true)
		time.Sleep(5 * duration)
		standby.link.isCut.Store(false)
	case "kill":
		faulty.Kill(name)
		time.Sleep(duration)
		require.NoError(t, faulty.Restart(name))
	case "pause":
		require.NoError(t, faulty.Signal(name, syscall.SIGSTOP))
		time.Sleep(duration)
		require.NoError(t, faulty.Signal(name, syscall.SIGCONT))
	case "members":
		faulty.exchangeMember()
	case "rebuild":
		faulty.RestartAndWait(t, faulty.ReplaceCatalog(t, "")...)
	}
}

// Clients make every kind of write while either site and the mirror have faults. Each round ends with a promotion
// behind a partition, writes of separate videos on both sites, and a failback, after which every video must be as its writer left it.
func TestHistoriesOfBothSites(t *testing.T) {
	if *historyRoundCount == 0 {
		t.Skip("needs -history-rounds")
	}
	primary, standby := startSites(t, localcluster.Config{StorageNodes: 13, Gateways: 2})
	counts, random, leaseFlag := &history{t: t}, rand.New(rand.NewPCG(*faultSeed, 0)), "--lease="+historyLease.String()
	var clients []*videoClient
	for index := range uint64(32) {
		clients = append(clients, &videoClient{history: counts, id: fmt.Sprint("video-", index), random: rand.New(rand.NewPCG(*faultSeed, 1+index))})
	}
	runClients := func(run func(index int, c *videoClient)) *sync.WaitGroup {
		var group sync.WaitGroup
		for index, c := range clients {
			group.Go(func() { run(index, c) })
		}
		return &group
	}
	primary.requireCommand(standby.listMirrorArguments(leaseFlag)...)
	for range *historyRoundCount {
		var mirrors [2]*mirrorProcess
		startMirror := func(index int) {
			mirrors[index] = primary.startMirror(standby, leaseFlag, "--shard-count=2", fmt.Sprint("--shard-index=", index))
		}
		startMirror(0)
		startMirror(1)
		ctx, stopClients := context.WithCancel(t.Context())
		writers := runClients(func(_ int, c *videoClient) { c.runWrites(ctx, primary, standby) })
		viewers := runClients(func(_ int, c *videoClient) {
			wait.Repeat(ctx, 2*time.Second, func() {
				c.viewResources(primary, takedownTimeout)
				c.viewResources(standby, historyLease+takedownTimeout)
			})
		})
		for startedAt := time.Now(); time.Since(startedAt) < *faultDuration && !t.Failed(); time.Sleep(3 * time.Second) {
			injectFault(t, random, primary, standby, func() {
				index := random.IntN(2)
				mirrors[index].kill()
				startMirror(index)
			})
		}
		stopClients()
		writers.Wait()
		viewers.Wait()
		time.Sleep(20 * time.Second) // A failback may repeat the takedowns of the last 15 s.
		primary.waitUntilEqual(standby)

		standby.link.isCut.Store(true)
		standby.requireCommand("site", "promote")
		expected := make([]*api.VideoSettings, len(clients))
		runClients(func(index int, c *videoClient) {
			writer := []*site{primary, standby}[index%2]
			if c.logEvent("promotion"); writer == standby { // Its trash keeps what the former primary has erased.
				_, _ = writer.client.EraseVideo(t.Context(), c.id)
			}
			for range 4 {
				assert.NoError(t, c.writeRandomly(t.Context(), writer))
			}
			expected[index] = must(c.readSettings(t.Context(), writer))
		}).Wait()
		standby.link.isCut.Store(false)
		<-mirrors[0].exited
		<-mirrors[1].exited
		primary, standby = standby, primary
		primary.requireCommand(standby.listMirrorArguments()...)
		primary.requireCommand(standby.listMirrorArguments("--lease=1h")...) // No mirror renews it during the checks.
		time.Sleep(takedownTimeout)
		runClients(func(index int, c *videoClient) {
			for _, checked := range []*site{primary, standby} {
				assert.Equal(t, expected[index], must(c.readSettings(t.Context(), checked)), "after the failback of %s", c.describeTrace())
				if c.viewResources(checked, 0); expected[index] != nil {
					assert.NoError(t, checked.client.Download(t.Context(), must(checked.client.GetVideo(t.Context(), c.id)), io.Discard, client.DownloadOptions{}))
				}
			}
		}).Wait()
		t.Logf("%d writes, %d waits, %d responses with identical bytes, %d refusals after takedowns", counts.writeCount.Load(), counts.waitCount.Load(), counts.contentCount.Load(), counts.refusalCount.Load())
		require.False(t, t.Failed())
	}
}
