package replicas

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	logNamePrefix = "1-log-"
	// A log entry is the index of a page, followed by an entry of that page.
	logEntryBytes = 2 + entryBytes
	logPartBytes  = 50_000 * logEntryBytes
	// A load starts the log if its pages have over maxWriteAmplification entries for each of its counts.
	maxWriteAmplification = 4
)

type logState uint8

const (
	logInactive logState = iota
	// logActive: every change of a count is appended, and a load rewrites no page.
	logActive
	// logSavingPages: the logged pages are being saved. No load is acknowledged, because a replay could undo it.
	logSavingPages
	// logPagesSaved: the next summary ends the validity of the log.
	logPagesSaved
)

// countLog saves loads of scattered IDs at a cost that is proportional to their size.
type countLog struct {
	state        logState
	isPageLogged [pageCount]bool
	unsaved      []byte
	entryCount   int
	// The catalog may hold the parts in [oldestSequence, nextSequence).
	oldestSequence, nextSequence uint64
	// restoredParts wait for replayLog.
	restoredParts map[uint64][]byte
}

func formatLogName(sequence uint64) string { return logNamePrefix + strconv.FormatUint(sequence, 10) }

func (l *countLog) appendCount(videoID string, views float64) {
	if l.state == logActive {
		pageIndex, fingerprint := video.LocateViewCount(videoID)
		l.unsaved = countEntry{fingerprint, float32(views)}.appendEncoded(binary.LittleEndian.AppendUint16(l.unsaved, uint16(pageIndex)))
		l.isPageLogged[pageIndex], l.entryCount = true, l.entryCount+1
	}
}

// startLogIfScattered requires the mutex.
func (p *popularity) startLogIfScattered(loaded []api.VideoViews) {
	if p.log.state != logInactive {
		return
	}
	isCounted, entryCount := map[*countPage]bool{}, 0
	for _, listed := range loaded {
		if page, _ := p.counts.findPage(listed.ID); !isCounted[page] {
			isCounted[page], entryCount = true, entryCount+len(page.entries)
		}
	}
	if entryCount > maxWriteAmplification*len(loaded) {
		p.log.state = logActive
	}
}

// startCheckpoint replaces an active log by the pages that it has changed. It requires the mutex.
func (p *popularity) startCheckpoint() {
	if p.log.state != logActive {
		return
	}
	for pageIndex, isLogged := range p.log.isPageLogged {
		if isLogged {
			p.counts.pages[pageIndex].unsavedViews = math.Inf(1)
		}
	}
	p.log.state, p.log.isPageLogged, p.log.unsaved, p.log.entryCount = logSavingPages, [pageCount]bool{}, nil, 0
}

// takeLogParts returns the new parts, and nil for each obsolete one. It requires the mutex, and that all earlier parts are saved.
func (p *popularity) takeLogParts() map[string][]byte {
	log, parts := &p.log, map[string][]byte{}
	for ; log.oldestSequence < p.summary.FirstLogSequence; log.oldestSequence++ {
		parts[formatLogName(log.oldestSequence)] = nil
	}
	if log.state == logPagesSaved {
		log.state, p.summary.FirstLogSequence, p.isSummaryUnsaved = logInactive, log.nextSequence, true
	} else if log.entryCount > 2*p.counts.countEntries() {
		p.startCheckpoint()
	}
	for part := range slices.Chunk(log.unsaved, logPartBytes) {
		parts[formatLogName(log.nextSequence)] = part
		log.nextSequence++
	}
	log.unsaved = nil
	return parts
}

// replayLog must follow the last restorePart. It skips invalid entries, and returns the error of the last.
func (p *popularity) replayLog() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	log := &p.log
	log.oldestSequence, log.nextSequence = p.summary.FirstLogSequence, p.summary.FirstLogSequence
	for _, sequence := range slices.Sorted(maps.Keys(log.restoredParts)) {
		if log.oldestSequence, log.nextSequence = min(log.oldestSequence, sequence), max(log.nextSequence, sequence+1); sequence < p.summary.FirstLogSequence {
			continue
		}
		for field := range slices.Chunk(log.restoredParts[sequence], logEntryBytes) {
			if len(field) != logEntryBytes || binary.LittleEndian.Uint16(field) >= pageCount || !decodeEntry(field[2:]).isValid() {
				err = fmt.Errorf("part %s has entry %x, expected a page index, a fingerprint and a finite count", formatLogName(sequence), field)
				continue
			}
			pageIndex, entry := binary.LittleEndian.Uint16(field), decodeEntry(field[2:])
			p.counts.pages[pageIndex].updateEntry(entry.fingerprint, func(float64) float64 { return float64(entry.views) })
			log.state, log.isPageLogged[pageIndex], log.entryCount = logActive, true, log.entryCount+1
		}
	}
	log.restoredParts = nil
	return err
}
