package faults_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

var runsMutants = flag.Bool("mutants", false, "check that the tests detect deliberate bugs, in about 20 minutes")

// mutants are deliberate bugs, each one replacement in one source file.
var mutants = []struct {
	name, file, original, replacement string
	// testPackage, if set, is tested in place of a cluster, whose random faults do not expose the bug.
	testPackage string
	// arguments add to the flags of either test.
	arguments      []string
	expectedOutput string
}{
	{
		name: "delete-before-commit", file: "internal/controller/mover/mover.go",
		original: "\tcommit := catalog.Edit{Kind: catalog.CommitHome,",
		replacement: `	if home := job.Placement.Homes[job.Target.Fragment]; job.Purpose != PurposeExtra {
		_, _ = health.Call(ctx, m.config.Fleet, home.Node, timeout, control.DeleteCopies,
			&control.DeleteRequest{Fence: m.config.Catalog.Fence, Keys: []video.CopyKey{home.Key(job.Placement.Version)}})
	}
	commit := catalog.Edit{Kind: catalog.CommitHome,`,
		expectedOutput: "deleted too early",
	},
	{
		name: "no-verification", file: "internal/fragment/fetch/read.go",
		original: "checksum == expected.Checksum", replacement: "true",
		expectedOutput: string(promiseBytes),
	},
	{
		name: "stale-lookup", file: "internal/metadata/catalog/members.go",
		original:       "isReadOnly(request.Failure) {",
		replacement:    "isReadOnly(request.Failure) { for _, read := range request.Success { read.GetRequestRange().Serializable = true }",
		expectedOutput: string(promiseLinearizable),
	},
	{
		name: "shifted-spill-file", file: "internal/gateway/spill.go",
		original: "file.Seek(0, io.SeekStart)", replacement: "file.Seek(1, io.SeekStart)",
		expectedOutput: string(promiseBytes),
	},
	{
		name: "short-checkpoint", file: "internal/gateway/tus/upload.go",
		original: "checkpoints.write(size))", replacement: "checkpoints.write(size&^4095))",
		expectedOutput: string(promiseOffset),
	},
	{
		name: "early-refusal", file: "internal/storage/upload.go",
		original: "= 25 * time.Second", replacement: "= 5 * time.Second",
		arguments: []string{"-saturate", "-clients", "400", "-client-pause", "30ms"}, expectedOutput: "write backlog: ",
	},
	{
		name: "no-file-fsync", file: "internal/storage/fragmentstore/writer.go",
		original: "w.callDisk(w.file.Sync)", replacement: "error(nil)",
		testPackage: "./internal/storage/fragmentstore", expectedOutput: "--- FAIL: TestCrash",
	},
	{
		name: "no-directory-fsync", file: "internal/storage/fragmentstore/writer.go",
		original: "w.callDisk(w.disk.syncDirectory)", replacement: "error(nil)",
		testPackage: "./internal/storage/fragmentstore", expectedOutput: "--- FAIL: TestCrash",
	},
}

func TestMutants(t *testing.T) {
	if !*runsMutants {
		t.Skip("-mutants is not set")
	}
	root := testcluster.GetModuleDirectory()
	run := func(program string, arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), program, arguments...)
		command.Dir = root
		output, err := command.CombinedOutput()
		return string(output), err
	}
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			directory, path := t.TempDir(), filepath.Join(root, mutant.file)
			mutated, overlay, executable := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "vodstore")
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), mutant.original), "occurrences of %q in %s", mutant.original, mutant.file)
			require.NoError(t, os.WriteFile(mutated, []byte(strings.Replace(string(source), mutant.original, mutant.replacement, 1)), 0o600))
			description, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutated}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlay, description, 0o600))

			var output string
			if mutant.testPackage != "" {
				t.Setenv("GOFLAGS", "-overlay="+overlay) // It also reaches the executable that a test builds.
				output, err = run("go", append([]string{"test", mutant.testPackage}, mutant.arguments...)...)
			} else {
				output, err = run("go", "build", "-overlay", overlay, "-o", executable, "./cmd/vodstore")
				require.NoError(t, err, output)
				output, err = run("go", append([]string{"test", "./test/faults", "-run", "^TestLocalCluster$", "-executable", executable, "-duration", "2m", "-clients", "40"}, mutant.arguments...)...)
			}
			require.Error(t, err, "the tests passed")
			index := strings.Index(output, mutant.expectedOutput)
			require.GreaterOrEqual(t, index, 0, "the tests failed without %q:\n%s", mutant.expectedOutput, output)
			t.Logf("%d reports, the first: %.300s", strings.Count(output, mutant.expectedOutput), output[index:])
		})
	}
}
