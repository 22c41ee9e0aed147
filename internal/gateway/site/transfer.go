package site

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// MaxSnapshotListBytes allows for the largest deny list of one video, and for maxSnapshotPatternBytes.
	MaxSnapshotListBytes = 16 << 20
	// With the parameter patterns_from, a snapshot has the patterns of no further version once they reach maxSnapshotPatternBytes.
	maxSnapshotPatternBytes = 2 << 20
	maxHeaderBytes          = 256 << 20
	// The objects of a smaller version need no spool file.
	maxUnspooledBytes = 256 << 10
	checksumBytes     = 8
)

var errNotCommitted = errors.New("the copy is not needed")

// storedHeader precedes the objects of a version, after its length in 4 bytes.
type storedHeader struct {
	Record   video.Record `cbor:"1,keyasint"`
	Manifest []byte       `cbor:"2,keyasint"`
}

// encodeChecked appends a checksum, because the value passes through a client and two connections.
func encodeChecked(value any) []byte {
	encoded := []byte(schema.EncodeValue(value))
	return binary.BigEndian.AppendUint64(encoded, xxh3.Hash(encoded))
}

func decodeChecked(encoded []byte, name string, value any) error {
	end := len(encoded) - checksumBytes
	if end < 0 || binary.BigEndian.Uint64(encoded[end:]) != xxh3.Hash(encoded[:end]) {
		return api.NewProblem(http.StatusBadRequest, "the %s does not have its checksum", name)
	}
	return decodeValue(encoded[:end], name, value)
}

func decodeValue(encoded []byte, name string, value any) error {
	if err := schema.DecodeValue(&mvccpb.KeyValue{Key: []byte(name), Value: encoded}, value); err != nil {
		return api.NewProblem(http.StatusBadRequest, "the %s is invalid: %s", name, err)
	}
	return nil
}

func encodeSnapshot(snapshot *catalog.Snapshot) api.Snapshot {
	return api.Snapshot{ID: snapshot.ID, State: encodeChecked(snapshot), Exists: snapshot.Current != nil}
}

// ListDeletedIDs implements GET /v1/mirror/deleted-ids.
func (s *Server) ListDeletedIDs(writer http.ResponseWriter, request *http.Request) error {
	limit, err := httpio.ParsePositiveParameter(request, "limit", catalog.MaxListLimit)
	if err != nil {
		return err
	}
	ids, cursor, err := s.catalog.ListDeletedIDs(request.Context(), request.URL.Query().Get("after"), min(limit, catalog.MaxListLimit))
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, api.DeletedIDList{IDs: append([]string{}, ids...), NextAfter: cursor})
}

