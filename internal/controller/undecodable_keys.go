package controller

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	maxReportedKeys        = 20
	undecodableKeyInterval = 10 * time.Second
)

// undecodableKeys names the catalog keys that the loops have skipped, until they change.
type undecodableKeys struct {
	catalog *catalog.Catalog
	logger  *slog.Logger

	mutex     sync.Mutex
	revisions map[string]int64 // if the report had none, 0 until forgetChangedKeys has read it
}

func (u *undecodableKeys) reportKey(failure *schema.DecodeError) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if _, isKnown := u.revisions[failure.Key]; !isKnown && len(u.revisions) < maxReportedKeys {
		u.revisions[failure.Key] = failure.Revision
		u.logger.Error("skipping a catalog key that cannot be decoded", "error", failure)
	}
}

func (u *undecodableKeys) listKeys() []string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Sorted(maps.Keys(u.revisions))
}

func (u *undecodableKeys) listConditions() []api.Condition {
	keys := u.listKeys()
	if len(keys) == 0 {
		return nil
	}
	return []api.Condition{{Level: api.HealthCritical, Message: fmt.Sprintf("catalog keys cannot be decoded, so their videos are not maintained: %.200q", keys)}}
}

// forgetChangedKeys runs until ctx ends.
func (u *undecodableKeys) forgetChangedKeys(ctx context.Context) {
	wait.Repeat(ctx, undecodableKeyInterval, func() {
		for _, key := range u.listKeys() {
			revision, err := u.catalog.GetKeyRevision(ctx, key)
			if err != nil {
				return
			}
			u.mutex.Lock()
			if previous := u.revisions[key]; revision == 0 || previous != 0 && previous != revision {
				delete(u.revisions, key)
			} else {
				u.revisions[key] = revision
			}
			u.mutex.Unlock()
		}
	})
}
