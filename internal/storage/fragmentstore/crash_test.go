package fragmentstore_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

// expectation is what the acknowledgements so far guarantee about a copy.
type expectation int

const (
	intactOrAbsent expectation = iota
	intact
	absent
)

type expectations map[*testCopy]expectation

// runWorkload writes, rewrites and deletes copies, retrying each failure once, and keeps expected current.
func runWorkload(fileSystem *faultfs.FileSystem, expected expectations, directories []string) {
	store, err := fragmentstore.Open(newConfig(fileSystem, directories...))
	if err != nil {
		return
	}
	defer store.Close()
	store.SetNodeID(7)
	attempt := func(subject *testCopy, action func(*fragmentstore.Store) error, result expectation) {
		if expected[subject] != result {
			expected[subject] = intactOrAbsent
		}
		for range 2 {
			if action(store) == nil {
				expected[subject] = result
				return
			}
			for diskIndex := range directories {
				store.ProbeDisk(diskIndex)
			}
		}
	}
	kept, deleted, partial := newWholeCopy(), newWholeCopy(), newCopy(video.ObjectRange{First: 5, Count: 2}, 30, 31)
	for _, subject := range []*testCopy{kept, deleted, partial, kept} {
		attempt(subject, subject.writeTo, intact)
	}
	attempt(deleted, deleted.deleteFrom, absent)
}

// checkRecovery opens a store on fileSystem and compares it with expected.
func checkRecovery(fileSystem *faultfs.FileSystem, expected expectations, directories []string) error {
	store, err := fragmentstore.Open(newConfig(fileSystem, directories...))
	if err != nil {
		return err
	}
	defer store.Close()
	afterPowerLoss, err := fragmentstore.Open(newConfig(fileSystem.Crash(faultfs.LoseEverything), directories...))
	if err != nil {
		return err
	}
	defer afterPowerLoss.Close()
	for subject, expectation := range expected {
		_, found := store.Locate(subject.Key)
		if expectation != intactOrAbsent && found != (expectation == intact) {
			return fmt.Errorf("copy %s: found=%t contradicts its acknowledgement", subject.Key, found)
		}
		if found {
			// What a restarted store has indexed must survive a later power loss too.
			if err := errors.Join(subject.compareWith(store), subject.verifyIn(store), subject.compareWith(afterPowerLoss)); err != nil {
				return err
			}
		}
	}
	for _, directory := range directories {
		listErr := fileSystem.ListDirectory(directory+"/copies", func(name string) {
			if strings.HasSuffix(name, ".tmp") {
				err = fmt.Errorf("temporary file %s remains", name)
			}
		})
		err = errors.Join(err, listErr)
	}
	return errors.Join(err, newWholeCopy().writeTo(store))
}

// crashAtEveryStep runs the workload under inject, and checks every kind of crash before each
// file system call and after the last. It returns the number of calls.
func crashAtEveryStep(directories []string, inject func(step int, call string) error) (stepCount int, err error) {
	fileSystem, expected := faultfs.New(), expectations{}
	checkCrashes := func(position string) {
		for _, mode := range []faultfs.CrashMode{faultfs.LoseEverything, faultfs.LoseContent, faultfs.LoseNothing} {
			if err == nil {
				if err = checkRecovery(fileSystem.Crash(mode), maps.Clone(expected), directories); err != nil {
					err = fmt.Errorf("crash mode %d at step %d, %s: %w", mode, stepCount, position, err)
				}
			}
		}
	}
	exclusive := make(chan struct{}, 1) // Disks are indexed concurrently.
	fileSystem.SetHook(func(call, path string) error {
		exclusive <- struct{}{}
		defer func() { <-exclusive }()
		checkCrashes("before " + call + " " + path)
		stepCount++
		return inject(stepCount, call)
	})
	runWorkload(fileSystem, expected, directories)
	checkCrashes("after the workload")
	return stepCount, err
}

func TestCrashAtEveryStep(t *testing.T) {
	for _, directories := range [][]string{{dataDirectory}, {"/disks/a", "/disks/b", "/disks/c"}} {
		stepCount, err := crashAtEveryStep(directories, func(int, string) error { return nil })
		require.NoError(t, err)
		require.Greater(t, stepCount, 40)
	}
}

func TestErrorAtEveryStepFollowedByCrashAtEveryStep(t *testing.T) {
	directories := []string{dataDirectory}
	stepCount, err := crashAtEveryStep(directories, func(int, string) error { return nil })
	require.NoError(t, err)
	for failedStep := 1; failedStep <= stepCount; failedStep++ {
		_, err := crashAtEveryStep(directories, func(step int, _ string) error {
			if step == failedStep {
				return syscall.EIO
			}
			return nil
		})
		require.NoError(t, err, "EIO at step %d", failedStep)
	}
}

func TestCrashCheckDetectsEveryMissingSyncOfACopy(t *testing.T) {
	var calls []string
	_, err := crashAtEveryStep([]string{dataDirectory}, func(_ int, call string) error {
		calls = append(calls, call)
		return nil
	})
	require.NoError(t, err)
	// The workload ends with four writes and a deletion, of which the last write repeats the first.
	var required []int
	for index := len(calls) - 1; len(required) < 9; index-- {
		if strings.HasPrefix(calls[index], "Sync") {
			required = append(required, index+1)
		}
	}
	required = append(required[:1], required[2:]...) // The repeated write's rename changes no content.
	for _, skippedStep := range required {
		_, err := crashAtEveryStep([]string{dataDirectory}, func(step int, _ string) error {
			if step == skippedStep {
				return faultfs.ErrSkip
			}
			return nil
		})
		require.Error(t, err, "without the %s at step %d", calls[skippedStep-1], skippedStep)
	}
}
