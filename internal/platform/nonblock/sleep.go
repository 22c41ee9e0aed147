package nonblock

import (
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timers holds unused *timer values. The garbage collector closes those that it drops.
var timers sync.Pool

// timer is a timerfd in the runtime's poller.
type timer struct {
	raw      syscall.RawConn
	callback func(descriptor uintptr) bool
	setting  unix.ItimerSpec
	armed    bool
}

// Sleep is time.Sleep with one wake-up and microsecond resolution. A runtime timer has millisecond
// resolution in an idle process, and wakes up to four threads.
func Sleep(duration time.Duration) {
	if duration <= 0 {
		return
	}
	sleeper, found := timers.Get().(*timer)
	if !found {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil { // The process is out of descriptors.
			time.Sleep(duration)
			return
		}
		sleeper = new(timer)
		sleeper.raw, _ = os.NewFile(uintptr(descriptor), "timerfd").SyscallConn() // It fails only for a nil file.
		sleeper.callback = sleeper.pollExpiry
	}
	sleeper.setting.Value, sleeper.armed = unix.NsecToTimespec(duration.Nanoseconds()), false
	_ = sleeper.raw.Read(sleeper.callback) // The file has no deadline and is never closed while in use.
	timers.Put(sleeper)
}

// MeasureWakeupDelay returns how long a goroutine whose socket has become ready waits for a processor. In a
// saturated process most of that queue is in the kernel, because the runtime takes only 128 events from it at a
// time. Timers, runtime.Gosched and the count of runnable goroutines miss that part (journal/gateway-collapse.md).
func MeasureWakeupDelay() time.Duration {
	startedAt := time.Now()
	Sleep(time.Nanosecond)
	return time.Since(startedAt)
}

// pollExpiry arms the timer on its first call.
func (t *timer) pollExpiry(descriptor uintptr) (expired bool) {
	if !t.armed {
		t.armed = true
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&t.setting)), 0, 0, 0)
		return errno != 0
	}
	var expirationCount [8]byte
	count, err := ReadDescriptor(descriptor, expirationCount[:])
	return count > 0 || err != nil
}
