package site

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/cli/standby"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/platform/wait"
)

var (
	scheduleCount = flag.Int("schedules", 6, "the number of seeded schedules")
	logsTraces    = flag.Bool("traces", false, "log the steps of passing schedules too")
)

var (
	videoIDs  = []string{"a", "b", "c", "d", "e", "f"}
	filePaths = []string{"1.jpg", "2.jpg"}
)

// permissions names each thing of one ID that viewers can fetch: versions, their files, and the targets of links.
type permissions map[string]bool

// period is the permissions of the primary from the start of a write to the end of the next.
type period struct {
	permissions
	endedAt time.Time // zero for the last
}

// simulation runs the real mirror between two catalogs, in virtual time.
type simulation struct {
	*testing.T
	lifetime         context.Context //nolint:containedctx // It replaces that of T.
	ids              []string
	random           seededRandom
	primary, standby *modelSite
	mirrors          sync.WaitGroup
	stopMirrors      context.CancelFunc
	// maxPendingCount is 1 in the schedules that need the backlog.
	maxPendingCount int
	// omitsBases makes a promotion that of v0.8.0.
	omitsBases bool

	uploads   map[string][]*video.Record
	timelines map[string][]*period
	mutex     sync.Mutex
	trace     []string
}

// Context has the seeded jitter of the retries.
func (s *simulation) Context() context.Context { return s.lifetime }

func (s *simulation) logStep(format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.trace = append(s.trace, time.Now().Format("04:05.000000 ")+fmt.Sprintf(format, arguments...))
}

// startMirrors replaces the running processes, whose requests may still arrive.
func (s *simulation) startMirrors(processCount uint64) {
	s.stopMirrors()
	s.mirrors.Wait()
	ctx, cancel := context.WithCancel(s.Context())
	s.stopMirrors = cancel
	target := s.standby
	for index := range processCount {
		mirror := &standby.Mirror{
			Source: s.primary.remote, Target: s.standby.remote, Parallel: 2, ShardIndex: index, ShardCount: processCount, Follows: true,
			MaxPendingCount: s.maxPendingCount, OnWarning: func(string) {},
			BeforeTransfer: func(id string) { time.Sleep(target.deriveRandom("transfer", id).drawDuration(10 * time.Millisecond)) },
			OnResult: func(id string, outcome standby.Outcome, reason string) {
				s.logStep("mirror: %s %s %s", outcome, id, reason)
			},
		}
		s.mirrors.Go(func() {
			if _, err := mirror.Run(context.WithValue(ctx, processKey{}, index)); err != nil {
				assert.ErrorContains(s, err, "has been promoted")
			}
		})
	}
	synctest.Wait() // Their first requests precede the next fault.
}

func (s *simulation) readPermissions(site *modelSite, id string) permissions {
	ctx, allowed := s.Context(), permissions{}
	for index, upload := range s.uploads[id] {
		if placement := s.findServedVersion(site, upload); placement != nil && placement.Availability.Allows(time.Now()) {
			name := fmt.Sprint("v", index)
			allowed[name] = true
			for _, filePath := range s.listServedFiles(site, placement) {
				allowed[name+"/"+filePath] = true
			}
		}
		if current, err := site.catalog.GetVideoSince(ctx, id, upload.CreatedAt); err == nil && current.Availability.Allows(time.Now()) && (site == s.primary || !upload.CreatedAt.After(current.CreatedAt)) {
			// The link of a conflicting version from before the video ends with its replacement, which is no takedown.
			if site == s.primary || !upload.CreatedAt.Equal(current.CreatedAt) || !current.CreatedAt.Before(current.FirstCreatedAt) {
				allowed[fmt.Sprint("link", index, " of video ", current.FirstCreatedAt.UnixNano())] = true
			}
		}
	}
	return allowed
}

// findServedVersion returns nil unless the site has upload outside its trash.
func (s *simulation) findServedVersion(site *modelSite, upload *video.Record) *video.Placement {
	placement, err := site.catalog.GetVersion(s.Context(), upload.Reference())
	if errors.Is(err, kv.ErrNotFound) {
		return nil
	}
	require.NoError(s, err)
	return placement
}

