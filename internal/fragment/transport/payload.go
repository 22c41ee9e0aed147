package transport

import (
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// Responses below minFileBytes are copied, so that several share one system call.
const minFileBytes = 32 << 10

// payload is the body of a response, with a reference to its memory or its file. It may be empty.
type payload struct {
	memory *buffer.Buffer
	file   nonblock.FileRange
}

func (p *payload) getSize() int {
	if p.memory != nil {
		return len(p.memory.Bytes())
	}
	return p.file.Length
}

// appendTo gives output a part of the payload and its own reference. Nothing can follow a file.
func (p *payload) appendTo(output *batch, offset, length int) {
	switch {
	case length == 0:
	case p.memory != nil:
		p.memory.Retain()
		output.pieces, output.buffers = append(output.pieces, p.memory.Bytes()[offset:][:length]), append(output.buffers, p.memory)
	default:
		p.file.File.Retain()
		output.file = nonblock.FileRange{File: p.file.File, Offset: p.file.Offset + int64(offset), Length: length}
	}
}

func (p *payload) release() {
	if p.memory.Release(); p.file.File != nil {
		p.file.File.Release()
	}
	*p = payload{}
}
