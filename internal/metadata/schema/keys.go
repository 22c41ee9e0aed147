// Package schema has the keys of the catalog and the formats of their values, with the decoders of every release. It does no I/O.
package schema

// The keys of a video. They are all in one shard, and an ID contains no slash.
const (
	CurrentPrefix    = "v/"    // v/<id>: the record of the current version
	ReplacedPrefix   = "r/"    // r/<id>/<version>: the record of a replaced or deleted version
	ExtrasPrefix     = "x/"    // x/<id>/<version>/<batch>: extra copies
	PublicPrefix     = "a/"    // a/<id>/<version>: the patterns of video.PublicFiles
	UploadPrefix     = "u/"    // u/<id>/<version>: UploadIntent
	CopyIntentPrefix = "copy/" // copy/<id>/<version>/<copy ID>: CopyIntent
	RetirementPrefix = "g/"    // g/<not before>/<random>/<id>: Retirement
	// PatternOrderSuffix follows the key of a version's patterns, and holds their patternOrder.
	PatternOrderSuffix = "/order"
	// DeletionPrefix + <id> holds Deletions, and
	// DeletionPrefix + <id>/<version> the video.Marker.RemovalOrder of that version: as their TrashOrder after an expiry, and otherwise as a time.
	DeletionPrefix = "deleted/"
	// PendingPrefix + <id>!<random> holds a MarkerBatch.
	PendingPrefix = "pending/"
	// IDSeparator precedes every character of an ID, so the keys with it are in the order of their IDs.
	IDSeparator = "!"
	// UnspreadPrefix replaces PendingPrefix in the key of a published removal that has received ErrTooFewInRange.
	UnspreadPrefix = "unspread/"
	// NewChangePrefix + <id>!<random> holds the entries of one write until they are moved to LogPrefix.
	NewChangePrefix = "change/"
	// EditQueuePrefix + <id>/<time of arrival><random> holds the time at which an edit last renewed its entry.
	EditQueuePrefix = "edit-queue/"
	// HidingPrefix + <id>/<hiding ID> holds a video.Hiding. It is pending until the catalog has all versions of the video.
	// The applied one stays, because any node may still have the pending marker. A new incarnation drops these keys,
	// and its rebuild restores them from markers.
	HidingPrefix = "hiding/"
	// TakedownPrefix + <id> exists if a client deleted the ID during the present rebuild. Nothing is
	// committed meanwhile, so the deletion follows every version that the rebuild can find.
	TakedownPrefix = "takedown/"
	// UnfinishedDeletePrefix + <id> holds the time of a delete of v0.7.0 that may not have removed the retained versions and the premiere.
	UnfinishedDeletePrefix = "deleting/"
	// NeedsNoticesSuffix follows that key if the gateway has a purge hook. No video ID matches it.
	NeedsNoticesSuffix = "/+notices"
	// UnfinishedPurgePrefix + <id>/<random> holds an unfinishedPurge.
	UnfinishedPurgePrefix = "purging/"
	// UsedRequestPrefix + <id>/<request ID> outlasts the Receipt of a request that has changed the catalog
	// or was retried, and rejects its delayed attempts. It holds the time of the write.
	UsedRequestPrefix = "e/"
	// MirroredOrdersPrefix + <id> holds the videostate.TakedownOrders of the other site that have been applied. No backup has it.
	MirroredOrdersPrefix = "mirrored/"
	// DivergencePrefix + <id> holds a videostate.Divergence, from a promotion until its failback. No backup has it.
	DivergencePrefix = "diverged/"
	// PartialEffectSuffix follows that key once a request to v0.7.0 has had an effect before the commit of its Receipt.
	PartialEffectSuffix = "/partial"
)

