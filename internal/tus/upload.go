package tus

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"

	"github.com/google/renameio/v2"
	tusd "github.com/tus/tusd/v2/pkg/handler"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/fsync"
)

type upload struct {
	tusd.Upload
	spool *spool
}

// WriteChunk makes the received bytes durable, at the end and after every checkpointBytes.
func (u *upload) WriteChunk(ctx context.Context, offset int64, source io.Reader) (total int64, err error) {
	info, err := u.GetInfo(ctx)
	for count := int64(checkpointBytes); count == checkpointBytes && err == nil; total += count {
		count, err = u.Upload.WriteChunk(ctx, offset+total, io.LimitReader(source, checkpointBytes))
		if count > 0 {
			err = errors.Join(err, u.spool.writeCheckpoint(info.ID, offset+total+count))
		}
	}
	return total, err
}

func (u *upload) Terminate(ctx context.Context) error {
	info, err := u.GetInfo(ctx)
	if err != nil {
		return err
	}
	return u.spool.remove(info.ID)
}

// FinishUpload ingests the data. It keeps the data after a failure that a retry may not have.
func (u *upload) FinishUpload(ctx context.Context) error {
	info, err := u.GetInfo(ctx)
	if err != nil {
		return err
	}
	clearDeadlines(ctx)
	err = u.spool.ingest(ctx, info)
	var problem *api.Problem
	if !errors.As(err, &problem) {
		return err
	}
	if problem.Status < http.StatusInternalServerError {
		return errors.Join(convertProblem(problem), u.Terminate(ctx))
	}
	return convertProblem(problem)
}

func (s *spool) ingest(ctx context.Context, info tusd.FileInfo) error {
	id, segmentBytes, problem := parseMetadata(info.MetaData)
	if problem != nil {
		return problem
	}
	data, err := os.OpenFile(s.formatPath(info.ID), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer data.Close()
	record, err := s.config.Ingest(ctx, id, data, info.Size, segmentBytes)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(data.Name()+recordSuffix, encoded, 0o600); err != nil {
		return err
	}
	// The record must be durable first, or a power loss could leave an upload that consists of zeros.
	if err := fsync.SyncPaths(s.config.Directory); err != nil {
		return err
	}
	return data.Truncate(0)
}
