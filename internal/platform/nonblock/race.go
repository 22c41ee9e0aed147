//go:build race

package nonblock

import "syscall"

// The race detector orders a read after a write only if both go through package syscall. Empty
// calls give it that order.

func annotateRead(descriptor uintptr)  { _, _ = syscall.Read(int(descriptor), nil) }
func annotateWrite(descriptor uintptr) { _, _ = syscall.Write(int(descriptor), nil) }
