// Package ingest makes an upload durable: it registers an intent, writes 12 copies on distinct
// servers and commits the record.
package ingest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/platform/digest"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// resolveTimeout bounds the attempts to learn the outcome of a commit or an abort.
const resolveTimeout = 15 * time.Second

// ErrUnavailable means that the upload cannot be made durable now.
var ErrUnavailable = errors.New("the upload cannot be made durable now")

// ErrUnconfirmed accompanies ErrUnavailable if the commit may have taken effect.
var ErrUnconfirmed = errors.New("unconfirmed and may still take effect")

// The writes of an upload may take baseWriteTimeout, plus objectWriteTimeout for each object sent.
// That is long enough for the share of a saturated disk that uploads are guaranteed.
const (
	baseWriteTimeout   = 5 * time.Minute
	objectWriteTimeout = 5 * time.Second
)

// Server is a storage node that may receive a copy. A Weight of 0 marks a node that is believed to
// be down or full: it is tried only when the others do not suffice.
type Server struct {
	optimizer.Candidate
	Address string
	// MayHaveReturned means that only an outdated plan has set Weight to 0.
	MayHaveReturned bool
}

// Uploader stores videos.
type Uploader struct {
	Catalog     *catalog.Catalog
	Client      *http.Client
	Logger      *slog.Logger
	ListServers func() []Server
	Memory      *Memory
	// RetainReplacedFor is how long the version that an upload replaces stays readable.
	RetainReplacedFor time.Duration

	commits commitQueue
}

// integrityChecker is a source that can tell whether its earlier reads were correct.
type integrityChecker interface{ CheckIntegrity() error }

// cancelableSource ends parsing and remuxing, which take no context, at their next read.
type cancelableSource struct {
	source          io.ReaderAt
	getContextError func() error
}

func (s cancelableSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := s.getContextError(); err != nil {
		return 0, err
	}
	return s.source.ReadAt(buffer, offset)
}

// Upload stores source as the current version of request.ID. parse returns the asset of source; it runs
// beside the hashing, because it may wait for the end of a source that is still arriving.
func (u *Uploader) Upload(ctx context.Context, request Request, source io.ReaderAt, size int64, parse func(source io.ReaderAt) (*media.Asset, error)) (*Result, error) {
	reserved := &reservation{Memory: u.Memory, sourceBytes: size, objectBytes: int64(cmp.Or(request.SegmentBytes, typicalObjectBytes))}
	for {
		if err := reserved.acquire(ctx, source); err != nil {
			return nil, err
		}
		result, err := u.attemptUpload(ctx, request, source, size, func() (*media.Asset, error) {
			asset, err := parse(&meteredSource{ReaderAt: cancelableSource{source, ctx.Err}, reserved: reserved})
			if err == nil {
				asset.ReserveMemory = reserved.grow
			}
			return asset, err
		})
		if reserved.release(); !errors.Is(err, errNeedsMemory) {
			return result, err
		}
	}
}

func (u *Uploader) attemptUpload(ctx context.Context, request Request, source io.ReaderAt, size int64, parse func() (*media.Asset, error)) (*Result, error) {
	upload := request.Prepared.take()
	if upload == nil {
		upload = u.newUpload(request.ID)
	}
	if upload.mayUseReserve = request.MayUseReserve; request.MayUseReserve {
		ctx = kv.WithTakedownReserve(ctx)
	}
	upload.record.Size, upload.record.SourceName = size, video.SelectSourceName(request.ID, request.SourceName)
	if request.Period != nil {
		// Only an adoption needs the marker. If too few nodes store it, the commit's markers fail too.
		go func(reference video.Reference) { _ = u.Catalog.MarkRequestedPeriod(ctx, reference, *request.Period) }(upload.record.Reference())
	}
	err := upload.write(ctx, source, parse)
	if checker, found := source.(integrityChecker); found { // A parser may have ignored a failed read, or blamed the file.
		err = cmp.Or(checker.CheckIntegrity(), err)
	}
	if err == nil {
		err = request.Digest.Check(upload.record.SHA256)
	}
	if err == nil && request.BeforeCommit != nil {
		err = upload.runBeforeCommit(ctx, request)
	}
	var replaced *video.Record
	if err == nil {
		replaced, err = upload.commit(ctx, request)
	}
	if err != nil {
		if upload.hasIntent.Load() {
			go upload.abort(context.WithoutCancel(ctx))
		}
		return nil, err
	}
	return &Result{Record: upload.record, Manifest: upload.manifest, Replaced: replaced}, nil
}

