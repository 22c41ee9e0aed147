package storage

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

var errNoDirectoryRecords = connect.NewError(connect.CodeUnimplemented, errors.New("storage nodes keep no directory records"))

func (*server) writeDirectoryRecord(context.Context, *cluster.DirectoryRecord) (*control.Empty, error) {
	return nil, errNoDirectoryRecords
}

func (*server) readDirectoryRecord(context.Context, *string) (*cluster.DirectoryRecord, error) {
	return nil, errNoDirectoryRecords
}
