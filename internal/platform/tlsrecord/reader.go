package tlsrecord

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/platform/widegcm"
)

const (
	// maxRecordsWithoutData consecutive empty records or KeyUpdates end a connection, as in crypto/tls.
	maxRecordsWithoutData   = 16
	messageHeaderSize       = 4
	messageNewSessionTicket = 4
	alertUserCanceled       = 90
)

var errForgedRecord = errors.New("tls: bad record MAC")

// reader verifies each record in its input buffer, and then decrypts it into the callers' memory.
type reader struct {
	mutex             sync.Mutex
	raw               syscall.RawConn
	keys              direction
	isUpdateRequested *atomic.Bool
	err               error // permanent; a timeout is not
	fillInput         func(descriptor uintptr) bool

	inputBytes int
	input      *buffer.Buffer // nil while it would be empty
	unverified []byte         // the part of input after the current record

	// unread is the ciphertext of the current record's content from offset on.
	unread []byte
	offset int
	nonce  [widegcm.NonceSize]byte
	// message is the start of a handshake message that continues in the next record.
	message string
	// acceptsTickets makes a client discard session tickets, which only crypto/tls could store.
	acceptsTickets bool
}

func (r *reader) initialize(connection *nonblock.Conn, keys direction, inputBytes int, isUpdateRequested *atomic.Bool) {
	r.raw, _ = connection.SyscallConn() // It fails only for a zero TCPConn.
	r.keys, r.inputBytes, r.isUpdateRequested = keys, max(inputBytes, 2*maxRecordBytes), isUpdateRequested
	r.fillInput = r.readAvailable // Bound once, not for each call.
}

// read waits only until it has one byte, and then decrypts as much as has arrived.
func (r *reader) read(destination []byte) (count int, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for recordCount := 0; count < len(destination) && r.err == nil; {
		switch {
		case len(r.unread) > 0:
			size := min(len(r.unread), len(destination)-count)
			r.keys.key.XORKeyStream(&r.nonce, r.offset, destination[count:], r.unread[:size])
			r.unread, r.offset, count, recordCount = r.unread[size:], r.offset+size, count+size, 0
		case r.hasRecord():
			if recordCount++; recordCount > maxRecordsWithoutData {
				r.err = fmt.Errorf("tls: over %d consecutive records without data", maxRecordsWithoutData)
			} else {
				r.err = r.openRecord()
			}
		case count > 0:
			r.releaseEmptyInput()
			return count, nil
		default:
			if err := r.raw.Read(r.fillInput); err != nil {
				return 0, &net.OpError{Op: "read", Net: "tcp", Err: err}
			}
		}
	}
	if r.releaseEmptyInput(); count > 0 {
		return count, nil
	}
	return 0, r.err
}

// hasRecord reports whether openRecord can accept or reject a record without further input.
func (r *reader) hasRecord() bool {
	return len(r.unverified) >= headerSize && (len(r.unverified) >= getRecordSize(r.unverified) || getRecordSize(r.unverified) > maxRecordBytes)
}

func (r *reader) releaseEmptyInput() {
	if len(r.unread)+len(r.unverified) == 0 || r.err != nil {
		r.input.Release()
		r.input, r.unread, r.unverified = nil, nil, nil
	}
}

// readAvailable returns false to wait until the descriptor is readable.
func (r *reader) readAvailable(descriptor uintptr) bool {
	if r.input == nil {
		r.input = buffer.Get(r.inputBytes)
	}
	memory := r.input.Bytes()
	if len(r.unverified) == 0 || cap(r.unverified) < maxRecordBytes {
		r.unverified = memory[:copy(memory, r.unverified):len(memory)]
	}
	count, err := nonblock.ReadDescriptor(descriptor, r.unverified[len(r.unverified):cap(r.unverified)])
	if errors.Is(err, io.EOF) && len(r.unverified) > 0 {
		err = io.ErrUnexpectedEOF
	} else if err != nil && !errors.Is(err, io.EOF) {
		err = &net.OpError{Op: "read", Net: "tcp", Err: err}
	}
	r.unverified, r.err = r.unverified[:len(r.unverified)+count], err
	r.releaseEmptyInput()
	return count > 0 || err != nil
}

// openRecord verifies the next record. It makes application data unread, and handles any other content.
func (r *reader) openRecord() error {
	size := getRecordSize(r.unverified)
	if size > maxRecordBytes || r.unverified[0] != typeApplicationData {
		return fmt.Errorf("tls: record has type %d and %d bytes, expected type %d and at most %d", r.unverified[0], size, typeApplicationData, maxRecordBytes)
	}
	record := r.unverified[:size]
	if r.unverified, r.nonce = r.unverified[size:], r.keys.getNonce(); !r.keys.acceptRecord(record) {
		return errForgedRecord
	}
	content := record[headerSize : size-widegcm.TagSize]
	var contentType [1]byte
	for contentType[0] == 0 && len(content) > 0 { // Zeros are padding.
		last := len(content) - 1
		r.keys.key.XORKeyStream(&r.nonce, last, contentType[:], content[last:])
		content = content[:last]
	}
	if contentType[0] == typeApplicationData && r.message == "" {
		r.unread, r.offset = content, 0
		return nil
	}
	r.keys.key.XORKeyStream(&r.nonce, 0, content, content)
	return r.handleControl(contentType[0], content)
}

func (r *reader) handleControl(contentType byte, content []byte) error {
	switch {
	case contentType == typeAlert && len(content) == len(closeNotify) && r.message == "":
		switch description := content[1]; description {
		case closeNotify[1]:
			return io.EOF
		case alertUserCanceled: // A close_notify follows.
			return nil
		default:
			return &net.OpError{Op: "remote error", Err: tls.AlertError(description)}
		}
	case contentType != typeHandshake || len(content) == 0:
		return fmt.Errorf("tls: unexpected record of type %d with %d bytes", contentType, len(content))
	}
	r.message += string(content)
	return r.handleMessages()
}

// handleMessages consumes the complete handshake messages in r.message.
func (r *reader) handleMessages() error {
	for r.acceptsTickets && len(r.message) >= messageHeaderSize && r.message[0] == messageNewSessionTicket && r.message[1] == 0 {
		size := messageHeaderSize + int(r.message[2])<<8 + int(r.message[3])
		if len(r.message) < size {
			return nil
		}
		r.message = r.message[size:]
	}
	switch {
	case len(r.message) < len(keyUpdateRequested):
		return nil
	case r.message == keyUpdateRequested:
		r.isUpdateRequested.Store(true)
	case r.message != keyUpdateNotRequested:
		return fmt.Errorf("tls: unexpected handshake message of type %d after the handshake", r.message[0])
	}
	r.message = ""
	r.keys.updateKey()
	return nil
}
