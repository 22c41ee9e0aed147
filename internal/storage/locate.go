package storage

import (
	"context"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func (s *server) locateCopies(_ context.Context, request *control.LocateRequest) (*control.LocatedCopies, error) {
	located := &control.LocatedCopies{NewNodeCount: s.markers.CountNewNodes(request.LastNodeID)}
	for _, version := range request.Versions {
		located.Keys = append(located.Keys, slices.DeleteFunc(s.store.ListVersionCopies(version), video.CopyKey.IsReplica)...)
	}
	return located, nil
}

func (s *server) listNewNodes(ctx context.Context, request *control.NewNodesRequest) (*control.NewNodes, error) {
	client, err := catalog.Open(s.Credentials)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	nodes, err := client.ListNodes(ctx)
	isKnown := func(node cluster.Node) bool { return node.Role != cluster.RoleStorage || node.ID <= request.LastNodeID }
	return &control.NewNodes{Nodes: slices.DeleteFunc(nodes, isKnown)}, err
}
