package faults_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

var (
	runsMutants        = flag.Bool("mutants", false, "check that package tests detect deliberate bugs, in about 2 minutes")
	runsClusterMutants = flag.Bool("cluster-mutants", false, "check that the fault tests detect deliberate bugs, in about 20 minutes")
)

// mutant is a deliberate bug: one replacement in one source file.
type mutant struct {
	name, file, original, replacement string
	// testName in testPackage must fail.
	testPackage, testName string
	// clusterOutput, if set, is what clusterTestName, by default TestLocalCluster, must report with clusterArguments.
	clusterTestName, clusterOutput string
	clusterArguments               []string
}

var mutants = []mutant{
	{
		name: "delete-before-commit", file: "internal/controller/mover/mover.go",
		original: "\tcommit := catalog.Edit{Kind: catalog.CommitHome,",
		replacement: `	if home := job.Placement.GetHome(job.Target); job.Purpose != PurposeExtra && job.Purpose != PurposeReplica {
		_, _ = health.Call(ctx, m.config.Fleet, home.Node, time.Minute, control.DeleteCopies,
			&control.DeleteRequest{Fence: m.config.Catalog.Fence, Keys: []video.CopyKey{home.Key(job.Placement.Version)}})
	}
	commit := catalog.Edit{Kind: catalog.CommitHome,`,
		testPackage: "./internal/controller", testName: "TestCorruptCopiesAreReplacedInPlaceAndFalseReportsIgnored", clusterOutput: "deleted too early",
	},
	{
		name: "presence-as-verification", file: "internal/controller/health/verifier.go",
		original: "PresenceOnly: presenceOnly", replacement: "PresenceOnly: true",
		testPackage: "./internal/controller", testName: "TestExtraCopyIsKeptWhileItsHomeIsCorrupt",
	},
	{
		name: "no-commit-order", file: "internal/metadata/videostate/apply.go",
		original: "successor.OrderAfter(t.Current, t.Now)", replacement: "",
		testPackage: "./internal/controller/recovery", testName: "TestRebuildReproducesRandomHistories",
	},
	{
		name: "no-grace-period", file: "internal/controller/gc/collector.go",
		original: "shardIndex, c.config.Catalog.Now(),", replacement: "shardIndex, c.config.Catalog.Now().Add(time.Minute),",
		testPackage: "./internal/controller/gc", testName: "TestFilesAreDeletedOnlyAfterTheGracePeriod",
	},
	{
		name: "deletion-during-suspension", file: "internal/controller/gc/collector.go",
		original: "err != nil || isSuspended {", replacement: "err != nil {",
		testPackage: "./internal/controller/gc", testName: "TestNothingIsDeletedOrExpiredWhileDeletionIsSuspended",
	},
	{
		name: "no-audit-after-suspension", file: "internal/controller/audit/auditor.go",
		original: "a.nextAuditAt = time.Now() // finds", replacement: "// finds",
		testPackage: "./test/model", testName: "TestSavedSchedules/audit-after-a-suspension.txt",
	},
	{
		name: "no-verification", file: "internal/fragment/fetch/read.go",
		original: "checksum == expected.Checksum", replacement: "true",
		testPackage: "./internal/fragment/fetch", testName: "TestInconsistentFragmentsAreNotReturned", clusterOutput: string(promiseBytes),
	},
	{
		name: "no-replica-verification", file: "internal/fragment/fetch/replica.go",
		original: "erasure.ChecksumObject(attempt.Data[:expected.Size]) == expected.Checksum", replacement: "true",
		testPackage: "./internal/storage", testName: "TestReadReplica", clusterTestName: "TestAllFeatures", clusterOutput: string(promiseBytes),
	},
	{
		name: "stale-lookup", file: "internal/metadata/kv/members.go",
		original:    "isReadOnly(request.Failure) {",
		replacement: "isReadOnly(request.Failure) { for _, read := range request.Success { read.GetRequestRange().Serializable = true }",
		testPackage: "./test/metadata", testName: "TestIsolatedFollowerAnswersNoStaleRead", clusterOutput: string(promiseLinearizable),
	},
	{
		name: "corrupt-spill-file", file: "internal/gateway/response/spill.go",
		original: "s.connection.ReadFrom(s.file.NewReader())", replacement: "s.connection.ReadFrom(io.MultiReader(io.NewSectionReader(s.file, 1, 16), io.NewSectionReader(s.file, 16, 1<<40)))",
		testPackage: "./internal/gateway/response", testName: "TestSlowViewerHoldsNoMemoryAndReceivesEveryByte", clusterOutput: string(promiseBytes),
	},
	{
		name: "short-checkpoint", file: "internal/gateway/tus/upload.go",
		original: "checkpoints.write(file.GetExtent()))",
		replacement: `checkpoints.write(func() spool.Extent {
			checksum, _ := spool.ComputeChecksum(data, 0, size&^4095)
			return spool.Extent{Size: size &^ 4095, Checksum: checksum}
		}()))`,
		testPackage: "./internal/gateway/tus", testName: "TestBytesThatWereNeverSyncedAreRequestedAgain", clusterOutput: string(promiseOffset),
	},
	{
		name: "early-refusal", file: "internal/storage/upload.go",
		original: "= 25 * time.Second", replacement: "= 5 * time.Second",
		clusterArguments: []string{"-saturate", "-clients", "400", "-client-pause", "30ms"}, clusterOutput: "write backlog",
	},
	{
		name: "no-file-fsync", file: "internal/storage/fragmentstore/commit.go",
		original: "w.callDisk(w.syncFile)", replacement: "error(nil)",
		testPackage: "./internal/storage/fragmentstore", testName: "TestCrashAtEveryStep", clusterOutput: "unsynced copy",
	},
	{
		name: "no-directory-fsync", file: "internal/storage/fragmentstore/commit.go",
		original: "w.callDisk(w.disk.syncDirectory)", replacement: "error(nil)",
		testPackage: "./internal/storage/fragmentstore", testName: "TestCrashAtEveryStep",
	},
}