func (s *simulation) listServedFiles(site *modelSite, placement *video.Placement) []string {
	files, err := site.catalog.GetServedFiles(s.Context(), placement.Reference())
	if errors.Is(err, kv.ErrNotFound) {
		return nil
	}
	require.NoError(s, err)
	return slices.DeleteFunc(slices.Clone(filePaths), func(filePath string) bool { return !files.Contains(filePath) })
}

// describeVersions returns, by the index of its upload, the public files of each version outside the trash.
func (s *simulation) describeVersions(site *modelSite, id string) map[int]string {
	descriptions := map[int]string{}
	for index, upload := range s.uploads[id] {
		if placement := s.findServedVersion(site, upload); placement != nil {
			descriptions[index] = fmt.Sprint(s.listServedFiles(site, placement))
		}
	}
	return descriptions
}

// requireEqualSites applies once the mirror has caught up.
func (s *simulation) requireEqualSites(id string) {
	require.Equal(s, s.describeVideo(s.primary, id), s.describeVideo(s.standby, id), "video %s", id)
	expected, mirrored := s.describeVersions(s.primary, id), s.describeVersions(s.standby, id)
	// After a conflict, the primary may retain a version that a client has purged on the standby. The mirror must not undo that purge.
	maps.DeleteFunc(expected, func(index int, _ string) bool {
		_, isMirrored := mirrored[index]
		return !isMirrored && slices.Contains(s.standby.purgedVersions, s.uploads[id][index].Version)
	})
	require.Equal(s, expected, mirrored, "the versions of video %s", id)
}

func hasSibling(state *catalog.VideoState, version video.Version) bool {
	return slices.ContainsFunc(state.Versions, func(stored *catalog.VersionState) bool { return stored.Version.IsSibling(version) })
}

// describeVideo returns all that must be equal on both sites once the mirror has caught up.
func (s *simulation) describeVideo(site *modelSite, id string) string {
	current, err := site.catalog.GetVideo(s.Context(), id)
	if errors.Is(err, kv.ErrNotFound) {
		return "absent"
	}
	require.NoError(s, err)
	files, err := site.catalog.GetServedFiles(s.Context(), current.Reference())
	require.NoError(s, err)
	description := fmt.Sprintf("v%d IsWithdrawn:%t %t %t links", s.findUpload(&current.Record), current.Availability.IsWithdrawn, files.Contains(filePaths[0]), files.Contains(filePaths[1]))
	for index, upload := range s.uploads[id] {
		if _, err := site.catalog.GetVideoSince(s.Context(), id, upload.CreatedAt); err == nil && !upload.CreatedAt.After(current.CreatedAt) {
			description += fmt.Sprint(" ", index)
		}
	}
	return description
}

func (s *simulation) findUpload(record *video.Record) int {
	return slices.IndexFunc(s.uploads[record.ID], func(upload *video.Record) bool { return upload.Version == record.GetPublicVersion() })
}

