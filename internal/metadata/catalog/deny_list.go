package catalog

import (
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

// formatDenyListKey returns the key of a video.DenyList. It has the form of the patterns of the zero version,
// so that every release backs it up and routes it, and no removal of a version deletes it.
func formatDenyListKey(id string) string {
	return formatVersionKey(publicPrefix, video.Reference{ID: id})
}

func putDenyList(id string, list *video.DenyList) clientv3.Op {
	return clientv3.OpPut(formatDenyListKey(id), encodeValue(list))
}
