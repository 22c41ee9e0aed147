package localcluster

import (
	"fmt"
	"net"
	"strconv"
)

const (
	// DefaultPortCount is the default of Config.PortCount.
	DefaultPortCount = 1000
	portLimit        = 1 << 16
)

// portAllocator hands out loopback ports in ascending order, skipping those in use.
type portAllocator struct {
	first, next, count int
	err                error // set once the range is exhausted
}

// allocateAddress returns the address of the first of portCount consecutive free ports.
func (a *portAllocator) allocateAddress(portCount int) string {
	end := a.first + min(a.count, portLimit-a.first)
	for freeCount := 0; freeCount < portCount; a.next++ {
		if a.next >= end {
			a.err = fmt.Errorf("too few of the ports %d to %d are free; choose another --base-port, a larger --port-count or fewer nodes", a.first, end-1)
			return ""
		}
		if listener, err := net.Listen("tcp", formatAddress(a.next)); err == nil {
			listener.Close()
			freeCount++
		} else {
			freeCount = 0
		}
	}
	return formatAddress(a.next - portCount)
}

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
