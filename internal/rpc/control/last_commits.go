package control

// The procedures by which a restarted catalog learns whether its disks lack commits.
const (
	// GetLastCommits is answered also by a storage node that waits for the catalog.
	GetLastCommits Procedure[Empty, LastCommits] = "/vodstore.v1.Storage/GetLastCommits"
	// ReportLastCommits reaches a metadata member whose catalog has a former address of the node.
	ReportLastCommits Procedure[LastCommits, Empty] = "/vodstore.v1.Metadata/ReportLastCommits"
	// RecordCommit durably stores a commit of shard 0 that has no marker.
	RecordCommit Procedure[Commit, Empty] = "/vodstore.v1.Storage/RecordCommit"
)

// LastCommits has the latest commit of each shard that a storage node has stored.
type LastCommits struct {
	NodeName string
	Shards   []Commit
}
