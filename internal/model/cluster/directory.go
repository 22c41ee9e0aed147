package cluster

import "github.com/sovira/vodstore/internal/format/video"

// DataDirectory identifies what a storage node last used at the path of one --data-dir.
type DataDirectory struct {
	// ID is the random directory_id in its storage.json, or empty if that is unknown.
	ID string
	// MountPoint is the path or its nearest ancestor at which a file system was mounted; empty for the root file system.
	MountPoint string
	// BindRoot is the directory of that file system which a bind mount shows at MountPoint; empty for its root.
	BindRoot string
	// NodeID is that of the node which has recorded the directory, or 0.
	NodeID video.NodeID
}