// GetSnapshots implements GET /v1/mirror/snapshots. A video that cannot be read fails by itself.
func (s *Server) GetSnapshots(writer http.ResponseWriter, request *http.Request) error {
	ctx, ids := request.Context(), request.URL.Query()["id"]
	if len(ids) > api.MaxSnapshotCount {
		return api.NewProblem(http.StatusBadRequest, "the query has %d IDs, expected at most %d", len(ids), api.MaxSnapshotCount)
	}
	patternsFrom := request.URL.Query().Get("patterns_from")
	firstVersion, err := video.ParseVersion(patternsFrom)
	if err != nil && patternsFrom != "" && patternsFrom != api.PatternsFromStart {
		return api.NewProblem(http.StatusBadRequest, "patterns_from: %s", err)
	}
	encodeLimited := func(snapshot catalog.Snapshot) api.Snapshot {
		if patternsFrom != "" {
			snapshot.Versions = slices.Clone(snapshot.Versions) // The query may repeat an ID.
			snapshot.LimitPatterns(firstVersion, cmp.Or(s.patternLimitBytes, maxSnapshotPatternBytes))
		}
		return encodeSnapshot(&snapshot)
	}
	list := api.SnapshotList{Snapshots: make([]api.Snapshot, len(ids))}
	for index, id := range ids {
		if list.Snapshots[index].ID = id; video.ValidateID(id) != nil {
			return api.NewProblem(http.StatusBadRequest, "%s", video.ValidateID(id))
		}
	}
	batch, _ := s.catalog.GetSnapshots(ctx, ids) // The videos that it lacks are read again.
	var lookups sync.WaitGroup
	for index, id := range ids {
		if position := slices.IndexFunc(batch, func(snapshot *catalog.Snapshot) bool { return snapshot.ID == id }); position >= 0 {
			list.Snapshots[index] = encodeLimited(*batch[position])
			continue
		}
		lookups.Go(func() {
			if single, err := s.catalog.GetSnapshots(ctx, []string{id}); err != nil {
				list.Snapshots[index].Error = err.Error()
			} else {
				list.Snapshots[index] = encodeLimited(*single[0])
			}
		})
	}
	lookups.Wait()
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

// ApplySnapshots implements POST /v1/mirror/snapshots.
func (s *Server) ApplySnapshots(writer http.ResponseWriter, request *http.Request) error {
	var list api.SnapshotList
	if err := httpio.ReadJSONWithLongValues(writer, request, MaxSnapshotListBytes, &list); err != nil {
		return err
	} else if len(list.Snapshots) > api.MaxSnapshotCount {
		return api.NewProblem(http.StatusBadRequest, "the list has %d snapshots, expected at most %d", len(list.Snapshots), api.MaxSnapshotCount)
	}
	results := make([]api.SnapshotResult, len(list.Snapshots))
	firstCopies := s.findFirstCopies(request.Context(), &list)
	var writes sync.WaitGroup
	for index, snapshot := range list.Snapshots {
		if missing := firstCopies[snapshot.ID]; missing != nil {
			results[index] = newSnapshotResult(snapshot.ID, catalog.MirrorResult{Missing: &videostate.SnapshotVersion{Version: missing.Version, FragmentBytes: missing.FragmentBytes}})
			continue
		}
		writes.Go(func() {
			var err error
			if results[index], _, err = s.applySnapshot(request.Context(), &list, index, nil); err != nil {
				results[index].Error = err.Error()
			}
		})
	}
	writes.Wait()
	return httpio.WriteJSON(writer, http.StatusOK, api.SnapshotResultList{Results: results})
}

// findFirstCopies returns, by ID, the versions of list that need only their transfer. Their snapshots have nothing
// to apply and no takedown to guard, so one read for each shard replaces a transaction for each video.
func (s *Server) findFirstCopies(ctx context.Context, list *api.SnapshotList) map[string]*video.Record {
	unrestricted, missing := map[string]*video.Record{}, map[string]*video.Record{}
	for _, snapshot := range list.Snapshots {
		var source catalog.Snapshot
		if !list.IsMerge && decodeChecked(snapshot.State, "snapshot", &source) == nil && source.IsUnrestricted() && source.ID == snapshot.ID && video.ValidateID(source.ID) == nil {
			unrestricted[source.ID] = source.Current
		}
	}
	stored, _ := s.catalog.GetSnapshots(ctx, slices.Collect(maps.Keys(unrestricted))) // applySnapshot reports the errors.
	for _, local := range stored {
		if len(local.Versions) == 0 {
			missing[local.ID] = unrestricted[local.ID]
		}
	}
	return missing
}

// applySnapshot also reports whether it has committed sibling, which may be nil.
func (s *Server) applySnapshot(ctx context.Context, list *api.SnapshotList, index int, sibling *video.Record) (result api.SnapshotResult, isCommitted bool, _ error) {
	snapshot := &list.Snapshots[index]
	result.ID = snapshot.ID
	request := catalog.MirrorRequest{Source: &catalog.Snapshot{}, IsMerge: list.IsMerge, Copy: sibling, RetainFor: s.Videos.Uploader.RetainReplacedFor}
	if err := cmp.Or(decodeValue(list.Ticket, "ticket", &request.Ticket), decodeChecked(snapshot.State, "snapshot", request.Source)); err != nil {
		return result, false, err
	} else if request.Source.ID != snapshot.ID || sibling != nil && sibling.ID != snapshot.ID {
		return result, false, api.NewProblem(http.StatusBadRequest, "the snapshot is of video %.140q, expected %.140q", request.Source.ID, snapshot.ID)
	}
	for _, name := range snapshot.UnreadableVersions {
		version, err := video.ParseVersion(name)
		if err != nil {
			return result, false, api.NewProblem(http.StatusBadRequest, "unreadable_versions: %s", err)
		}
		request.Unreadable = append(request.Unreadable, version)
	}
	if request.Source.IsUnknown() && !list.IsMerge {
		var err error
		if request.MayLackDeletes, err = s.mayLackDeletes(ctx); err != nil {
			return result, false, err
		}
	}
	applied, err := s.catalog.ApplySnapshot(ctx, request)
	return newSnapshotResult(snapshot.ID, applied), applied.IsCopyCommitted, err
}

// mayLackDeletes reports whether the primary may have forgotten a delete that this standby has not applied.
func (s *Server) mayLackDeletes(ctx context.Context) (bool, error) {
	state, err := s.catalog.GetSite(ctx)
	if err != nil || s.catalog.Now().Sub(state.Since) <= catalog.MaxMirrorGap {
		return false, err
	}
	list, err := listProgress(ctx, s.catalog)
	return s.catalog.Now().Sub(getLeaseStart(list, s.clusterID, &state)) > catalog.MaxMirrorGap, err
}

func newSnapshotResult(id string, applied catalog.MirrorResult) api.SnapshotResult {
	result := api.SnapshotResult{ID: id, IsChanged: applied.IsChanged, IsSuperseded: applied.IsSuperseded, Conflicts: applied.Conflicts}
	if applied.Missing != nil {
		result.MissingVersion, result.MissingBytes = applied.Missing.Version.String(), applied.Missing.FragmentBytes*video.DataFragments
	}
	if applied.MissingPatterns != nil {
		result.PatternsFrom = applied.MissingPatterns.String()
	}
	return result
}

// GetStoredVersion implements GET /v1/mirror/videos/{id}. It reads in the class of downloads.
func (s *Server) GetStoredVersion(writer http.ResponseWriter, request *http.Request, id string) (err error) {
	ctx, startedAt := request.Context(), time.Now()
	name, err := video.ParseVersion(request.URL.Query().Get("version"))
	if err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	placement, err := s.catalog.GetVersion(ctx, video.Reference{ID: id, Version: name})
	if err != nil {
		return err
	}
	version, err := s.Videos.Versions.OpenForDownload(ctx, placement)
	if err != nil {
		return err
	}
	record, stored := placement.Record, ingest.StoredVersion{Manifest: version.Layout.Manifest}
	record.Homes = [video.TotalFragments]video.Copy{}
	header := encodeChecked(storedHeader{record, manifest.Encode(stored.Manifest)})
	header = append(binary.BigEndian.AppendUint32(nil, uint32(len(header))), header...)
	objectBytes, _ := stored.CountBytes()
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.FormatInt(int64(len(header))+objectBytes, 10))
	guard := s.Videos.GuardDownload(writer, request, placement, startedAt)
	defer guard.Finish(&err)
	source, output := version.NewDownloadSource(), response.TimeoutWriter{Response: guard}
	source.Manifest = &manifest.Manifest{Objects: stored.Manifest.Objects} // Its source is their concatenation.
	if _, err = output.Write(header); err == nil {
		err = s.Videos.Downloads.Copy(ctx, output, source, 0, objectBytes)
	}
	if err != nil {
		s.Videos.Logger.Warn("a mirror's read has ended early", "video_id", id, "error", err)
		panic(http.ErrAbortHandler)
	}
	return nil
}