// The other keys of every shard.
const (
	// FenceKey holds the cluster.Fence of the newest controller; absent means the zero Fence.
	FenceKey = "c/fence"
	// ReconcileKey exists from a restore or forced recovery until the controller has reconciled the
	// shard with the nodes' inventories. Nothing may be deleted while it exists. It holds the
	// incarnation, or 0 until that has begun.
	ReconcileKey = "c/reconcile"
	// RestoreKey exists while a restore is incomplete. No node can register until it is gone.
	RestoreKey = "c/restore"
	// HistoryKey gets a new random value whenever a shard may have lost commits, before a rebuild reads
	// any marker. Unlike the incarnation, it cannot repeat when the operator's clock is wrong.
	HistoryKey = "c/history"
	// ShardCountKey marks a shard that has been opened. One without it may be the empty replacement of a lost one: see confirmShard.
	// Its value is not read.
	ShardCountKey = "c/shard-count"
	// InstallationKey gets a random value with ShardCountKey, so that a cluster that is installed again accepts no earlier cursor. No backup has it.
	InstallationKey = "c/installation"
	// AuditTimesKey holds AuditTimes, in every shard. No backup has it.
	AuditTimesKey = "controller/audit-times"
	// RemovalPrefix has removalSlotCount keys. Each removal of a version overwrites one with its
	// reference, so etcd's revision history is the log of removals (journal/takedowns.md).
	RemovalPrefix = "removal/"
	// LogPrefix + <number of the last entry> holds consecutive entries of the change log, and LogEndKey the highest number. No backup has them.
	LogPrefix = "log/"
	LogEndKey = "c/log-end"
	// LogCursorPrefix + <consumer> holds the number of the last entry that the consumer has handled.
	LogCursorPrefix = "c/log-cursor/"
	// SiteFenceKey holds a copy of the site's role, on which writes are conditional. No backup has it.
	SiteFenceKey = "c/site"
	// PurgeNoticePrefix + <due time>/<random> holds a PurgeNotice from its first attempt until its delivery. Rebuilds and v0.7.0 store it there at once.
	PurgeNoticePrefix = "purge/"
	// TombstonePrefix + <version> holds the time at which a version that will never be referenced
	// again was collected. It is the evidence for deleting its files if they reappear.
	TombstonePrefix = "tombstone/"
	// OriginPrefix + <hash of the directory>/<id> holds an Origin. The hash selects the shard, as an ID does.
	OriginPrefix = "origin/"
	// PopularityPrefix + <name> holds one part of the controller's view counts, in the shard of that name.
	PopularityPrefix = "w/"
	// QuarantinePrefix + <key> holds the undecodable value that a rebuild has removed from the key. Nothing reads it.
	QuarantinePrefix = "undecodable/"
)

// The keys of shard 0 only.
const (
	DirectoriesPrefix = "directories/" // directories/<name>: directoriesValue
	// LeaderKey holds a leaderValue that the leader rewrites every heartbeatInterval.
	LeaderKey      = "controller/leader"
	NodePrefix     = "n/" // n/<name>: cluster.Node
	PremierePrefix = "p/" // p/<id>: video.Premiere
	// RegistryKey gets a new random value with every change under NodePrefix.
	RegistryKey = "c/registry"
	// The newest NodeID is the etcd version of NodeCounterKey plus the value of NodeIDBaseKey.
	NodeCounterKey = "c/node-counter"
	NodeIDBaseKey  = "c/node-id-base"
	// NodeIDPrefix + <ID> holds the name that has obtained the ID in this incarnation.
	// It makes concurrent registrations with one ID conflict.
	NodeIDPrefix = "c/node-id/"
	// RebuildKey holds the RebuildState. It exists once the catalog may have lost commits.
	RebuildKey = "c/rebuild"
	// RemovedNodePrefix + <name> holds the ID of the last storage node of that name that was removed.
	// It is the only trace of a removal by v0.7.0.
	RemovedNodePrefix = "removed-node/"
	// RetiredNodePrefix + <ID> holds a cluster.RetiredNode. It is below RemovedNodePrefix, so that
	// the backups of v0.7.0 include it. No name begins with a slash.
	RetiredNodePrefix = RemovedNodePrefix + "/"
	// RosterLimitKey holds the RosterLimit. A new incarnation has none until its rebuild is complete.
	RosterLimitKey = "c/roster-limit"
	// PremiereChangePrefix + <id> exists from a change of the video's premiere until the
	// controller has read it. It holds the video.Premiere, without viewers after a deletion.
	PremiereChangePrefix = "premiere-change/"
	RebalanceTargetsKey  = "controller/rebalance-targets" // []RebalanceTarget
	// MirrorProgressPrefix + <target cluster>/<index>-of-<count> holds an api.MirrorProgress as JSON. No backup has it.
	MirrorProgressPrefix = "mirror/"
	// MemberPlanKey holds the membership.Plan, once the members have been changed. No backup has it.
	MemberPlanKey = "c/member-plan"
	// OpenedShardPrefix names the other shards that have had ShardCountKey.
	OpenedShardPrefix = "c/opened-shard/"
)

// Every key is in [FirstKey, LastKey).
const FirstKey, LastKey = "\x00", "\xff"
