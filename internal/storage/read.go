package storage

import (
	"errors"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/readahead"
)

// readHandler implements transport.Handler.
type readHandler server

// queuedRead is the state of a transport.Request, and is reused with it.
type queuedRead struct {
	handler *readHandler
	request *transport.Request
	// A request uses window if it is part of one, and otherwise the remaining fields.
	window    readahead.Request
	operation diskqueue.Operation
	payload   *buffer.Buffer
	err       error
}

func getClass(request *transport.Request) diskqueue.Class {
	switch {
	case request.Expedited:
		return diskqueue.Expedited
	case request.Download:
		return diskqueue.Download
	case request.Background:
		return diskqueue.Background
	}
	return diskqueue.Foreground
}

// countFragmentsPerBlock returns what one block of a copy counts in diskqueue.Operation.BlockCount.
func countFragmentsPerBlock(key video.CopyKey) int {
	if key.IsReplica() {
		return video.DataFragments
	}
	return 1
}

func (h *readHandler) Submit(request *transport.Request) {
	if !h.Ready.Load() {
		h.fail(request, transport.StatusBusy)
		return
	}
	class, isInWindow := getClass(request), request.ReaderID != 0 && !request.Manifest && h.queue.AllowsMemory()
	if !request.Manifest && !request.Report && !isInWindow && h.respondFromPageCache(request, class) {
		return
	}
	file, found := (*server)(h).locateFile(request.Key)
	if !found {
		h.fail(request, transport.StatusMissing)
		return
	}
	read, allocated := request.State.(*queuedRead)
	if !allocated {
		read = &queuedRead{handler: h, request: request}
		read.operation.Task, read.window.Complete, request.State = read, read.completeWindowRead, read
	}
	read.window.Range, read.window.Window = getRange(request), request.Window
	read.window.Class, read.window.File, read.window.Deadline = class, file, request.Deadline
	switch {
	case request.Report:
		request.RespondReport(h.describeBlock(&read.window))
	case !isInWindow:
		read.submitOperation()
	default:
		read.submitInWindow()
	}
}

// submitInWindow uses the first of memory, the page cache, flash and the disk that has the block.
func (r *queuedRead) submitInWindow() {
	h, request := r.handler, r.request
	device, flash := (*server)(h).getFlash(request.Key)
	if flash != nil && r.window.Class == diskqueue.Foreground {
		flash.Record(request.Key, request.Offset, request.Length)
	}
	if !h.windows.TrySubmit(&r.window) && !h.respondFromPageCache(request, r.window.Class) && !r.submitToFlash(device, flash) {
		h.windows.Submit(&r.window)
	}
}

func (r *queuedRead) submitOperation() {
	r.operation.Class, r.operation.File, r.operation.Bytes, r.operation.Deadline = r.window.Class, r.window.File, r.request.Length, r.request.Deadline
	r.operation.BlockCount = countFragmentsPerBlock(r.request.Key)
	if err := r.handler.queue.Submit(&r.operation); err != nil {
		r.handler.fail(r.request, transport.StatusBusy)
	}
}

// completeWindowRead reads the block by itself after a failure, which another block may have caused.
func (r *queuedRead) completeWindowRead(block *buffer.Buffer, err error) {
	if err != nil {
		r.submitOperation()
	} else {
		r.handler.respond(r.request, block)
	}
}

// respondFromPageCache reports whether the block was available without the disk queue.
func (h *readHandler) respondFromPageCache(request *transport.Request, class diskqueue.Class) bool {
	var block *buffer.Buffer
	var file nonblock.FileRange
	if !h.queue.TryBypass(class, func() (found bool) {
		if request.PrefersFile() {
			if file, found = h.store.LocateCachedBlock(getRange(request)); found {
				return true
			}
		}
		block = h.store.ReadCachedBlock(getRange(request))
		return block != nil
	}) {
		return false
	}
	h.fragmentReads.Add(1)
	if block != nil {
		h.respond(request, block)
	} else {
		h.metrics.readBytes.Add(float64(file.Length))
		request.RespondFile(file)
	}
	return true
}

func (h *readHandler) Cancel(request *transport.Request) {
	if read, allocated := request.State.(*queuedRead); allocated && (h.windows.Cancel(&read.window, request.KeepsWindow) || h.queue.Cancel(&read.operation)) {
		h.fail(request, transport.StatusCancelled)
	}
}

func (h *readHandler) GetFeedback() selection.Feedback {
	feedback := h.queue.GetFeedback()
	feedback.PrefersWindows = h.prefersWindows.Load()
	return feedback
}

func (h *readHandler) respond(request *transport.Request, payload *buffer.Buffer) {
	h.metrics.readBytes.Add(float64(len(payload.Bytes())))
	request.Respond(payload)
}

func (h *readHandler) fail(request *transport.Request, status transport.Status) {
	h.metrics.failedReads.WithLabelValues(status.String()).Inc()
	request.Fail(status)
}

func getRange(request *transport.Request) fragmentstore.Range {
	return fragmentstore.Range{
		Key: request.Key, Manifest: request.Manifest, Offset: request.Offset, Length: request.Length,
		VideoIDLength: request.VideoIDLength, FirstOffset: request.FirstOffset,
	}
}

func (r *queuedRead) Execute() {
	if !r.request.Manifest {
		r.handler.fragmentReads.Add(1)
	}
	var usage fragmentstore.Usage
	length := 0
	if r.payload, usage, r.err = r.handler.store.ReadRange(getRange(r.request)); r.err == nil {
		length = len(r.payload.Bytes())
	}
	r.operation.Access = describeRead(length, usage)
}

func (r *queuedRead) Complete() {
	payload, err := r.payload, r.err
	r.payload, r.err = nil, nil
	switch {
	case err == nil:
		r.handler.respond(r.request, payload)
	case errors.Is(err, fragmentstore.ErrNotFound):
		r.handler.fail(r.request, transport.StatusMissing)
	case errors.Is(err, fragmentstore.ErrDamaged):
		r.handler.fail(r.request, transport.StatusCorrupt)
	default:
		r.handler.fail(r.request, transport.StatusBusy)
	}
}
