package replicas

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/replica"
	"github.com/sovira/vodstore/internal/platform/storedcbor"
)

const (
	// viewLifetime is the time constant of the counts' decay. A steady video's count is its views in that time.
	viewLifetime = 7 * 24 * time.Hour
	// newVideoFactor times the mean count is expected of a new video: about the median under Zipf 0.8.
	newVideoFactor = 0.3
	// minRisingViews is the first count at which a video is assessed without waiting for a pass, once the space is filled.
	minRisingViews = 16
	// The positions are ignored until they cover minObservedTime. Before that, too many of the counted starts
	// have not reached their video's later parts.
	minObservedTime = 3 * time.Hour
	// The names of the saved parts include their format's version.
	summaryName, pageNamePrefix = "1-summary", "1-page-"
)

// summary is the saved state besides the counts.
type summary struct {
	Profile       model.ViewingProfile
	ObservedTime  time.Duration // of Profile
	BitrateShares []api.BitrateShare
	History       viewHistory
	// Disk is the typical disk when the fleet was last seen to seek, or nil if it never was.
	Disk *model.Disk
	// FirstLogSequence is the first part of the countLog that the saved pages may lack.
	FirstLogSequence uint64 `cbor:",omitempty"`
}

// popularity is everything that the ranking has learned. It is safe for concurrent use.
type popularity struct {
	mutex            sync.RWMutex
	counts           viewCounts
	log              countLog
	summary          summary
	isSummaryUnsaved bool
	nextPage         int // where the next save begins
}

// addViewing counts a gateway's report, and returns the counts from minViews up that have passed a power of 2.
func (p *popularity) addViewing(now time.Time, viewing *model.Viewing, minViews float64) map[string]float64 {
	rising := map[string]float64{}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.summary.Profile.Add(&viewing.Profile, 1)
	for id, startCount := range viewing.Starts {
		before, after := p.counts.updateViews(id, func(views float64) float64 { return views + float64(startCount) })
		p.log.appendCount(id, after)
		if p.addToHistory(now, float64(startCount)); after >= minViews && math.Ilogb(after) > math.Ilogb(before) {
			rising[id] = after
		}
	}
	return rising
}

func (p *popularity) addToHistory(now time.Time, views float64) {
	p.summary.History, p.isSummaryUnsaved = p.summary.History.addViews(now, views), true
}

// loadViewCounts takes the mutex for each count, because the gateways' reports wait for it.
func (p *popularity) loadViewCounts(now time.Time, counts *api.ViewCounts) {
	p.mutex.Lock()
	if len(counts.BitrateShares) > 0 {
		p.summary.BitrateShares, p.isSummaryUnsaved = counts.BitrateShares, true
	}
	p.startLogIfScattered(counts.Views)
	p.mutex.Unlock()
	for _, listed := range counts.Views {
		p.setViews(now, listed.ID, listed.Views*viewLifetime.Seconds()/counts.PeriodSeconds)
	}
}

func (p *popularity) setViews(now time.Time, videoID string, views float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	page, fingerprint := p.counts.findPage(videoID)
	before, after := page.updateEntry(fingerprint, func(float64) float64 { return views })
	p.addToHistory(now, max(0, after-before))
	if p.log.appendCount(videoID, after); p.log.state != logActive {
		page.unsavedViews = math.Inf(1)
	}
}

func (p *popularity) decayCounts(elapsed time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startCheckpoint() // The log does not decay.
	factor := math.Exp(-elapsed.Seconds() / viewLifetime.Seconds())
	if p.counts.scaleViews(factor); p.summary.Profile.Positions != (model.ViewingProfile{}).Positions {
		p.summary.ObservedTime += elapsed
	}
	p.summary.Profile.Add(&p.summary.Profile, factor-1)
	for index := range p.summary.History {
		p.summary.History[index].Views *= factor
	}
}

// estimateViews returns a number proportional to the video's expected future views, in a catalog of
// videoCount videos. Of the views that were counted before its upload, it gets a typical video's share.
func (p *popularity) estimateViews(record *video.Record, videoCount int) float64 {
	if !isPlayable(record) {
		return 0
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	missedViews := p.summary.History.sumViewsBefore(record.CreatedAt)
	return replica.PriorViews + p.counts.getViews(record.ID) + newVideoFactor*missedViews/float64(videoCount)
}

// setDisk keeps the saved disk unless the bytes that it transfers in one positioning time have changed by a third.
func (p *popularity) setDisk(disk model.Disk) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	getRatio := func(d *model.Disk) float64 { return d.SecondsPerByte / d.Positioning.Mean() }
	if saved := p.summary.Disk; saved == nil || disk.SecondsPerByte > 0 && math.Abs(getRatio(&disk)-getRatio(saved)) > getRatio(saved)/3 {
		p.summary.Disk, p.isSummaryUnsaved = &disk, true
	}
}

func (p *popularity) hasDisk() bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.summary.Disk != nil
}

// getDisk returns the zero value unless hasDisk.
func (p *popularity) getDisk() model.Disk {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return *cmp.Or(p.summary.Disk, &model.Disk{})
}

// buildModel requires hasDisk.
func (p *popularity) buildModel() *replica.Model {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	profile := &p.summary.Profile
	if p.summary.ObservedTime < minObservedTime {
		profile = &model.ViewingProfile{RunSeconds: profile.RunSeconds}
	}
	return replica.NewModel(*p.summary.Disk, profile, p.summary.BitrateShares)
}

// takeUnsavedParts returns about maxBytes of the parts that are due, which must be saved before the next call. A nil part is obsolete.
func (p *popularity) takeUnsavedParts(maxBytes int) (parts map[string][]byte, isComplete bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	parts = p.takeLogParts()
	if p.isSummaryUnsaved {
		parts[summaryName], _ = cbor.Marshal(&p.summary) // All its types can be encoded.
		p.isSummaryUnsaved = false
	}
	for visitedCount := 0; visitedCount < pageCount && maxBytes > 0; visitedCount, p.nextPage = visitedCount+1, (p.nextPage+1)%pageCount {
		if page := &p.counts.pages[p.nextPage]; page.isSaveDue() {
			parts[pageNamePrefix+strconv.Itoa(p.nextPage)], page.unsavedViews = page.encode(), 0
			maxBytes -= entryBytes * len(page.entries)
		}
	}
	if maxBytes > 0 && p.log.state == logSavingPages {
		p.log.state = logPagesSaved
		return parts, false
	}
	return parts, maxBytes > 0
}

// restorePart is the inverse of takeUnsavedParts. It ignores the names of other formats.
func (p *popularity) restorePart(name string, part []byte) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var pageIndex, sequence uint64
	if name == summaryName {
		err = storedcbor.Unmarshal(part, &p.summary)
	} else if _, nameErr := fmt.Sscanf(name, pageNamePrefix+"%d", &pageIndex); nameErr == nil && pageIndex < pageCount {
		p.counts.pages[pageIndex], err = decodePage(part)
	} else if _, nameErr := fmt.Sscanf(name, logNamePrefix+"%d", &sequence); nameErr == nil {
		if p.log.restoredParts == nil {
			p.log.restoredParts = map[uint64][]byte{}
		}
		p.log.restoredParts[sequence] = part
	}
	return err
}
