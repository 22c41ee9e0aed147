package faults_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	// slowScrubTime is how long a damaged node keeps its injected service time, which slows its scrub.
	slowScrubTime       = 20 * time.Second
	scrubSampleInterval = 5 * time.Second
	// maxScrubPassCount is the pass that was running at the time of the damage, and a whole one.
	maxScrubPassCount = 2
	// maxScrubSlowdown bounds the time of a pass as a multiple of computeScrubPassTime.
	maxScrubSlowdown = 1.5
)

var scrubCompletionPattern = regexp.MustCompile(`scrub_completed_timestamp_seconds (\d\S*)\n`)

// computeScrubPassTime adds up the delays of a busy node's pass. It repeats the constants of
// internal/storage/scrub.go, so that a slower scrub fails.
func computeScrubPassTime(disk model.Disk, copyCount int, byteCount int64) time.Duration {
	const minPassSeconds, bytesPerSecond, minReadSeconds, channelShare = 30, 2 << 20, 0.002, 0.01
	disk.Positioning.HiccupProbability = 0
	channelSeconds := disk.ComputeTime(float64(copyCount), float64(byteCount)) / float64(max(1, disk.Positioning.Channels))
	seconds := minPassSeconds + float64(byteCount)/bytesPerSecond + float64(copyCount)*minReadSeconds + channelSeconds/channelShare
	return time.Duration(seconds * float64(time.Second))
}

// scrubSample is the state of a node. lastCompletion is read before undetectedKeys.
type scrubSample struct {
	takenAt        time.Time
	lastCompletion string // the value of scrub_completed_timestamp_seconds
	disk           model.Disk
	copyCount      int
	byteCount      int64
	undetectedKeys []string // damaged copies that the node takes for intact
}

// repairTracker holds one node's damage to three limits:
//   - The node detects each damaged copy within maxScrubPassCount passes of its scrub.
//   - The copy is repaired within recoveryTimeout of its detection.
//   - If the scrub falls behind its pace meanwhile, recoveryTimeout counts from the damage instead.
//
// The node must not restart.
type repairTracker struct {
	damagedAt      time.Time
	unrepairedKeys []string
	// undetectedAt is the time of the last sample in which each copy was undetected, or damagedAt.
	undetectedAt map[string]time.Time
	previous     scrubSample
	// expectedPassCount is the number of passes for which the scrub has had time since the first sample.
	passCount         int
	expectedPassCount float64
	paceErr           error
}

func newRepairTracker(damagedAt time.Time, damagedKeys []string) *repairTracker {
	tracker := &repairTracker{damagedAt: damagedAt, unrepairedKeys: damagedKeys, undetectedAt: map[string]time.Time{}}
	for _, key := range damagedKeys {
		tracker.undetectedAt[key] = damagedAt
	}
	return tracker
}

func (r *repairTracker) addSample(sample scrubSample) error {
	if !r.previous.takenAt.IsZero() {
		// A pass may have verified the copies that have left the node since.
		sample.copyCount, sample.byteCount = max(sample.copyCount, r.previous.copyCount), max(sample.byteCount, r.previous.byteCount)
		r.expectedPassCount += sample.takenAt.Sub(r.previous.takenAt).Seconds() / computeScrubPassTime(sample.disk, sample.copyCount, sample.byteCount).Seconds()
		if sample.lastCompletion != r.previous.lastCompletion {
			r.passCount++
		}
	}
	r.previous = sample
	for _, key := range sample.undetectedKeys {
		if r.passCount >= maxScrubPassCount {
			return fmt.Errorf("the damaged copy %s is undetected after %d passes of the scrub", key, r.passCount)
		}
		if r.paceErr == nil && r.expectedPassCount > maxScrubSlowdown*float64(r.passCount+1) {
			r.paceErr = fmt.Errorf("the scrub completed %d passes in the time of %.1f", r.passCount, r.expectedPassCount)
		}
		r.undetectedAt[key] = sample.takenAt
	}
	return nil
}

func (r *repairTracker) checkDeadlines(now time.Time) error {
	for _, key := range r.unrepairedKeys {
		if r.paceErr != nil && now.Sub(r.damagedAt) > recoveryTimeout {
			return fmt.Errorf("the copy %s is not repaired %s after its damage, and %w", key, recoveryTimeout, r.paceErr)
		} else if now.Sub(r.undetectedAt[key]) > recoveryTimeout {
			return fmt.Errorf("the damaged copy %s is not repaired %s after its detection", key, recoveryTimeout)
		}
	}
	return nil
}

// listUndetectedKeys returns the unrepaired copies that no sample has shown to be detected.
func (r *repairTracker) listUndetectedKeys() []string {
	return slices.DeleteFunc(slices.Clone(r.unrepairedKeys), func(key string) bool { return r.undetectedAt[key].Before(r.previous.takenAt) })
}

