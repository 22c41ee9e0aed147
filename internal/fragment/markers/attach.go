package markers

import (
	"context"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// AttachOnce is Attach for a command. It reads the registry and the roster limit once, and again only for a write after MaxDrainStateAge.
func AttachOnce(ctx context.Context, store *catalog.Catalog, identity *credentials.Credentials) error {
	writer := Attach(store, control.NewHTTPClient(identity.NewTLSConfig()))
	watcher := store.NewNodeWatcher(writer.SetNodes)
	writer.GetRegistryAge = func() time.Duration {
		if store.GetRegistryAge() > MaxDrainStateAge {
			watcher.Refresh(ctx)
		}
		return store.GetRegistryAge()
	}
	if watcher.Refresh(ctx) > 0 {
		return nil
	}
	if _, err := store.ListNodes(ctx); err != nil {
		return fmt.Errorf("read the registered nodes: %w", err)
	}
	return nil
}