// runGo runs the go command on the mutated source tree.
func (m *mutant) runGo(t *testing.T, arguments ...string) (string, error) {
	root, directory := testcluster.GetModuleDirectory(), t.TempDir()
	path, mutated, overlay := filepath.Join(root, m.file), filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.original), "occurrences of %q in %s", m.original, m.file)
	require.NoError(t, os.WriteFile(mutated, []byte(strings.Replace(string(source), m.original, m.replacement, 1)), 0o600))
	description, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutated}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, description, 0o600))
	command := exec.CommandContext(t.Context(), "go", arguments...)
	// GOFLAGS also reaches the executable that a test builds.
	command.Dir, command.Env = root, append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestMutants(t *testing.T) {
	if !*runsMutants && !*runsClusterMutants {
		t.Skip("neither -mutants nor -cluster-mutants is set")
	}
	for _, mutant := range slices.Concat(mutants, modelMutants) {
		if *runsMutants && mutant.testName != "" {
			t.Run(mutant.name, func(t *testing.T) {
				t.Parallel()
				if mutant.testPackage == "./test/metadata" { // Compiling its nodes must not count toward the timeout.
					output, err := mutant.runGo(t, "build", "./internal/...")
					require.NoError(t, err, output)
				}
				output, _ := mutant.runGo(t, "test", "-vet=off", "-timeout=3m", mutant.testPackage, "-run", "^"+mutant.testName+"$")
				require.True(t, strings.Contains(output, "--- FAIL: "+mutant.testName), "expected a failure of %s:\n%.4000s", mutant.testName, output)
			})
		}
		if *runsClusterMutants && mutant.clusterOutput != "" {
			t.Run("cluster-"+mutant.name, func(t *testing.T) {
				output, err := mutant.runGo(t, append([]string{"test", "./test/faults", "-run", "^" + cmp.Or(mutant.clusterTestName, "TestLocalCluster") + "$", "-duration", "2m", "-clients", "40"}, mutant.clusterArguments...)...)
				require.Error(t, err, "the fault test passed")
				require.True(t, strings.Contains(output, mutant.clusterOutput), "expected %q:\n%.4000s", mutant.clusterOutput, output)
			})
		}
	}
}
