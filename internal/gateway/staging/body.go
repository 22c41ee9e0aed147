package staging

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/sovira/vodstore/internal/gateway/spool"
)

// body is the content of a request in a spool file.
type body struct {
	*spool.Transfer
	size    int64
	eTag    string
	release func()
}

// receiveBody returns the errors of reader unchanged. The caller releases the body.
func (s *Store) receiveBody(ctx context.Context, reader io.Reader) (*body, error) {
	if err := s.bodySlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	file, err := s.Videos.SpoolDir.CreateFile()
	if err != nil {
		s.bodySlots.Release(1)
		return nil, s.Videos.ReportSpoolFailure(err)
	}
	hash := md5.New()
	received := &body{Transfer: spool.Start(file, io.TeeReader(io.LimitReader(reader, int64(s.Videos.MaxUploadBytes)+1), hash), func() {}), release: func() {
		go file.Close() // The response need not wait until the pages are freed.
		s.bodySlots.Release(1)
	}}
	if received.size, err = received.Wait(); err == nil && received.size > int64(s.Videos.MaxUploadBytes) {
		err = s.Videos.NewTooLargeProblem()
	}
	if err != nil {
		received.release()
		return nil, s.describeSpoolError(err)
	}
	received.eTag = fmt.Sprintf(`"%x"`, hash.Sum(nil))
	return received, nil
}

func (s *Store) describeSpoolError(err error) error {
	if _, found := errors.AsType[*fs.PathError](err); found || spool.IsFull(err) {
		return s.Videos.ReportSpoolFailure(err)
	}
	return err
}

// spoolFile calls consume with a file of size bytes that fill has written.
func (s *Store) spoolFile(size int64, fill func(io.WriterAt) error, consume func(io.ReaderAt) error) error {
	if size > int64(s.Videos.MaxUploadBytes) {
		return s.Videos.NewTooLargeProblem()
	} else if err := s.Videos.SpoolDir.CheckSpace(size); err != nil {
		return s.Videos.ReportSpoolFailure(err)
	}
	file, err := s.Videos.SpoolDir.CreateFile()
	if err != nil {
		return s.Videos.ReportSpoolFailure(err)
	}
	defer func() { go file.Close() }()
	if err = file.Truncate(size); err == nil {
		err = fill(file)
	}
	if err != nil {
		return s.describeSpoolError(err)
	}
	return consume(file)
}