// write fills in the record while it writes the copies and renews the intent.
func (u *upload) write(ctx context.Context, source io.ReaderAt, parse func() (*media.Asset, error)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go u.renewIntent(ctx, u.record.Reference(), cancel)

	group, groupContext := errgroup.WithContext(ctx)
	if u.cancelPrepared != nil {
		context.AfterFunc(groupContext, u.cancelPrepared)
	}
	var sum [sha256.Size]byte
	group.Go(func() (err error) {
		sum, err = digest.Compute(groupContext, source, u.record.Size)
		return err
	})
	group.Go(func() (err error) {
		if u.asset, err = parse(); err != nil {
			return err
		}
		go u.enforceWriteTimeout(ctx, source, cancel)
		return u.writeCopies(groupContext)
	})
	if err := group.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return err
	}

	u.record.SHA256, u.record.CreatedAt = sum, u.Catalog.Now()
	u.record.Duration, u.record.SegmentCount = u.manifest.Duration(), u.manifest.SegmentCount()
	u.record.ObjectCount, u.record.FragmentBytes = len(u.manifest.Objects), int64(len(u.encodedManifest))
	for _, object := range u.manifest.Objects {
		u.record.FragmentBytes += int64(erasure.BlockSize(int(object.Size)))
	}
	u.record.ManifestChecksum = erasure.ChecksumManifest(u.record.Version, u.encodedManifest)
	return nil
}

// runBeforeCommit renews the intent meanwhile.
func (u *upload) runBeforeCommit(ctx context.Context, request Request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go u.renewIntent(ctx, u.record.Reference(), cancel)
	err := request.BeforeCommit(ctx, u.record.Version, u.manifest)
	return cmp.Or(context.Cause(ctx), err)
}

func (u *upload) renewIntent(ctx context.Context, reference video.Reference, cancel context.CancelCauseFunc) {
	for wait.Sleep(ctx, catalog.UploadRenewInterval) {
		// Other errors are harmless: the commit fails if the intent has expired by then.
		if u.hasIntent.Load() && errors.Is(u.Catalog.UpdateUpload(ctx, reference, nil), catalog.ErrUploadAborted) {
			cancel(fmt.Errorf("%w: its intent expired", ErrUnavailable))
		}
	}
}

// enforceWriteTimeout counts from the end of source, which arrives regardless of the storage nodes.
func (u *upload) enforceWriteTimeout(ctx context.Context, source io.ReaderAt, cancel context.CancelCauseFunc) {
	if arriving, found := source.(arrivingSource); found {
		_, _ = arriving.Wait() // Reads of source report its failure.
	}
	startedAt := time.Now()
	for remaining := baseWriteTimeout; wait.Sleep(ctx, remaining); {
		objectCount := u.sentObjectCount.Load()
		timeout := baseWriteTimeout + time.Duration(objectCount)*objectWriteTimeout
		if remaining = timeout - time.Since(startedAt); remaining <= 0 {
			cancel(fmt.Errorf("%w: the storage nodes did not write %d objects within %s", ErrUnavailable, objectCount, timeout))
			return
		}
	}
}

// commit repeats the transaction while its outcome is unknown.
func (u *upload) commit(ctx context.Context, request Request) (replaced *video.Record, err error) {
	defer u.commits.enter(ctx, u.record.ID)()
	options := catalog.CommitOptions{Precondition: request.Precondition, RetainReplacedFor: u.RetainReplacedFor, PublicPatterns: request.PublicPatterns, KeepsPublicPatterns: request.KeepsPublicPatterns, Period: request.Period}
	options.MayHaveCommitted = new(false)
	err = resolveOutcome(ctx, cmp.Or(request.ResolveTimeout, resolveTimeout), func(ctx context.Context) (err error) {
		replaced, err = u.Catalog.CommitUploadWithOptions(ctx, &u.record, options)
		return err
	})
	switch {
	case err == nil || errors.Is(err, video.ErrPreconditionFailed) || errors.Is(err, catalog.ErrStandby) || errors.Is(err, video.ErrEmptyPeriod):
		return replaced, err
	case errors.Is(err, catalog.ErrUploadAborted) || !*options.MayHaveCommitted:
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	default:
		return nil, fmt.Errorf("%w: the commit of version %s is %w: %w", ErrUnavailable, u.record.Version, ErrUnconfirmed, err)
	}
}

// abort retires the copies unless a commit came first. If it fails, the intent expires.
func (u *upload) abort(ctx context.Context) {
	err := resolveOutcome(ctx, resolveTimeout, func(ctx context.Context) error { return u.Catalog.AbortUpload(ctx, u.record.Reference()) })
	if err != nil {
		u.Logger.Info("upload not aborted", "video_id", u.record.ID, "version", u.record.Version.String(), "error", err)
	}
}

// resolveOutcome repeats transaction while the catalog is unavailable. After timeout, its error has the last cause.
func resolveOutcome(ctx context.Context, timeout time.Duration, transaction func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var cause error
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		err := transaction(ctx)
		if err != nil && !errors.Is(err, kv.ErrUnavailable) {
			err = backoff.Permanent(err)
		} else if ctx.Err() == nil || cause == nil { // An attempt that the timeout ends names no cause.
			cause = err
		}
		return struct{}{}, err
	}, backoff.WithBackOff(backoff.NewConstantBackOff(200*time.Millisecond)))
	if cause != nil && errors.Is(err, context.DeadlineExceeded) {
		return cause
	}
	return err
}
