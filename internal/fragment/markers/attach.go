package markers

import (
	"context"
	"fmt"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// AttachOnce is Attach for a command. It reads the registry and the roster limit once.
func AttachOnce(ctx context.Context, store *catalog.Catalog, identity *credentials.Credentials) error {
	writer := Attach(store, control.NewHTTPClient(identity.NewTLSConfig()))
	if store.NewNodeWatcher(writer.SetNodes).Refresh(ctx) > 0 {
		return nil
	}
	if _, err := store.ListNodes(ctx); err != nil {
		return fmt.Errorf("read the registered nodes: %w", err)
	}
	return nil
}
