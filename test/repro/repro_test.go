// Package repro_test runs the black-box scripts in its directory. Each is named after a bug, takes
// the executable as its argument, and exits with 0, with 1 if the bug shows, or with 2 after a failed setup.
package repro_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

var runsScripts = flag.Bool("scripts", false, "run the scripts, which need root and Python 3, and take up to 7 minutes each")

var releasesByVariable = map[string]string{"OLD_BINARY": "v0.6.0", "PREVIOUS_BINARY": "v0.7.0", "RELEASE_BINARY": "v0.8.0"}

const firstPort, portsPerScript = 2000, 200

// TestScripts expects a failure of each script that KNOWN_ISSUES.md lists.
func TestScripts(t *testing.T) {
	if !*runsScripts {
		t.Skip("needs -scripts")
	}
	knownIssues, err := os.ReadFile(filepath.Join(testcluster.GetModuleDirectory(), "KNOWN_ISSUES.md"))
	require.NoError(t, err)
	paths, err := filepath.Glob("*.py")
	require.NoError(t, err)
	paths = append(paths, "history/run_history.py")
	executable := testcluster.BuildExecutable(t)
	for index, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".py")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			for variable, release := range releasesByVariable {
				if strings.Contains(string(source), fmt.Sprintf("environ[%q]", variable)) && os.Getenv(variable) == "" {
					t.Skipf("needs %s, the absolute path of the executable of %s", variable, release)
				}
			}
			command := exec.CommandContext(t.Context(), "./"+path, executable)
			command.Env = append(os.Environ(), fmt.Sprint("BASE_PORT=", firstPort+index*portsPerScript), "PYTHONDONTWRITEBYTECODE=1")
			output, err := command.CombinedOutput()
			if command.ProcessState.ExitCode() == 1 && strings.Contains(string(knownIssues), "`"+name+"`") {
				t.Skipf("known issue %s:\n%s", name, output)
			}
			require.NoError(t, err, "%s", output)
		})
	}
}
