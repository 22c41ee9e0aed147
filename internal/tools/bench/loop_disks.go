package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/replica"
	"github.com/sovira/vodstore/internal/storage/arena"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
	"github.com/sovira/vodstore/internal/tools/localcluster"
	"github.com/sovira/vodstore/internal/tools/prediction"
)

const (
	// reserveFraction is the default --reserve-bytes of a small disk. On a large one it is negligible.
	reserveFraction = 0.02
	// These do not shrink with byte_scale: a fragment file's header and last block, and its manifest's entries.
	fileOverheadBytes, objectOverheadBytes = 1500, 13
	inodesPerFragment                      = 8
)

// isLimitedBySpace reports whether the disks are full before the replicas have spent their budget.
func isLimitedBySpace(s *scenario.Scenario) bool {
	return s.Cluster.Fill > 0 && s.ComputeReplicaSpace() <= s.Cluster.ExtraCopyFraction
}

// loopDisks gives each storage node of a local cluster a file system in an image file, so that it
// sees the scenario's free space, and its files have block addresses.
type loopDisks struct {
	directory, fileSystem string
	// spaceBytes is the space of each node's empty file system, by name.
	spaceBytes  map[string]int64
	inodeCount  int
	mountPoints []string
}

// newLoopDisks converts the free space as ConvertBudgets converts a budget.
func newLoopDisks(s *scenario.Scenario, directory string) *loopDisks {
	generated, replicaFraction := workload.New(s), s.ComputeReplicaSpace()
	if hasConvertedBudgets(s) {
		filled := *s
		filled.Cluster.ExtraCopyFraction = replicaFraction
		replicaFraction = max(replicaFraction, prediction.RankReplicas(&filled, generated).ExtraCopyFraction)
	}
	var payloadBytes, overheadBytes int64
	for _, member := range generated.Videos {
		payloadBytes += member.CountStoredBytes()
		overheadBytes += video.TotalFragments * int64(fileOverheadBytes+objectOverheadBytes*member.SegmentCount*len(member.Renditions))
	}
	var names []string
	var sizes []float64
	var sizeSum float64
	for _, group := range s.Fleet {
		for range group.Servers {
			size := float64(group.Channels) * float64(group.DiskBytes)
			names, sizes, sizeSum = append(names, fmt.Sprintf("%s-%d", cluster.RoleStorage, len(names))), append(sizes, size), sizeSum+size
		}
	}
	slices.Sort(names)
	disks := &loopDisks{directory: directory, fileSystem: s.Cluster.FileSystem, spaceBytes: map[string]int64{}}
	disks.inodeCount = 1000 + inodesPerFragment*video.TotalFragments*len(generated.Videos)/len(names)
	totalBytes := (float64(overheadBytes) + (1+replicaFraction)*float64(payloadBytes)) * (1 + replica.SpareFraction) / (1 - reserveFraction)
	for nodeIndex, fleetIndex := range orderFleet(s) {
		disks.spaceBytes[names[nodeIndex]] = int64(totalBytes * sizes[fleetIndex] / sizeSum)
	}
	return disks
}

// mountDisk implements localcluster.Config.PrepareProcess. It reuses the image of an earlier trial.
func (d *loopDisks) mountDisk(ctx context.Context, process *localcluster.Process) error {
	spaceBytes, mountPoint := d.spaceBytes[process.Name], process.DataDirectory
	if spaceBytes == 0 || slices.Contains(d.mountPoints, mountPoint) {
		return nil
	}
	_ = unix.Unmount(mountPoint, 0) // It is mounted only if an earlier trial was killed.
	image := filepath.Join(d.directory, process.Name+".img")
	_, err := os.Stat(image)
	if errors.Is(err, fs.ErrNotExist) {
		err = d.createImage(ctx, image, mountPoint, spaceBytes)
	}
	if err == nil {
		err = mountImage(ctx, image, mountPoint)
	}
	if err == nil {
		err = markRotational(mountPoint)
	}
	if err != nil {
		return fmt.Errorf("cluster.fill needs root and loop devices, or --set 'cluster: {fill: 0}': %w", err)
	}
	d.mountPoints = append(d.mountPoints, mountPoint)
	return nil
}

// createImage formats twice: the first time measures the space that the file system itself takes.
func (d *loopDisks) createImage(ctx context.Context, image, mountPoint string, spaceBytes int64) error {
	temporary := image + ".tmp"
	var space unix.Statfs_t
	if err := d.formatImage(ctx, temporary, spaceBytes); err != nil {
		return err
	}
	if err := mountImage(ctx, temporary, mountPoint); err != nil {
		return err
	}
	if err := errors.Join(unix.Statfs(mountPoint, &space), unix.Unmount(mountPoint, 0), os.Remove(temporary)); err != nil {
		return err
	}
	if err := d.formatImage(ctx, temporary, 2*spaceBytes-int64(space.Bavail)*space.Bsize); err != nil {
		return err
	}
	return os.Rename(temporary, image)
}

// formatImage selects the smallest blocks, because the files are scaled.
func (d *loopDisks) formatImage(ctx context.Context, image string, imageBytes int64) error {
	if err := errors.Join(os.MkdirAll(d.directory, 0o700), os.WriteFile(image, nil, 0o600), os.Truncate(image, imageBytes)); err != nil {
		return err
	}
	if d.fileSystem == "xfs" {
		return runProgram(ctx, "mkfs.xfs", "-q", "-b", "size=1024", image)
	}
	return runProgram(ctx, "mkfs.ext4", "-q", "-b", "1024", "-m", "0", "-N", fmt.Sprint(d.inodeCount), image)
}

func mountImage(ctx context.Context, image, mountPoint string) error {
	return runProgram(ctx, "mount", "-o", "loop,noatime", image, mountPoint)
}

// markRotational makes the loop device of mountPoint appear as a hard disk.
func markRotational(mountPoint string) error {
	path, err := arena.FindRotationalFlag(mountPoint)
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte("1"), 0o600)
}

func runProgram(ctx context.Context, name string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

// unmountAll also frees the loop devices. The nodes must have exited.
func (d *loopDisks) unmountAll(logger *slog.Logger) {
	for _, mountPoint := range d.mountPoints {
		if err := unix.Unmount(mountPoint, unix.MNT_DETACH); err != nil {
			logger.Error("cannot unmount a data directory", "path", mountPoint, "error", err)
		}
	}
}