// sampleScrub causes no disk I/O on the node, and so detects no damage itself.
func (i *injector) sampleScrub(ctx context.Context, process *localcluster.Process, keys []string) (scrubSample, error) {
	takenAt := time.Now()
	completion := scrubCompletionPattern.FindStringSubmatch(i.readMetrics(process, requestTimeout))
	if completion == nil {
		return scrubSample{}, errors.New("the metrics lack the scrub's last completion")
	}
	status, err := control.PollStorage.Call(ctx, i.nodeClient, process.Address, &control.StoragePoll{})
	if err != nil {
		return scrubSample{}, err
	}
	sample := scrubSample{
		takenAt: takenAt, lastCompletion: completion[1], disk: status.Model,
		copyCount: status.CopyCount, byteCount: status.StoredBytes + status.Disks[0].ReplicaBytes,
	}
	for _, text := range keys {
		key, err := video.ParseCopyKey(text)
		if err != nil {
			return scrubSample{}, err
		}
		result, err := control.VerifyCopy.Call(ctx, i.nodeClient, process.Address, &control.VerifyRequest{Key: key, IndexOnly: true})
		if err != nil {
			return scrubSample{}, err
		}
		if !result.Missing && result.Problem == "" {
			sample.undetectedKeys = append(sample.undetectedKeys, text)
		}
	}
	return sample, nil
}

// waitUntilRepaired waits until no home copy, and no intent that could become one, is a damaged file.
func (n *injection) waitUntilRepaired(process *localcluster.Process, damagedKeys []string) error {
	tracker := newRepairTracker(time.Now(), damagedKeys)
	for ; ; time.Sleep(250 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		isRepaired, err := n.pollRepairs(ctx, process, tracker)
		cancel()
		if isRepaired || err != nil {
			n.logSlowRepair(process, tracker)
			return err
		}
	}
}

// pollRepairs returns an error only if a limit is exceeded. A failed request extends no limit.
func (n *injection) pollRepairs(ctx context.Context, process *localcluster.Process, tracker *repairTracker) (isRepaired bool, err error) {
	if time.Since(tracker.damagedAt) > slowScrubTime {
		_ = n.admin.SetInjection(ctx, process.Name, api.Injection{}) // The next poll repeats it.
	}
	references, requestErr := listReferences(ctx, n.catalog)
	if requestErr == nil {
		tracker.unrepairedKeys = slices.DeleteFunc(slices.Collect(maps.Keys(tracker.undetectedAt)), func(key string) bool {
			return references[process.Name][key] != referenceHome && references[process.Name][key] != referenceIntent
		})
	}
	if len(tracker.unrepairedKeys) == 0 {
		return true, nil
	}
	if keys := tracker.listUndetectedKeys(); len(keys) > 0 && time.Since(tracker.previous.takenAt) > scrubSampleInterval {
		sample, sampleErr := n.sampleScrub(ctx, process, keys)
		if requestErr = errors.Join(requestErr, sampleErr); sampleErr == nil {
			err = tracker.addSample(sample)
		}
	}
	if err = cmp.Or(err, tracker.checkDeadlines(time.Now())); err != nil {
		return false, errors.Join(err, requestErr)
	}
	return false, nil
}

func (n *injection) logSlowRepair(process *localcluster.Process, tracker *repairTracker) {
	if elapsed := time.Since(tracker.damagedAt); elapsed > time.Minute {
		n.t.Logf("%s %s: repair_time=%.0fs detection_time=%.0fs pass_count=%d expected_pass_count=%.1f copy_count=%d", n.Kind, process.Name,
			elapsed.Seconds(), max(0, tracker.previous.takenAt.Sub(tracker.damagedAt).Seconds()), tracker.passCount, tracker.expectedPassCount, tracker.previous.copyCount)
	}
}

func TestRepairLimits(t *testing.T) {
	const never = time.Hour
	disk := model.Disk{Positioning: model.Service{Channels: 8, Shift: 0.01}}
	for name, test := range map[string]struct {
		copyCount                           int // A pass of 100 copies may take 64 s, and one of 2,400 copies 502 s.
		passTime, detectionTime, repairTime time.Duration
		expectedError                       string
	}{
		"late detection on a large node": {2400, 5 * time.Minute, 9 * time.Minute, 11 * time.Minute, ""},
		"late repair on a large node":    {2400, 5 * time.Minute, 10 * time.Second, 200 * time.Second, "after its detection"},
		"late repair of a lost file":     {2400, 5 * time.Minute, 0, 185 * time.Second, "after its detection"},
		"skipped copy":                   {100, 30 * time.Second, 70 * time.Second, 75 * time.Second, "undetected after 2 passes"},
		"slow scrub on a small node":     {100, 100 * time.Second, 170 * time.Second, 185 * time.Second, "0 passes in the time of 1.5"},
		"slow scrub, early repair":       {100, 100 * time.Second, 170 * time.Second, 175 * time.Second, ""},
		"stopped scrub on a large node":  {2400, never, never, never, "0 passes in the time of 1.5"},
	} {
		t.Run(name, func(t *testing.T) {
			damagedAt := time.Unix(1, 0)
			tracker := newRepairTracker(damagedAt, []string{"copy"})
			var err error
			for elapsed := time.Duration(0); elapsed < test.repairTime && err == nil; elapsed += time.Second {
				sample := scrubSample{takenAt: damagedAt.Add(elapsed), lastCompletion: fmt.Sprint(elapsed / test.passTime), disk: disk, copyCount: test.copyCount}
				if elapsed < test.detectionTime {
					sample.undetectedKeys = tracker.listUndetectedKeys()
				}
				err = cmp.Or(tracker.addSample(sample), tracker.checkDeadlines(sample.takenAt))
			}
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
