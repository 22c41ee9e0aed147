package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	stopTimeout = 10 * time.Second
	// Above manyProcesses, storage nodes get two processors. Each would otherwise start a thread for
	// every core, and 1,800 of them would exhaust the kernel's default of 32,768 process IDs.
	manyProcesses = 256
)

// Process is one node of a local cluster.
type Process struct {
	Role          cluster.Role `json:"role"`
	Name          string       `json:"name"`
	PID           int          `json:"pid"`
	Address       string       `json:"address"`
	DataDirectory string       `json:"data_dir"`
	Arguments     []string     `json:"argv"`

	environment []string // beside that of this process

	mutex  sync.Mutex
	handle *os.Process
	exited chan struct{}
}

// GetLogPath returns the file that receives the output of the named process.
func (c *Cluster) GetLogPath(name string) string {
	return filepath.Join(c.Directory, "logs", name+".log")
}

// GetProcess returns the named process. It panics if there is none.
func (c *Cluster) GetProcess(name string) *Process {
	for _, process := range c.Processes {
		if process.Name == name {
			return process
		}
	}
	panic(fmt.Sprintf("local cluster has no process named %q", name))
}

// ListNames returns the names of the processes with role.
func (c *Cluster) ListNames(role cluster.Role) []string {
	var names []string
	for _, process := range c.Processes {
		if process.Role == role {
			names = append(names, process.Name)
		}
	}
	return names
}

// Signal sends signal to the named process.
func (c *Cluster) Signal(name string, signal syscall.Signal) error {
	handle, _ := c.GetProcess(name).getState()
	if handle == nil {
		return os.ErrProcessDone
	}
	return handle.Signal(signal)
}

// Kill ends the named process with SIGKILL, if it runs, and waits for its exit.
func (c *Cluster) Kill(name string) {
	if handle, exited := c.GetProcess(name).getState(); handle != nil {
		_ = handle.Kill() // It fails only if the process has exited.
		<-exited
	}
}

// Terminate shuts the named process down gracefully, and kills it after stopTimeout.
func (c *Cluster) Terminate(name string) {
	if c.Signal(name, syscall.SIGTERM) != nil {
		return
	}
	_ = c.Signal(name, syscall.SIGCONT) // A paused process must run to handle SIGTERM.
	_, exited := c.GetProcess(name).getState()
	select {
	case <-exited:
	case <-time.After(stopTimeout):
		c.Kill(name)
	}
}

// Restart kills the named process, if it runs, and runs its Arguments. It does not wait for
// readiness; see WaitUntilReady.
func (c *Cluster) Restart(name string) error {
	c.Kill(name)
	process := c.GetProcess(name)
	log, err := os.OpenFile(c.GetLogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(process.Arguments[0], process.Arguments[1:]...)
	command.Stdout, command.Stderr = log, log
	command.Env = append(os.Environ(), process.environment...)
	if process.Role == cluster.RoleStorage && len(c.Processes) > manyProcesses {
		command.Env = append([]string{"GOMAXPROCS=2"}, command.Env...) // The last value of a name is used.
	}
	// Its own process group keeps Ctrl-C from the node, so that Stop decides the order.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The log file holds the cause.
		close(exited)
	}()
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.PID, process.handle, process.exited = command.Process.Pid, command.Process, exited
	return nil
}

// IsRunning reports whether the process has been started and has not exited.
func (p *Process) IsRunning() bool {
	handle, exited := p.getState()
	select {
	case <-exited:
		return false
	default:
		return handle != nil
	}
}

func (p *Process) getState() (*os.Process, <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.handle, p.exited
}

// DescribeExits returns one line for each process that has exited, with the end of its log.
func (c *Cluster) DescribeExits() []string {
	var descriptions []string
	for _, process := range c.Processes {
		if handle, _ := process.getState(); handle != nil && !process.IsRunning() {
			log, _ := os.ReadFile(c.GetLogPath(process.Name))
			text := strings.TrimSpace(string(log))
			descriptions = append(descriptions, fmt.Sprintf("%s exited: %s", process.Name, text[strings.LastIndexByte(text, '\n')+1:]))
		}
	}
	return descriptions
}
