package kv

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
)

// Evidence is an entry that justifies a deletion. A scan reads it from one member, whose checksums do
// not cover its memory, or damage from before they were computed.
type Evidence struct {
	Key        string
	IsExpected func(*mvccpb.KeyValue) bool
}

// ConfirmEvidence returns an error unless a majority of the members holds each entry.
func (s *Shard) ConfirmEvidence(ctx context.Context, entries ...Evidence) error {
	connections := s.members.listConnections()
	requiredCount := len(connections)/2 + 1
	if requiredCount == 1 {
		return nil
	}
	for batch := range slices.Chunk(entries, EntriesPerBatch) {
		if err := confirmBatch(ctx, connections, batch, requiredCount); err != nil {
			return fmt.Errorf("fewer than %d members of shard %d confirm the evidence for a deletion: %w", requiredCount, s.Index, err)
		}
	}
	return nil
}

func confirmBatch(ctx context.Context, connections []*grpc.ClientConn, batch []Evidence, requiredCount int) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	results := make(chan error, len(connections))
	for _, connection := range connections {
		go func() { results <- checkEvidence(ctx, pb.NewKVClient(connection), batch) }()
	}
	var failures error
	for range connections {
		if err := <-results; err != nil {
			failures = errors.Join(failures, err)
		} else if requiredCount--; requiredCount == 0 {
			return nil
		}
	}
	return failures
}

func checkEvidence(ctx context.Context, member pb.KVClient, batch []Evidence) error {
	request := &pb.TxnRequest{}
	for _, expected := range batch {
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(expected.Key)}}})
	}
	response, err := member.Txn(ctx, request)
	if err != nil {
		return err
	}
	for index, expected := range batch {
		if !slices.ContainsFunc(response.Responses[index].GetResponseRange().GetKvs(), expected.IsExpected) {
			return fmt.Errorf("key %q is absent or differs", expected.Key)
		}
	}
	return nil
}
