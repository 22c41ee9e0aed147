package control

// GetFormatLevel is served by every node. A node of v0.6.0 or earlier answers with CodeUnimplemented.
const GetFormatLevel Procedure[Empty, NodeFormatLevel] = "/vodstore.v1.Node/GetFormatLevel"

// FirstReportedFormatLevel is the level of the first release that serves GetFormatLevel.
const FirstReportedFormatLevel = 3

// NodeFormatLevel is the cluster.FormatLevel of a running process.
type NodeFormatLevel struct {
	Name        string
	FormatLevel uint8
}
