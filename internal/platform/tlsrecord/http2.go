package tlsrecord

import (
	"encoding/binary"
	"io"
	"slices"
)

// The framing of RFC 9113.
const (
	http2Preface        = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderSize     = 9
	frameTypeData       = 0
	frameTypeSettings   = 4
	flagEndStream       = 1
	settingSize         = 6
	settingMaxFrameSize = 5
	// minFrameBytes is the payload that every client accepts, and the most that browsers do.
	minFrameBytes = 1 << 14
)

// largeFrameBytes stays allocated in net/http for each connection that has sent such a frame.
const largeFrameBytes = 63 << 10

// http2Conn tells net/http that the client accepts large DATA frames, and divides them while it encrypts
// them. net/http starts a goroutine for each frame, and switches goroutines several times (journal/tls-records.md).
type http2Conn struct {
	httpsConn
	// greeting is the unread part of the client's preface and first frame.
	greeting        []byte
	hasReadGreeting bool

	// The remaining fields describe the frame that net/http is writing, in any number of writes.
	header       []byte // shorter than frameHeaderSize between frames
	payloadBytes int    // not yet written
	partBytes    int    // those of them that the last header on the wire covers
	pieces       [][]byte
	headers      []byte // the memory of the headers in pieces
}

func getPayloadSize(header []byte) int { return int(binary.BigEndian.Uint32(header) >> 8) }

func setPayloadSize(header []byte, size int) {
	binary.BigEndian.PutUint32(header, uint32(size)<<8|uint32(header[3]))
}

func (c *http2Conn) Read(destination []byte) (int, error) {
	if !c.hasReadGreeting {
		c.hasReadGreeting = true
		var err error
		if c.greeting, err = readGreeting(c.Conn); err != nil {
			c.greeting = nil
			c.Close() // A part of the greeting is lost.
			return 0, err
		}
	}
	if len(c.greeting) == 0 {
		return c.Conn.Read(destination)
	}
	count := copy(destination, c.greeting)
	c.greeting = c.greeting[count:]
	return count, nil
}

// readGreeting raises SETTINGS_MAX_FRAME_SIZE in the client's first frame. It leaves invalid input for net/http to reject.
func readGreeting(source io.Reader) ([]byte, error) {
	const payloadOffset = len(http2Preface) + frameHeaderSize
	greeting := make([]byte, payloadOffset)
	if _, err := io.ReadFull(source, greeting); err != nil {
		return nil, err
	}
	header := greeting[len(http2Preface):]
	size := getPayloadSize(header)
	if string(greeting[:len(http2Preface)]) != http2Preface || header[3] != frameTypeSettings || header[4] != 0 || size%settingSize != 0 || size+settingSize > minFrameBytes {
		return greeting, nil
	}
	greeting = append(greeting, make([]byte, size)...)
	if _, err := io.ReadFull(source, greeting[payloadOffset:]); err != nil {
		return nil, err
	}
	for setting := range slices.Chunk(greeting[payloadOffset:], settingSize) {
		if binary.BigEndian.Uint16(setting) == settingMaxFrameSize {
			if value := binary.BigEndian.Uint32(setting[2:]); value >= minFrameBytes && value < 1<<24 {
				binary.BigEndian.PutUint32(setting[2:], largeFrameBytes)
			}
			return greeting, nil
		}
	}
	setPayloadSize(greeting[len(http2Preface):], size+settingSize)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(greeting, settingMaxFrameSize), largeFrameBytes), nil
}

// Write must not run concurrently with itself.
func (c *http2Conn) Write(data []byte) (int, error) {
	if err := c.writeVector(c.divideFrames(data)); err != nil {
		return 0, err
	}
	clear(c.pieces)
	return len(data), nil
}

// divideFrames returns data with no DATA frame over minFrameBytes. net/http pads no frame.
func (c *http2Conn) divideFrames(data []byte) [][]byte {
	c.pieces, c.headers = c.pieces[:0], c.headers[:0]
	for len(data) > 0 {
		if len(c.header) < frameHeaderSize {
			count := min(frameHeaderSize-len(c.header), len(data))
			if c.header, data = append(c.header, data[:count]...), data[count:]; len(c.header) < frameHeaderSize {
				break
			}
			c.payloadBytes = getPayloadSize(c.header)
		}
		if c.partBytes == 0 {
			c.beginPart()
		}
		count := min(c.partBytes, len(data))
		c.pieces, data = append(c.pieces, data[:count]), data[count:]
		if c.partBytes, c.payloadBytes = c.partBytes-count, c.payloadBytes-count; c.payloadBytes == 0 {
			c.header = c.header[:0]
		}
	}
	return c.pieces
}

func (c *http2Conn) beginPart() {
	c.headers, c.partBytes = append(c.headers, c.header...), c.payloadBytes
	header := c.headers[len(c.headers)-frameHeaderSize:]
	if header[3] == frameTypeData && c.payloadBytes > minFrameBytes {
		c.partBytes, header[4] = minFrameBytes, header[4]&^flagEndStream
	}
	setPayloadSize(header, c.partBytes)
	c.pieces = append(c.pieces, header)
}