// writeRandomly returns the name of the write, or "" if the video's state has refused it.
func (s *simulation) writeRandomly(site *modelSite, id string, kinds ...string) (string, error) {
	ctx, store, kind := catalog.WithActor(s.Context(), video.Actor{TokenName: "client"}), site.catalog, kinds[s.random.drawIndex(len(kinds))]
	_, retained, err := store.ListVersions(ctx, id)
	require.NoError(s, err)
	slices.SortFunc(retained, func(a, b video.Record) int { return s.findUpload(&a) - s.findUpload(&b) }) // Versions are random.
	if draw := s.random.drawIndex(1 << 30); len(retained) > 0 {
		retained[0] = retained[draw%len(retained)]
	}
	retained = append(retained, video.Record{ID: id, Version: video.Version{1}})
	filePath := filePaths[s.random.drawIndex(len(filePaths))]
	switch kind {
	case "upload":
		record := catalogtest.NewRecord(id, 1)
		site.deriveRandom("upload", id, len(s.uploads[id])).fillBytes(record.Version[:])
		record.CreatedAt, record.FragmentBytes = store.Now().UTC(), []int64{1000, 38 << 20}[s.random.drawIndex(2)]
		if err = store.BeginUpload(ctx, record.Reference(), record.Homes[:]); err == nil {
			_, err = store.CommitUploadWithOptions(ctx, record, catalog.CommitOptions{RetainReplacedFor: retention, PublicPatterns: filePaths[:s.random.drawIndex(3)]})
		}
		if err == nil {
			s.uploads[id] = append(s.uploads[id], record)
		}
	case "delete":
		if err = store.DeleteVideo(ctx, id); errors.Is(err, kv.ErrNotFound) { // The API acknowledges that too.
			kind, err = "repeated delete", nil
		}
	case "undelete":
		_, err = store.UndeleteVideo(ctx, id, nil)
	case "rollback":
		_, _, err = store.RollBack(ctx, retained[0].Reference(), video.Precondition{}, retention)
	case "purge":
		_, err = store.PurgeRetainedVersions(ctx, id, new(retained[0].GetPublicVersion()), video.Precondition{})
		kind += fmt.Sprint(" v", s.findUpload(&retained[0]))
		if err == nil {
			site.purgedVersions = append(site.purgedVersions, retained[0].GetPublicVersion())
		}
	case "expire":
		err = store.PurgeVersions(s.Context(), retained[0])
		kind = ""
	case "withdraw", "release":
		err = store.EditStoredAvailability(ctx, id, video.Precondition{}, func(availability *video.Availability) error {
			availability.IsWithdrawn = kind == "withdraw"
			return nil
		})
	case "hide":
		err = store.HideFiles(ctx, id, video.Precondition{}, func(_ context.Context, files *catalog.FileEdit) error {
			return files.DenyList.Hide([]string{filePath}, false)
		})
		kind += " " + filePath
	case "publish":
		err = store.EditFiles(ctx, id, video.Precondition{}, func(_ context.Context, files *catalog.FileEdit) error {
			for index := range files.Versions { // As the gateway does, it keeps the file hidden in the other versions.
				files.Versions[index].Patterns = slices.DeleteFunc(files.Versions[index].Patterns, func(pattern string) bool { return pattern == filePath })
			}
			files.Versions[0].Patterns = append(files.Versions[0].Patterns, filePath)
			_, err := files.DenyList.Publish([]string{filePath}, []string{filePath}, true)
			return err
		})
	}
	if s.logStep("%s: %s %s: %v; %s %v", site.clusterID, cmp.Or(kind, "expire"), id, err, s.describeVideo(site, id), s.describeVersions(site, id)); errors.Is(err, kv.ErrNotFound) || errors.Is(err, videostate.ErrIDInUse) {
		return "", nil
	}
	return kind, err
}

var allWrites = strings.Fields("upload upload upload delete undelete rollback purge expire withdraw release release hide publish")

// runWrites checks after each write what the standby serves, and sometimes that an awaited upload has arrived.
func (s *simulation) runWrites(count int, processCount uint64) {
	for range count {
		id := s.ids[s.random.drawIndex(len(s.ids))]
		kind, err := s.writeRandomly(s.primary, id, allWrites...)
		require.NoError(s, err)
		s.recordPermissions(id)
		switch step := s.random.drawIndex(30); {
		case step == 0:
			s.startMirrors(processCount)
		case step == 1:
			s.standby.isCut.Store(!s.standby.isCut.Load())
		case step < 8 && kind == "upload" && !s.standby.isCut.Load():
			if s.primary.local.WaitUntilMirrored(s.Context(), id) == nil {
				require.Equal(s, s.describeVideo(s.primary, id), s.describeVideo(s.standby, id), "after the wait for video %s", id)
			}
		}
		for range s.random.drawIndex(4) {
			time.Sleep(s.random.drawDuration(500 * time.Millisecond))
			s.checkStandby()
		}
	}
	s.standby.isCut.Store(false)
}

func (s *simulation) recordPermissions(id string) {
	if timeline := s.timelines[id]; len(timeline) > 0 {
		timeline[len(timeline)-1].endedAt = time.Now()
	}
	s.timelines[id] = append(s.timelines[id], &period{permissions: s.readPermissions(s.primary, id)})
}

// checkStandby requires that it serves only what the primary has served since the start of its lease.
func (s *simulation) checkStandby() {
	site, err := s.standby.local.GetSite(s.Context(), true)
	require.NoError(s, err)
	currentAt := site.ServesUntil.Add(-DefaultLease)
	for _, id := range s.ids {
		for name := range s.readPermissions(s.standby, id) {
			wasAllowed := slices.ContainsFunc(s.timelines[id], func(past *period) bool {
				return past.permissions[name] && (past.endedAt.IsZero() || !past.endedAt.Before(currentAt))
			})
			require.True(s, wasAllowed, "the standby serves %s of video %s, which the primary has not since %s", name, id, currentAt.Format("04:05.000"))
		}
	}
}

