package kv

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	KeysPerPage = 4096
	// maxOperationCount is etcd's limit for a transaction.
	maxOperationCount = 128
	// largeValuesPerPage values of etcd's largest size, 1.5 MiB, fit into MaxResponseBytes.
	largeValuesPerPage = 32
)

// readPages returns the entries of each operation at one revision, the newest if revision is 0. It uses one
// transaction unless there are too many operations, a range has over pageSize keys, or the response exceeds MaxResponseBytes.
func (s *Shard) readPages(ctx context.Context, operations []clientv3.Op, revision, pageSize int64) ([][]*mvccpb.KeyValue, int64, error) {
	operations = slices.Clone(operations)
	for index := range operations {
		clientv3.WithLimit(pageSize)(&operations[index])
		clientv3.WithRev(cmp.Or(operations[index].Rev(), revision))(&operations[index])
	}
	var response *clientv3.TxnResponse
	var err error
	if len(operations) <= maxOperationCount {
		response, err = s.Txn(ctx).Then(operations...).Commit()
	}
	switch isTooLarge, half := status.Code(err) == codes.ResourceExhausted, len(operations)/2; {
	case isTooLarge && pageSize > largeValuesPerPage:
		return s.readPages(ctx, operations, revision, largeValuesPerPage)
	case isTooLarge && half > 0, len(operations) > maxOperationCount:
		first, revision, err := s.readPages(ctx, operations[:half], revision, pageSize)
		if err != nil {
			return nil, 0, err
		}
		second, _, err := s.readPages(ctx, operations[half:], revision, pageSize)
		return append(first, second...), revision, err
	case err != nil:
		return nil, 0, err
	}
	revision = cmp.Or(revision, response.Header.GetRevision())
	results := make([][]*mvccpb.KeyValue, len(operations))
	for index, result := range response.Responses {
		page := result.GetResponseRange()
		if results[index] = page.GetKvs(); page.GetMore() {
			operations[index].WithKeyBytes(append(slices.Clone(page.Kvs[len(page.Kvs)-1].Key), 0))
			rest, _, err := s.readPages(ctx, operations[index:index+1], revision, pageSize)
			if err != nil {
				return nil, 0, err
			}
			results[index] = append(page.Kvs, rest[0]...)
		}
	}
	return results, revision, nil
}
