// Package adminapi serves the part of /v1/ about the cluster: nodes, health and status.
package adminapi

import (
	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/membership"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/node"
)

// Server has the handlers, which restapi routes and authorizes.
type Server struct {
	Node    *node.Node
	Catalog *catalog.Catalog
	Nodes   *membership.Table
	Fence   *membership.Fence
	Reader  *fetch.Reader
	Videos  *service.Service
	// ListSiteConditions returns those of a standby and of the mirrors.
	ListSiteConditions func() []api.Condition
	// ListPurgeConditions is nil without a purge hook.
	ListPurgeConditions func() []api.Condition
}