func (s *simulation) waitUntilCaughtUp() {
	startedAt := time.Now()
	for wait.Sleep(s.Context(), time.Second) {
		site, err := s.standby.local.GetSite(s.Context(), true)
		require.NoError(s, err)
		state, err := s.standby.catalog.GetSite(s.Context())
		require.NoError(s, err)
		if findLatestTime(listIncoming(site.Mirrors, site.ClusterID, &state), getCaughtUpTime).After(startedAt) {
			break
		}
		require.Less(s, time.Since(startedAt), 5*time.Minute, "the mirror has not caught up: %+v", site)
	}
	for _, id := range s.ids {
		s.requireEqualSites(id)
	}
}

// failOver promotes the standby behind a partition, writes on both sites, and fails back.
func (s *simulation) failOver(processCount uint64) {
	former, promoted := s.primary, s.standby
	promoted.isCut.Store(true)
	partition := s.promoteStandby()
	for idCount, count := 1+s.random.drawIndex(len(s.ids)), 0; count < 10; count++ {
		writer, id := []*modelSite{former, promoted}[s.random.drawIndex(2)], s.ids[s.random.drawIndex(idCount)]
		time.Sleep(time.Millisecond + s.random.drawDuration(3*time.Second))
		partition.write(writer, id, allWrites...)
	}
	partition.recordStates()
	promoted.isCut.Store(false)
	s.mirrors.Wait()
	time.Sleep(25 * time.Second) // The delayed requests arrive.
	_, err := s.writeRandomly(former, s.ids[0], "upload")
	require.ErrorIs(s, err, catalog.ErrStandby)
	for _, id := range s.ids {
		require.Equal(s, partition.descriptions[promoted][id], s.describeVideo(promoted, id), "the old mirror has changed video %s", id)
	}

	s.primary, s.standby = promoted, former
	s.startMirrors(processCount)
	time.Sleep(s.random.drawDuration(3 * time.Second))
	s.startMirrors(processCount)
	s.waitUntilCaughtUp()
	partition.checkFailback()
	for _, id := range s.ids {
		s.timelines[id] = nil
		s.recordPermissions(id)
	}
}

// newSimulation gives the clients a random source of their own, so that the order of the mirror's goroutines does not change their writes.
func newSimulation(t *testing.T, seed uint64, ids []string) *simulation {
	primary, standby := startModelSite(t, "first", 2, seed), startModelSite(t, "second", 1, seed)
	return &simulation{
		T: t, lifetime: primary.lifetime, ids: ids, random: newSeededRandom(seed, 0), stopMirrors: func() {}, uploads: map[string][]*video.Record{}, timelines: map[string][]*period{},
		primary: primary, standby: standby,
	}
}

func (s *simulation) stop() {
	s.stopMirrors()
	if s.mirrors.Wait(); s.Failed() || *logsTraces {
		s.Log(strings.Join(s.trace, "\n"))
	}
}

func TestSeededSchedulesWithFailovers(t *testing.T) {
	runSchedules(t, *scheduleCount, 0)
}

// Each snapshot has the patterns of one version.
func TestSeededSchedulesWithOmittedPatterns(t *testing.T) {
	runSchedules(t, *scheduleCount/3, 1)
}

func runSchedules(t *testing.T, count, patternLimitBytes int) {
	for seed := range uint64(count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s, processCount := newSimulation(t, seed, videoIDs), 1+seed%2
				defer s.stop()
				s.primary.staggersSnapshots, s.standby.staggersSnapshots = true, true
				s.primary.patternLimitBytes, s.standby.patternLimitBytes = patternLimitBytes, patternLimitBytes
				s.maxPendingCount = int(seed / 2 % 2)
				s.runWrites(8, processCount)
				s.startMirrors(processCount)
				s.waitUntilCaughtUp()
				s.primary.isFaulty.Store(true)
				s.standby.isFaulty.Store(true)
				for range 2 {
					s.runWrites(40, processCount)
					s.failOver(processCount)
				}
				s.runWrites(15, processCount)
				s.waitUntilCaughtUp()
			})
		})
	}
}
