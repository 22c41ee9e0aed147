package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
)

// evidence is an entry that justifies a deletion. A scan reads it from one member, whose checksums do
// not cover its memory, or damage from before they were computed.
type evidence struct {
	key        string
	isExpected func(*mvccpb.KeyValue) bool
}

// ConfirmRetirements returns an error unless a majority of the shard's members holds each retirement.
func (c *Catalog) ConfirmRetirements(ctx context.Context, shardIndex int, retirements []StoredRetirement) error {
	var entries []evidence
	for _, retirement := range retirements {
		entries = append(entries, evidence{retirement.key, func(entry *mvccpb.KeyValue) bool { return string(entry.Value) == retirement.value }})
	}
	return c.shards[shardIndex].members.confirmEvidence(ctx, entries...)
}

// ConfirmTombstones is ConfirmRetirements for the tombstones of versions.
func (c *Catalog) ConfirmTombstones(ctx context.Context, shardIndex int, versions []video.Version) error {
	var entries []evidence
	for _, version := range versions {
		entries = append(entries, evidence{tombstonePrefix + version.String(), func(*mvccpb.KeyValue) bool { return true }})
	}
	return c.shards[shardIndex].members.confirmEvidence(ctx, entries...)
}

// ConfirmExpiry is ConfirmRetirements for the ExpiresAt of a replaced version.
func (c *Catalog) ConfirmExpiry(ctx context.Context, shardIndex int, replaced *video.Record) error {
	key, expiresAt := formatVersionKey(replacedPrefix, replaced.Reference()), replaced.ExpiresAt
	return c.shards[shardIndex].members.confirmEvidence(ctx, evidence{key, func(entry *mvccpb.KeyValue) bool {
		var stored video.Record
		return decodeRecord(entry, &stored) == nil && stored.ExpiresAt.Equal(expiresAt)
	}})
}

func (m *memberSet) confirmEvidence(ctx context.Context, entries ...evidence) error {
	requiredCount := len(m.connections)/2 + 1
	if requiredCount == 1 {
		return nil
	}
	for batch := range slices.Chunk(entries, entriesPerBatch) {
		if err := m.confirmBatch(ctx, batch, requiredCount); err != nil {
			return fmt.Errorf("fewer than %d members of shard %d confirm the evidence for a deletion: %w", requiredCount, m.shardIndex, err)
		}
	}
	return nil
}

func (m *memberSet) confirmBatch(ctx context.Context, batch []evidence, requiredCount int) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	results := make(chan error, len(m.connections))
	for _, connection := range m.connections {
		go func() { results <- checkEvidence(ctx, pb.NewKVClient(connection), batch) }()
	}
	var failures error
	for range m.connections {
		if err := <-results; err != nil {
			failures = errors.Join(failures, err)
		} else if requiredCount--; requiredCount == 0 {
			return nil
		}
	}
	return failures
}

func checkEvidence(ctx context.Context, member pb.KVClient, batch []evidence) error {
	request := &pb.TxnRequest{}
	for _, expected := range batch {
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(expected.key)}}})
	}
	response, err := member.Txn(ctx, request)
	if err != nil {
		return err
	}
	for index, expected := range batch {
		if !slices.ContainsFunc(response.Responses[index].GetResponseRange().GetKvs(), expected.isExpected) {
			return fmt.Errorf("key %q is absent or differs", expected.key)
		}
	}
	return nil
}
