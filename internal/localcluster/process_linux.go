package localcluster

import "syscall"

// A process group of its own keeps Ctrl-C from a node, so that Stop decides the order. Pdeathsig
// ends the node if its parent is killed.
var processAttributes = syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
