package site

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/ingest"
)

// largeHeaderMutex lets the process hold one header of over maxUnspooledBytes in memory. Its holder waits for no client.
var largeHeaderMutex sync.Mutex

func (s *Server) readStoredVersion(body io.Reader, id string) (*ingest.StoredVersion, error) {
	var length uint32
	if err := binary.Read(body, binary.BigEndian, &length); err != nil {
		return nil, s.describeHeaderError(err)
	} else if length > maxHeaderBytes {
		return nil, s.describeHeaderError(fmt.Errorf("its length is %d, expected at most %d", length, maxHeaderBytes))
	}
	source := body
	if length > maxUnspooledBytes {
		file, err := s.Videos.SpoolDir.CreateFile()
		if err != nil {
			return nil, s.Videos.ReportSpoolFailure(err)
		}
		defer func() { go file.Close() }()
		if _, err := io.CopyN(file, body, int64(length)); err != nil {
			return nil, s.describeHeaderError(err)
		}
		largeHeaderMutex.Lock()
		defer largeHeaderMutex.Unlock()
		source = io.NewSectionReader(file, 0, int64(length))
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(source, encoded); err != nil {
		return nil, s.describeHeaderError(err)
	}
	var header storedHeader
	if err := decodeChecked(encoded, "header of the version", &header); err != nil {
		return nil, err
	} else if header.Record.ID != id {
		return nil, api.NewProblem(http.StatusBadRequest, "the version is of video %.140q, expected %q", header.Record.ID, id)
	}
	decoded, err := manifest.Decode(header.Manifest)
	if err != nil {
		return nil, api.NewProblem(http.StatusBadRequest, "the manifest is invalid: %s", err)
	}
	return &ingest.StoredVersion{Record: header.Record, Manifest: decoded, Objects: body}, nil
}

func (s *Server) describeHeaderError(err error) error {
	if _, isOfSpool := errors.AsType[*fs.PathError](err); isOfSpool {
		return s.Videos.ReportSpoolFailure(err)
	}
	return httpio.DescribeBodyError("the header of the version is invalid", err)
}
