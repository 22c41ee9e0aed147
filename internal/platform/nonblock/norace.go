//go:build !race

package nonblock

func annotateRead(uintptr)  {}
func annotateWrite(uintptr) {}
