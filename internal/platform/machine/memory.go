// Package machine reports the resources that are available to this process.
package machine

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
)

// GetMemoryBytes returns the memory limit of the process's cgroup or, without one, the machine's memory.
func GetMemoryBytes() (int64, error) {
	limit, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return int64(limit), err
}
