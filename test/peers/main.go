// Command peers measures vodstore, MinIO, SeaweedFS and nginx one after another, with one load
// generator that verifies every byte. docs/benchmarks.md describes the method.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"
)

// namespaceVariable marks the run inside the namespaces, and holds the servers' CPU list.
const namespaceVariable = "PEERS_SERVER_CPUS"

type options struct {
	Suites       []string      `arg:"" optional:"" enum:"vodstore,minio,seaweedfs,nginx,viewers,gateway,operations,uploads,replicas,ladder,imports" help:"What to measure: ${enum} (default: the first four)."`
	Executable   string        `type:"existingfile" help:"The vodstore binary (default: build ./cmd/vodstore)."`
	ServerCores  int           `default:"12" help:"Cores that all server processes share."`
	ClientCores  int           `default:"8" help:"Other cores, for the load generator."`
	Duration     time.Duration `default:"4s" help:"Length of each closed-loop measurement."`
	Pause        time.Duration `default:"30s" help:"Time for which one storage process is paused; 0 omits that measurement."`
	Viewers      int           `default:"5000" help:"In the suite gateway, the viewers of 5 Mbit/s."`
	GatewayCores int           `default:"8" help:"In the suite gateway, the part of --server-cores that only the gateway uses."`
	Audiences    []string      `default:"forwarded,half,http,https,http2" enum:"forwarded,half,http,https,http2,overload" help:"In the suite gateway, what to measure: ${enum}. With overload, HTTP/2 viewers start under admission on a quarter of the gateway's cores."`
	AllAudiences bool          `help:"In the suite viewers, also measure HTTPS, HTTP/2 and viewers that never read, who need 8 GB of disk."`
}

var suites = map[string]func(*harness, context.Context) error{
	"vodstore":   (*harness).measureVodstore,
	"minio":      (*harness).measureMinIO,
	"seaweedfs":  (*harness).measureSeaweedFS,
	"nginx":      (*harness).measureNginx,
	"viewers":    (*harness).measureViewers,
	"gateway":    (*harness).measureGateway,
	"operations": (*harness).measureOperations,
	"replicas":   (*harness).measureReplicas,
	"uploads":    (*harness).compareUploads,
	"imports":    (*harness).measureImports,
}

func main() {
	var config options
	parser := kong.Parse(&config, kong.Description("Compare vodstore with its peers. minio, weed, nginx, curl, ffmpeg, ip, taskset and unshare must be on PATH."))
	if serverCPUs := os.Getenv(namespaceVariable); serverCPUs != "" {
		parser.FatalIfErrorf(runSuites(context.Background(), config, serverCPUs))
	} else {
		parser.FatalIfErrorf(enterNamespaces(config))
	}
}

// enterNamespaces runs this program again in a network namespace without a route out, and in a PID
// namespace, where every other process is a server and none outlives the run.
func enterNamespaces(config options) error {
	cpus, err := listAllowedCPUs()
	if err != nil {
		return err
	}
	if config.ServerCores < 1 || config.ClientCores < 1 || config.ServerCores+config.ClientCores > len(cpus) {
		return fmt.Errorf("--server-cores=%d and --client-cores=%d must be positive and total at most %d", config.ServerCores, config.ClientCores, len(cpus))
	}
	serverCPUs, clientCPUs := strings.Join(cpus[:config.ServerCores], ","), strings.Join(cpus[config.ServerCores:][:config.ClientCores], ",")
	self, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "peers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	arguments := append([]string{"--net", "--map-root-user", "--pid", "--kill-child", "--mount-proc",
		"taskset", "-c", clientCPUs, self}, os.Args[1:]...)
	if config.Executable == "" {
		executable := filepath.Join(directory, "vodstore")
		if err := runCommand("", "env", "CGO_ENABLED=0", "go", "build", "-o", executable, "github.com/sovira/vodstore/cmd/vodstore"); err != nil {
			return err
		}
		arguments = append(arguments, "--executable", executable)
	}
	command := exec.Command("unshare", arguments...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "TMPDIR=" + directory, "HOME=" + directory, namespaceVariable + "=" + serverCPUs}
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

// listAllowedCPUs returns the CPU numbers in this process's affinity mask.
func listAllowedCPUs() (cpus []string, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, fmt.Sprint(cpu))
		}
	}
	return cpus, err
}

func runSuites(ctx context.Context, config options, serverCPUs string) error {
	if err := runCommand("", "ip", "link", "set", "lo", "up"); err != nil {
		return err
	}
	if len(config.Suites) == 0 {
		config.Suites = []string{"vodstore", "minio", "seaweedfs", "nginx"}
	}
	var table results
	for _, name := range config.Suites {
		log.Printf("starting %s", name)
		h := &harness{options: config, serverCPUs: serverCPUs, directory: filepath.Join(os.TempDir(), "suite"), results: &table}
		if err := os.Mkdir(h.directory, 0o700); err != nil {
			return err
		}
		if err := suites[name](h, ctx); err != nil {
			h.printLogs()
			return fmt.Errorf("%s: %w", name, err)
		}
		h.stopProcesses()
		if err := os.RemoveAll(h.directory); err != nil {
			return err
		}
	}
	return table.print(os.Stdout)
}