// PutStoredVersion implements PUT /v1/mirror/videos/{id}. The snapshot follows the objects, so that it is recent however long they take.
func (s *Server) PutStoredVersion(writer http.ResponseWriter, request *http.Request, id string) error {
	release, err := s.Videos.AcquireUploadSlot()
	if err != nil {
		return err
	}
	defer release()
	body := httpio.IdleTimeoutReader{Writer: writer, Body: request.Body}
	version, err := s.readStoredVersion(body, id)
	if err != nil {
		return err
	}
	if objectBytes, _ := version.CountBytes(); objectBytes > maxUnspooledBytes {
		if err = s.Videos.SpoolDir.CheckSpace(objectBytes); err == nil {
			version.Spool, err = s.Videos.SpoolDir.CreateFile()
		}
		if err != nil {
			return s.Videos.ReportSpoolFailure(err)
		}
		defer func() { go version.Spool.Close() }()
	}
	var result api.SnapshotResult
	err = s.Videos.Uploader.StoreSibling(request.Context(), version, func(ctx context.Context, sibling *video.Record) error {
		var list api.SnapshotList
		err := json.NewDecoder(io.LimitReader(body, MaxSnapshotListBytes)).Decode(&list)
		if httpio.ClearReadDeadline(writer); err != nil || len(list.Snapshots) != 1 {
			return api.NewProblem(http.StatusBadRequest, "the objects are followed by %d snapshots, expected one (%v)", len(list.Snapshots), err)
		}
		var isCommitted bool
		if result, isCommitted, err = s.applySnapshot(ctx, &list, 0, sibling); err == nil && !isCommitted {
			return errNotCommitted
		}
		return err
	})
	if err != nil && !errors.Is(err, errNotCommitted) {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, result)
}
