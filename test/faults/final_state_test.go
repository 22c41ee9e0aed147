package faults_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// The default covers an upload intent's expiry, a scrub pass and a full audit.
var quietTimeout = flag.Duration("quiet-timeout", 3*time.Minute, "time after the last fault for repair, and again for garbage collection")

// checkRedundancy waits until every video has 12 intact fragments, then records a download of each.
func (w *workload) checkRedundancy(t *testing.T) {
	var listing operation
	deadline := time.Now().Add(*quietTimeout)
	assert.NoError(t, waitUntil(*quietTimeout, func(context.Context) error {
		if listing = w.listVideos(w.gateways[0], w.prefix); !listing.isSuccess() {
			return fmt.Errorf("list: %s", listing.Error)
		}
		return nil
	}))
	var group errgroup.Group
	group.SetLimit(8)
	for index, record := range listing.Records {
		group.Go(func() error {
			defer w.download(w.gateways[index%len(w.gateways)], record.ID, 0, 0)
			return waitUntil(time.Until(deadline), func(ctx context.Context) error {
				verification, err := w.admin.VerifyVideo(ctx, record.ID)
				if err == nil && verification.HealthyFragments != video.TotalFragments {
					err = fmt.Errorf("no full redundancy: %+v", verification)
				}
				return err
			})
		})
	}
	assert.NoError(t, group.Wait())
}

// checkCollection deletes and erases every video and waits until the nodes hold no file.
func (w *workload) checkCollection(t *testing.T) {
	ids := map[string]bool{}
	var group errgroup.Group
	group.SetLimit(8)
	for _, past := range w.history.list() {
		if (past.Kind == kindUpload || past.Kind == kindTrackAddition) && !ids[past.ID] {
			ids[past.ID] = true
			gateway := w.gateways[len(ids)%len(w.gateways)]
			group.Go(func() error {
				w.deleteVideo(gateway, past.ID)
				_, err := w.admin.EraseVideo(t.Context(), past.ID)
				return err
			})
		}
	}
	assert.NoError(t, group.Wait())
	w.listVideos(w.gateways[0], w.prefix)
	assert.NoError(t, waitUntil(*quietTimeout, func(ctx context.Context) error {
		count, err := w.countCopies(ctx)
		if err == nil && count > 0 {
			err = fmt.Errorf("%d fragment files remain after all videos were deleted", count)
		}
		return err
	}))
}

func (w *workload) countCopies(ctx context.Context) (count int64, err error) {
	nodes, err := w.admin.ListNodes(ctx)
	for _, node := range nodes {
		if count += node.CopyCount; node.State == api.NodeDown || node.State == api.NodeStarting {
			return 0, fmt.Errorf("%s is %s", node.Name, node.State)
		}
	}
	return count, err
}

// checkFiles waits until the files on the disks are exactly those that the records refer to.
func (i *injector) checkFiles() {
	assert.NoError(i.t, waitUntil(*quietTimeout, func(ctx context.Context) error {
		references, err := listReferences(ctx, i.catalog)
		if err != nil {
			return err
		}
		for key, kind := range references[""] {
			if kind >= referenceExtra {
				return fmt.Errorf("the copy %s has no node", key)
			}
		}
		for _, name := range i.cluster.ListNames(cluster.RoleStorage) {
			files := listCopyFiles(i.cluster.GetProcess(name))
			for key, path := range files {
				if references[name][key] < referenceExtra {
					return fmt.Errorf("no record refers to %s", path)
				}
			}
			for key, kind := range references[name] {
				if kind >= referenceExtra && files[key] == "" {
					return fmt.Errorf("%s lacks the copy %s", name, key)
				}
			}
		}
		return nil
	}))
}

// checkDescriptorsAreClosed requires that all videos have been deleted. A removed file keeps its space while it is open.
func (i *injector) checkDescriptorsAreClosed() {
	assert.NoError(i.t, waitUntil(*quietTimeout, func(context.Context) error {
		for _, name := range i.cluster.ListNames(cluster.RoleStorage) {
			directory := fmt.Sprintf("/proc/%d/fd", i.cluster.GetProcess(name).PID)
			entries, err := os.ReadDir(directory)
			if err != nil {
				return err
			}
			for _, entry := range entries {
				// Readlink fails for a descriptor that has just been closed.
				if path, _ := os.Readlink(filepath.Join(directory, entry.Name())); strings.Contains(path, "/copies/") {
					return fmt.Errorf("%s keeps %s open", name, path)
				}
			}
		}
		return nil
	}))
}

// checkFlashIsEmpty requires that all videos have been deleted.
func (i *injector) checkFlashIsEmpty() {
	assert.NoError(i.t, waitUntil(*quietTimeout, func(context.Context) error {
		for _, process := range i.cluster.Processes {
			// The file named state holds no cached bytes.
			if paths := slices.DeleteFunc(listFlashFiles(process), func(path string) bool { return filepath.Base(path) == "state" }); len(paths) > 0 {
				return fmt.Errorf("%d files remain on flash, such as %s", len(paths), paths[0])
			}
		}
		return nil
	}))
}
