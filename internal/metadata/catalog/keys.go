package catalog

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/sovira/vodstore/internal/format/video"
)

// The keys of every shard. All keys of one video are in one shard; a video ID contains no slash.
const (
	currentPrefix    = "v/" // v/<id>: the record of the current version
	replacedPrefix   = "r/" // r/<id>/<version>: the record of a replaced version
	extrasPrefix     = "x/" // x/<id>/<version>/<batch>: extra copies
	publicPrefix     = "a/" // a/<id>/<version>: the patterns of video.PublicFiles
	uploadPrefix     = "u/" // u/<id>/<version>: UploadIntent
	retirementPrefix = "g/" // g/<not before>/<random>/<id>: Retirement
	// fenceKey holds the cluster.Fence of the newest controller; absent means the zero Fence.
	fenceKey = "c/fence"
	// reconcileKey exists from a restore or forced recovery until the controller has reconciled the
	// shard with the nodes' inventories. Nothing may be deleted while it exists. It holds the
	// incarnation, or 0 until that has begun.
	reconcileKey = "c/reconcile"
	// restoreKey exists while a restore is incomplete. No node can register until it is gone.
	restoreKey = "c/restore"
)

// Every key is in [firstKey, lastKey).
const firstKey, lastKey = "\x00", "\xff"

// The keys of shard 0 only.
const (
	nodePrefix     = "n/" // n/<name>: cluster.Node
	premierePrefix = "p/" // p/<id>: video.Premiere
	// registryKey gets a new random value with every change under nodePrefix.
	registryKey = "c/registry"
	// The newest NodeID is the etcd version of nodeCounterKey plus the value of nodeIDBaseKey.
	nodeCounterKey = "c/node-counter"
	nodeIDBaseKey  = "c/node-id-base"
)

// formatVersionKey returns <prefix><id>/<version>.
func formatVersionKey(prefix string, reference video.Reference) string {
	return prefix + reference.ID + "/" + reference.Version.String()
}

// formatRecordKey returns the key of a current or replaced record.
func formatRecordKey(record *video.Record) string {
	if record.ExpiresAt.IsZero() {
		return currentPrefix + record.ID
	}
	return formatVersionKey(replacedPrefix, record.Reference())
}

func formatExtrasKey(reference video.Reference, batchID uint64) string {
	return fmt.Sprintf("%s/%016x", formatVersionKey(extrasPrefix, reference), batchID)
}

// parseVideoID returns the <id> of a key of the form <prefix><id>[/...].
func parseVideoID(key []byte) string {
	_, rest, _ := bytes.Cut(key, []byte("/"))
	id, _, _ := bytes.Cut(rest, []byte("/"))
	return string(id)
}

// parseVersionKey returns the identity in a key of the form <prefix><id>/<version>[/...].
func parseVersionKey(key []byte) (video.Reference, error) {
	parts := strings.SplitN(string(key), "/", 4)
	if len(parts) < 3 {
		return video.Reference{}, newDecodeError(key, "catalog key %q has %d parts, expected at least 3", len(parts))
	}
	version, err := video.ParseVersion(parts[2])
	if err != nil {
		err = newDecodeError(key, "catalog key %q: %w", err)
	}
	return video.Reference{ID: parts[1], Version: version}, err
}
