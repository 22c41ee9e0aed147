package localcluster

var MaxStartingProcesses = &maxStartingProcesses
