package bench

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/storage/rangecache"
	"github.com/sovira/vodstore/internal/tools/prediction"
)

// The set-up corrects neither memory nor flash. A tenth more of either has 2% more hits under Zipf 0.8.
const cacheTolerance = 1.1

// weighVersions returns the unscaled bytes on a mean server of the library, given those of each version in the sample.
func (t *trial) weighVersions(records map[string]api.Video, bytesByVersion map[string]int64) (libraryBytes float64) {
	for _, member := range t.workload.Videos {
		libraryBytes += member.Weight * float64(bytesByVersion[records[member.ID].Version])
	}
	return libraryBytes / t.scenario.ByteScale / float64(len(t.fleet))
}

// sumFlashBytes returns the bytes of each version in the flash directories of a local cluster.
func (t *trial) sumFlashBytes() (map[string]int64, error) {
	sums := map[string]int64{}
	if t.local == nil || t.scenario.Cluster.FlashBytes == 0 { // An earlier trial may have left some.
		return sums, nil
	}
	paths, err := fs.Glob(os.DirFS(t.local.Directory), "flash/*/*/*")
	for _, path := range paths {
		if key, byteCount, valid := rangecache.DescribeFlashFile(filepath.Base(path)); valid {
			sums[key.Version.String()] += byteCount
		}
	}
	return sums, err
}

// sumAssignedMemoryBytes returns the assigned bytes of each version in the memory of a local cluster.
func (t *trial) sumAssignedMemoryBytes(ctx context.Context) (map[string]int64, error) {
	const timeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	identity, err := credentials.Load(t.local.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	sums, nodeClient := map[string]int64{}, control.NewHTTPClient(identity.NewTLSConfig())
	defer nodeClient.CloseIdleConnections()
	for _, name := range t.local.ListNames(cluster.RoleStorage) {
		list, err := control.ListAssignedRanges.Call(ctx, nodeClient, t.local.GetProcess(name).Address, &control.RangeQuery{IsInMemory: true})
		if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodeUnavailable {
			continue // It is of a release without assignments, or a fault has stopped it.
		} else if err != nil {
			return nil, fmt.Errorf("list the memory of %s: %w", name, err)
		}
		for _, assigned := range list.Ranges {
			sums[assigned.Key.Version.String()] += assigned.GetLength()
		}
	}
	return sums, nil
}

// auditMemory fails if the assigned ranges would not fit in the memory of the library's servers. Beside flash, memory only duplicates it.
func (t *trial) auditMemory(ctx context.Context) error {
	s := t.scenario
	if t.local == nil || !hasConvertedBudgets(s) || s.Cluster.FlashBytes > 0 || len(s.Faults) > 0 {
		return nil
	}
	records, err := t.listRecords(ctx)
	if err != nil {
		return err
	}
	sums, err := t.sumAssignedMemoryBytes(ctx)
	if err != nil {
		return err
	}
	_, memoryBytes := s.ComputeMemoryCaps()
	assignableBytes := float64(prediction.RankReplicas(s, t.workload).AssignedMemoryBytes)
	// The controller estimates the windows' part from the disks that it has measured, within a third.
	limitBytes := (cacheTolerance*assignableBytes + (float64(memoryBytes)-assignableBytes)/3) / s.ByteScale
	libraryBytes := t.weighVersions(records, sums)
	t.logger.Info("audited the assigned memory", "library_gigabytes", libraryBytes/1e9, "assignable_gigabytes", assignableBytes/s.ByteScale/1e9)
	if libraryBytes > limitBytes {
		return fmt.Errorf("they take %.0f bytes of memory on each of the library's servers, expected at most %.0f", libraryBytes, limitBytes)
	}
	return nil
}
