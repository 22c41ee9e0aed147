package main

import (
	"github.com/sovira/vodstore/internal/cli/admin"
)

type clusterCommands struct {
	Up   upCommand   `cmd:"" group:"Cluster" help:"Start a local cluster, one process for each node."`
	Init initCommand `cmd:"" group:"Cluster" help:"Create the credentials of a multi-machine cluster."`
}

type serverCommands struct {
	Credentials   admin.CredentialsCommand `cmd:"" group:"Operations" help:"Rotate secrets and renew certificates."`
	Catalog       catalogCommand           `cmd:"" group:"Operations" help:"Initialize, inspect, back up and recover the metadata store."`
	Plan          planCommand              `cmd:"" group:"Operations" help:"Predict the capacity and stall bounds of a scenario's fleet and load, without a cluster."`
	Bench         benchCommand             `cmd:"" group:"Operations" help:"Measure playback under load, or search for the capacity."`
	Metadata      metadataCommand          `cmd:"" group:"Nodes" help:"Run a metadata member."`
	Storage       storageCommand           `cmd:"" group:"Nodes" help:"Run a storage node on the disks that storage format has prepared."`
	StorageFormat storageFormatCommand     `cmd:"" name:"storage format" group:"Nodes" help:"Prepare a disk for a storage node."`
	Gateway       gatewayCommand           `cmd:"" group:"Nodes" help:"Run a gateway."`
	Controller    controllerCommand        `cmd:"" group:"Nodes" help:"Run a controller; one of them is elected leader."`
}
