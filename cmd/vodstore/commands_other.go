//go:build !linux

package main

// Nodes need Linux system calls, so other systems have only the commands that use the HTTP API.
type (
	clusterCommands struct{}
	serverCommands  struct{}
)
