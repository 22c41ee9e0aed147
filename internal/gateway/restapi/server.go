// Package restapi routes and authorizes /v1/, and translates the requests about videos into calls of the service.
package restapi

import (
	"context"
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/gateway/adminapi"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/secrets"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/site"
	"github.com/sovira/vodstore/internal/gateway/staging"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/rpc/node"
)

// Server has the parts of the gateway that the routes use.
type Server struct {
	Node      *node.Node
	Catalog   *catalog.Catalog
	Videos    *service.Service
	Staging   *staging.Store
	Admin     *adminapi.Server
	Secrets   *secrets.Store
	Responder *httpio.Responder
	// Site is the result of NewSiteServer.
	Site   *site.Server
	Pauses *pause.Clock
	// BodyMemoryBytes bounds the large JSON bodies of each operation.
	BodyMemoryBytes int64
	// AddRebuildGate refuses the requests that an incomplete catalog must not answer.
	AddRebuildGate func(http.Handler) http.Handler
	// WaitForClock reports whether the cluster's time is known, which a write needs.
	WaitForClock func(context.Context) bool
	ReadClock    func() (now time.Time, isSynchronized bool)
}
