package control

// GetFormatLevel is served by every node. A controller of v0.7.0 resets the registered level of a node that lacks it.
const GetFormatLevel Procedure[Empty, NodeFormatLevel] = "/vodstore.v1.Node/GetFormatLevel"

// NodeFormatLevel is the cluster.FormatLevel of a running process.
type NodeFormatLevel struct {
	Name        string
	FormatLevel uint8
}
