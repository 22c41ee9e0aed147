//go:build !linux

package localcluster

import "syscall"

var processAttributes = syscall.SysProcAttr{Setpgid: true}
