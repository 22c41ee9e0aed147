package control

import "github.com/sovira/vodstore/internal/model/cluster"

// Storage nodes keep each other's directory records, for a catalog that has lost them. v0.6.0 answers with CodeUnimplemented.
const (
	WriteDirectoryRecord Procedure[cluster.DirectoryRecord, Empty] = "/vodstore.v1.Storage/WriteDirectoryRecord"
	// ReadDirectoryRecord takes a node's name. The result has no ByPath if no record is stored.
	ReadDirectoryRecord Procedure[string, cluster.DirectoryRecord] = "/vodstore.v1.Storage/ReadDirectoryRecord"
)
