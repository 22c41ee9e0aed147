package selection

import (
	"math"
	"sync"

	"github.com/sovira/vodstore/internal/model"
)

const (
	// Players climb a ladder during their first segments, so each of those is counted separately.
	// The last step stands for all later segments.
	switchStepCount = 12
	lastSwitchStep  = switchStepCount - 1
	// An estimate begins as priorSwitchWeight segments with priorSwitchProbability, and follows the last maxSwitchWeight.
	priorSwitchProbability, priorSwitchWeight, maxSwitchWeight = 0.03, 4, 1024
	// maxSteadySwitchProbability keeps a few erratic clients from shortening everybody's windows to one block.
	maxSteadySwitchProbability = 0.25
	// Nodes count a switch as leaving too. About otherLeaveShare of their figure is seeks and exits.
	otherLeaveShare = 0.5
	streamSlotCount = 1 << 15
)

// SwitchForecast has, for each block of a run, the chance that the reader continues in another rendition after it.
// A byte b means (b/255)². The last applies to all later blocks. The zero value means that there is no forecast.
type SwitchForecast [switchStepCount]uint8

func (f *SwitchForecast) getProbability(blockIndex int) float64 {
	root := float64(f[min(blockIndex, lastSwitchStep)]) / math.MaxUint8
	return root * root
}

// RungRequest is a stream's request for a segment of one rung of a ladder.
type RungRequest struct {
	ReaderID uint32 // odd, and otherwise random
	Class    model.RunClass
	// Position is the segment's index in its rendition.
	Position int
	// IsStarting means that the stream is only seconds old.
	IsStarting bool
}

// streamSlot is the latest request of a stream. Streams that collide only lose their samples.
type streamSlot struct {
	readerID uint32
	position int32
	rank     uint8
	step     uint8
	// isParallel marks a stream that has requested one position twice, and so may play several renditions at once.
	isParallel bool
}

type switchCounts [switchStepCount]struct{ switches, weight float64 }

// SwitchModel learns when players change their rung. It counts only pairs of requests for consecutive
// positions, so it needs no complete view of a stream. The zero value is ready, and safe for concurrent use.
type SwitchModel struct {
	mutex   sync.Mutex
	streams []streamSlot
	counts  map[model.RunClass]*switchCounts
}

// RecordRequest learns from request, and returns the forecast from its segment on.
func (m *SwitchModel) RecordRequest(request RungRequest) (forecast SwitchForecast) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.streams == nil {
		m.streams, m.counts = make([]streamSlot, streamSlotCount), map[model.RunClass]*switchCounts{}
	}
	slot := &m.streams[request.ReaderID>>1%streamSlotCount]
	distance, isSwitch := request.Position-int(slot.position), request.Class.Rank != slot.rank
	switch {
	case slot.readerID != request.ReaderID && !request.IsStarting:
		*slot = streamSlot{step: lastSwitchStep}
	case slot.readerID != request.ReaderID:
		if *slot = (streamSlot{}); request.Position < lastSwitchStep { // A cache has served the segments before it.
			slot.step = uint8(request.Position)
		}
	case distance <= 0 && distance > -switchStepCount:
		slot.isParallel = slot.isParallel || isSwitch
	default:
		if distance == 1 && !slot.isParallel {
			m.getCounts(model.RunClass{Count: request.Class.Count, Rank: slot.rank}).addSample(slot.step, isSwitch)
		}
		slot.step = uint8(min(int(slot.step)+max(distance, 1), lastSwitchStep))
	}
	slot.readerID, slot.position, slot.rank = request.ReaderID, int32(request.Position), request.Class.Rank
	counts := m.getCounts(request.Class)
	for index := range forecast {
		forecast[index] = uint8(max(1, math.Round(math.MaxUint8*math.Sqrt(counts.estimateProbability(int(slot.step)+index)))))
	}
	return forecast
}

func (m *SwitchModel) getCounts(class model.RunClass) *switchCounts {
	if m.counts[class] == nil {
		m.counts[class] = &switchCounts{}
	}
	return m.counts[class]
}

func (c *switchCounts) addSample(step uint8, isSwitch bool) {
	counts := &c[step]
	if counts.weight >= maxSwitchWeight {
		counts.switches, counts.weight = counts.switches*(1-1.0/maxSwitchWeight), counts.weight*(1-1.0/maxSwitchWeight)
	}
	if counts.weight++; isSwitch {
		counts.switches++
	}
}

func (c *switchCounts) estimateProbability(step int) float64 {
	counts := &c[min(step, lastSwitchStep)]
	probability := (counts.switches + priorSwitchWeight*priorSwitchProbability) / (counts.weight + priorSwitchWeight)
	if step >= lastSwitchStep {
		return min(probability, maxSteadySwitchProbability)
	}
	return probability
}

// planAroundSwitches returns the first window of the division of run that has the least expected disk time.
// No window has more than maxLength blocks.
func planAroundSwitches(disk BlockReport, run Run, blockBytes float64, maxLength int) int {
	blockCount := min(len(run.Offsets)-1, MaxWindowBlocks)
	// The cheapest length grows with the root of the positioning time, so this has the effect of maxJitter.
	positioning, transfer := disk.Positioning.Seconds()*(1+2*maxJitter*run.Jitter), blockBytes*disk.SecondsPerByte
	// seconds[i] is the expected time for the blocks from i on, if block i is requested.
	var seconds [MaxWindowBlocks + 1]float64
	var stayProbabilities [MaxWindowBlocks]float64
	bestLength := 1
	for first := blockCount - 1; first >= 0; first-- {
		stayProbabilities[first] = (1 - otherLeaveShare*disk.LeaveProbability) * (1 - run.Switches.getProbability(first))
		seconds[first] = math.Inf(1)
		for length, stayProbability := 1, 1.0; length <= min(maxLength, blockCount-first); length++ {
			stayProbability *= stayProbabilities[first+length-1]
			if total := positioning + float64(length)*transfer + stayProbability*seconds[first+length]; total < seconds[first] {
				seconds[first], bestLength = total, length
			}
		}
	}
	return bestLength
}
