package mpegts

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// The table IDs, and the parts of a section around its body.
const (
	associationTableID = 0
	programMapTableID  = 2
	sectionHeaderBytes = 8
	checksumBytes      = 4
)

// section is one PAT or PMT.
type section []byte

// sectionReader assembles the sections of one PID, which may span packets.
type sectionReader struct{ pending []byte }

// readPacket returns the section of tableID that p completes, or nil. It is valid until the next call.
func (r *sectionReader) readPacket(p *packet, tableID byte) section {
	if p.startsUnit && len(p.payload) > 0 {
		r.pending = append(r.pending[:0], p.payload[min(1+int(p.payload[0]), len(p.payload)):]...)
	} else if len(r.pending) > 0 {
		r.pending = append(r.pending, p.payload...)
	}
	if len(r.pending) < 3 || len(r.pending) < 3+readLength(r.pending[1:]) {
		return nil
	}
	complete := r.pending[:3+readLength(r.pending[1:])]
	if r.pending = r.pending[:0]; complete[0] != tableID || len(complete) < sectionHeaderBytes+checksumBytes {
		return nil
	}
	return complete
}

func readLength(data []byte) int { return int(binary.BigEndian.Uint16(data) & 0xfff) }

func (s section) getBody() []byte { return s[sectionHeaderBytes : len(s)-checksumBytes] }

// listProgramPIDs returns the PMT PIDs of a PAT.
func (s section) listProgramPIDs() (pids []int) {
	for body := s.getBody(); len(body) >= 4; body = body[4:] {
		if isNetworkTable := binary.BigEndian.Uint16(body) == 0; !isNetworkTable {
			pids = append(pids, readPID(body[2:]))
		}
	}
	return pids
}

// streamEntry is one elementary stream of a PMT.
type streamEntry struct {
	streamType byte
	pid        int
}

// listDescribedStreams yields the entries of a PMT and their descriptors.
func (s section) listDescribedStreams() iter.Seq2[streamEntry, []byte] {
	return func(yield func(streamEntry, []byte) bool) {
		body := s.getBody()
		if len(body) >= 4 {
			body = body[min(4+readLength(body[2:]), len(body)):]
		}
		for len(body) >= 5 {
			end := min(5+readLength(body[3:]), len(body))
			if !yield(streamEntry{body[0], readPID(body[1:])}, body[5:end]) {
				return
			}
			body = body[end:]
		}
	}
}

// listStreams returns the entries of a PMT.
func (s section) listStreams() (entries []streamEntry) {
	for entry := range s.listDescribedStreams() {
		entries = append(entries, entry)
	}
	return entries
}

// listDolbyVisionBoxes converts the Dolby Vision descriptor of a stream, if it has one, to a configuration box.
func (s section) listDolbyVisionBoxes(pid int) []track.Box {
	const dolbyVisionTag, configBytes, firstCompatibleProfile = 0xb0, 24, 8
	for entry, descriptors := range s.listDescribedStreams() {
		for ; entry.pid == pid && len(descriptors) >= 7; descriptors = descriptors[min(2+int(descriptors[1]), len(descriptors)):] {
			if descriptors[0] == dolbyVisionTag && descriptors[1] >= 5 {
				config := append(bytes.Clone(descriptors[2:7]), make([]byte, configBytes-5)...)
				config[4] &= 0xf0
				return []track.Box{{Type: track.DolbyVisionBoxTypes[min(config[2]>>1/firstCompatibleProfile, 1)], Payload: config}}
			}
		}
	}
	return nil
}

// computeChecksum is the CRC of ISO 13818-1, annex A. It is 0 for an intact section.
func computeChecksum(data []byte) uint32 { return track.ComputeCRC(data, ^uint32(0), 0x04c11db7) }

// buildTables returns a PAT packet and a PMT packet for one program with entries.
func buildTables(tablePID, clockPID int, entries []streamEntry) []byte {
	appendPID := func(data []byte, pid int) []byte { return binary.BigEndian.AppendUint16(data, 0xe000|uint16(pid)) }
	buildPacket := func(pid int, tableID byte, body []byte) []byte {
		table := append([]byte{tableID, 0xb0, byte(sectionHeaderBytes - 3 + len(body) + checksumBytes), 0, 1, 0xc1, 0, 0}, body...)
		data := slices.Concat([]byte{syncByte, 0x40 | byte(pid>>8), byte(pid), 0x10, 0}, binary.BigEndian.AppendUint32(table, computeChecksum(table)))
		return append(data, bytes.Repeat([]byte{0xff}, PacketBytes-len(data))...)
	}
	programMap := append(appendPID(nil, clockPID), 0xf0, 0)
	for _, entry := range entries {
		programMap = append(appendPID(append(programMap, entry.streamType), entry.pid), 0xf0, 0)
	}
	return append(buildPacket(0, associationTableID, appendPID([]byte{0, 1}, tablePID)), buildPacket(tablePID, programMapTableID, programMap)...)
}
