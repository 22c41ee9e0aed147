// Package media turns an uploaded file into the objects of a video, and those objects back into
// the identical file.
package media

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mpegts"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// Errors from Open and OpenSynthetic wrap one of these, unless reading the source failed. Emit may return them too.
var (
	// ErrUnsupported is a container or codec that HLS cannot carry (HTTP 415).
	ErrUnsupported = track.ErrUnsupported
	// ErrInvalid is an empty, truncated or damaged file, or an invalid parameter (HTTP 422).
	ErrInvalid = track.ErrInvalid
	// ErrTooLarge is a file beyond a documented limit (HTTP 413).
	ErrTooLarge = track.ErrTooLarge
)

// ErrLayoutChanged is returned by at most one Emit of an Asset. The caller discards the objects and calls Emit again.
var ErrLayoutChanged = errors.New("the source needs another layout than its start suggested")

var errEmpty = fmt.Errorf("%w: the file is empty (0 bytes)", ErrInvalid)

// Asset is a parsed source. It reads from the source during Emit.
type Asset struct {
	// Warnings name each track that is stored but not served, and anything that impairs
	// playback. They are complete after Emit, and the manifest retains them.
	Warnings []string
	// ReserveMemory, if set, is called before Emit allocates for an object of objectBytes. Its error ends Emit.
	ReserveMemory func(objectBytes int) error

	source io.ReaderAt
	size   int64
	layout
}

// layout is the format-specific division of a source into playback objects.
type layout struct {
	// template is the manifest without Objects and Windows.
	template    manifest.Manifest
	objectSizes []uint32
	// fillObject writes playback object index into object, which has the length objectSizes[index].
	fillObject func(index int, object []byte) error
	// visitExtents visits the source ranges that playback objects contain. It is nil if the objects
	// concatenate to the source.
	visitExtents extentVisitor
	// inspectSamples, unless nil, completes template from the content of all samples. It runs beside their first emission.
	inspectSamples func(ctx context.Context, template *manifest.Manifest) error
	// startObjects are the objects of a package that players need before segments.
	startObjects []int
	// textTracks are not yet renditions. See CompleteTemplate.
	textTracks []textTrack
	// audioIdentities are set for a title.
	audioIdentities []audioIdentity
	// remuxer is set for a file that is served as fragmented MP4.
	remuxer *remuxer
	// refusal, unless nil, is returned for a new upload. See OpenRestored.
	refusal error
	// needsRepair is mpegts.Index.NeedsRepair.
	needsRepair bool
	// deferredFraming is set for a transport stream whose other fields the first Emit sets.
	deferredFraming *mpegts.Framing
}

// Emit calls consume for each object in order and returns the manifest. object is valid only
// during the call. Emit is deterministic and may be repeated. It fails unless the objects
// reassemble to the source, which a second goroutine verifies meanwhile.
func (a *Asset) Emit(ctx context.Context, consume func(object []byte) error) (*manifest.Manifest, error) {
	output := &emitter{consume: consume}
	if a.deferredFraming != nil {
		if err := a.scanAndEmit(ctx, output); err != nil {
			return nil, err
		}
	}
	if err := a.reserveMemory(int(slices.Max(a.objectSizes))); err != nil {
		return nil, err
	}
	emitObjects := a.emitRemainingObjects
	if a.visitExtents != nil {
		emitObjects = a.emitVerifiedObjects
	}
	if err := emitObjects(ctx, output); err != nil {
		return nil, err
	}
	m := a.template
	m.Objects, m.Windows = output.objects, output.windows
	return &m, nil
}

func (a *Asset) emitVerifiedObjects(ctx context.Context, output *emitter) error {
	verifier := newVerifier(a)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.emitRemainingObjects(ctx, output) })
	group.Go(func() error {
		if err := verifier.verifySource(ctx); err != nil {
			return fmt.Errorf("verify reassembly: %w", err)
		}
		return nil
	})
	if a.inspectSamples != nil {
		group.Go(func() error { return a.inspectSamples(ctx, &a.template) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	a.inspectSamples, a.Warnings = nil, a.template.Warnings
	if err := verifier.compareObjects(output.objects); err != nil {
		return fmt.Errorf("verify reassembly: %w", err)
	}
	return nil
}

func (a *Asset) reserveMemory(objectBytes int) error {
	if a.ReserveMemory == nil {
		return nil
	}
	return a.ReserveMemory(objectBytes)
}

// emitter passes the objects of one Emit to consume, and describes them.
type emitter struct {
	consume    func(object []byte) error
	objects    []manifest.Object
	windows    []manifest.Window
	totalBytes int64
}

func (e *emitter) emitObject(ctx context.Context, object []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	e.objects, e.totalBytes = append(e.objects, describeObject(object)), e.totalBytes+int64(len(object))
	return e.consume(object)
}

func (a *Asset) emitRemainingObjects(ctx context.Context, output *emitter) error {
	output.objects = slices.Grow(output.objects, len(a.objectSizes)-len(output.objects))
	var buffer []byte
	for index := len(output.objects); index < len(a.objectSizes); index++ {
		if buffer == nil {
			buffer = make([]byte, slices.Max(a.objectSizes))
		}
		object := buffer[:a.objectSizes[index]]
		if err := a.fillObject(index, object); err != nil {
			return fmt.Errorf("build object %d: %w", index, err)
		}
		if err := output.emitObject(ctx, object); err != nil {
			return err
		}
	}
	if a.visitExtents != nil {
		return writeRecipes(a.source, a.size, a.visitExtents, func(recipe []byte, length int) error {
			output.windows = append(output.windows, manifest.Window{Object: len(output.objects), Length: length})
			return output.emitObject(ctx, recipe)
		})
	} else if output.totalBytes != a.size {
		return fmt.Errorf("verify reassembly: objects total %d bytes, expected %d", output.totalBytes, a.size)
	}
	return nil
}

func describeObject(object []byte) manifest.Object {
	return manifest.Object{Size: uint32(len(object)), Checksum: xxh3.Hash(object)}
}
