package control

// UploadRefusal is the reason why an upload got 503. It is also the label of a metric.
type UploadRefusal string

// The values of UploadRefusal.
const (
	RefusalSpace    UploadRefusal = "disk_space"
	RefusalOverload UploadRefusal = "overload"
	RefusalNodes    UploadRefusal = "storage_nodes"
	RefusalMarkers  UploadRefusal = "markers"
	RefusalCatalog  UploadRefusal = "catalog"
	RefusalSpool    UploadRefusal = "spool"
)

// UploadRefusalCauses completes "refuses uploads, because".
var UploadRefusalCauses = map[UploadRefusal]string{
	RefusalSpace:    "fewer than 12 storage nodes have room for a fragment",
	RefusalOverload: "the disks are overloaded",
	RefusalNodes:    "fewer than 12 storage nodes accept a fragment",
	RefusalMarkers:  "fewer than 5 storage nodes of the roster accept a marker",
	RefusalCatalog:  "the catalog accepts no write",
	RefusalSpool:    "one does not fit in --spool-dir, or that is failing",
}
