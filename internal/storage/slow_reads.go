package storage

import (
	"context"

	"github.com/sovira/vodstore/internal/rpc/control"
)

func (s *server) explainReads(_ context.Context, reads *[]control.SlowRead) (*[]control.DiskDelay, error) {
	operations, disks := s.queue.GetSlowOperations(), s.store.GetStatus().Disks
	delays := make([]control.DiskDelay, len(*reads))
	for index, read := range *reads {
		file, found := s.locateFile(read.Key)
		if delays[index].QueueTime, delays[index].Service = operations.FindLongest(file, read.Age, read.Duration); found {
			delays[index].Disk = disks[file.Directory].Path
		}
	}
	return &delays, nil
}
