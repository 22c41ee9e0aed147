package api

// CatalogMembers describes the metadata members and a change of them.
type CatalogMembers struct {
	Members []CatalogMember `json:"members"`
	// ReplicasPerShard is 0 if every member holds every shard.
	ReplicasPerShard int `json:"replicas_per_shard"`
	// PendingSteps has the next step of each shard that lacks its planned members. It is empty once a change is complete.
	PendingSteps []string `json:"pending_steps"`
}

// CatalogMember is a member that is planned, or still holds a shard.
type CatalogMember struct {
	Name          string `json:"name"`
	Address       string `json:"address"`
	Shards        []int  `json:"shards"` // in which it votes
	PlannedShards []int  `json:"planned_shards"`
}

// CatalogMembersChange is the body of PATCH /v1/catalog/members.
type CatalogMembersChange struct {
	Add    []NewCatalogMember `json:"add,omitempty"`
	Remove []string           `json:"remove,omitempty"`
	// ReplicasPerShard is unchanged if nil, and all members if 0.
	ReplicasPerShard *int `json:"replicas_per_shard,omitempty"`
}

// NewCatalogMember is a running metadata process.
type NewCatalogMember struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}
