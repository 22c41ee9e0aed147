package pause

import (
	"context"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxReadDelay is the time within which a process that is not paused usually handles a request.
const maxReadDelay = time.Second

type socketKey struct{}

// WithSocket returns the context of a request that is the last input of socket, a TCP connection.
func WithSocket(ctx context.Context, socket syscall.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, socket)
}

// GetRequestDelay is GetMaxInputDelay for the request of ctx. With its socket, it is 0 for a request that has followed the pause.
func (c *Clock) GetRequestDelay(ctx context.Context) time.Duration {
	maxDelay := c.GetMaxInputDelay()
	socket, found := ctx.Value(socketKey{}).(syscall.Conn)
	if maxDelay == 0 || !found {
		return maxDelay
	}
	age, err := readInputAge(socket)
	if err != nil {
		return maxDelay
	} else if age < maxReadDelay {
		return 0
	}
	return age
}

// readInputAge returns the time since the kernel has last received data on socket.
func readInputAge(socket syscall.Conn) (time.Duration, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var info *unix.TCPInfo
	if controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}); controlErr != nil {
		return 0, controlErr
	} else if err != nil {
		return 0, err
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond, nil
}

// GetInputTime returns when the kernel has last received data on the socket of ctx, or the present time if that is unknown.
func GetInputTime(ctx context.Context) time.Time {
	now := time.Now()
	if socket, found := ctx.Value(socketKey{}).(syscall.Conn); found {
		if age, err := readInputAge(socket); err == nil {
			return now.Add(-age)
		}
	}
	return now
}
