package controller

import (
	"fmt"

	"github.com/sovira/vodstore/api"
)

// maxNamedAwaitedNodes bounds a condition. api.RebuildStatus names all.
const maxNamedAwaitedNodes = 100

func describeRebuild(rebuild *api.RebuildStatus) api.Condition {
	condition := api.Condition{Level: api.HealthCritical, Message: fmt.Sprintf("no video can be started until the catalog is rebuilt: %.0f%% done", 100*rebuild.AppliedFraction)}
	switch {
	case rebuild.Running:
	case len(rebuild.AwaitedNodes) == 0:
		condition.Message += ", waiting for storage nodes to start"
	default:
		condition.Message += fmt.Sprintf(", waiting for %d storage nodes: start them, or run vodstore catalog declare-lost", len(rebuild.AwaitedNodes))
		condition.Nodes = rebuild.AwaitedNodes[:min(len(rebuild.AwaitedNodes), maxNamedAwaitedNodes)]
	}
	return condition
}
