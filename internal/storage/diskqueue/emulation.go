package diskqueue

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
)

// meanRootDistance is the mean square root of the distance between two uniform positions in [0, 1].
const meanRootDistance = 8.0 / 15

// getTransferRate returns the bytes per second at position. A cylinder's rate and capacity are
// proportional to its radius, and the positions begin at the outermost one.
func (i *injection) getTransferRate(position uint64) float64 {
	ratio := cmp.Or(i.InnerRateRatio, 1)
	radius := math.Sqrt(1 - float64(position)/math.MaxUint64*(1-ratio*ratio))
	return i.BytesPerSecond * radius * 2 / (1 + ratio)
}

// drawTime returns the time of one access at position that follows a seek over distance, a fraction of the disk.
func (i *injection) drawTime(random *rand.Rand, position uint64, distance float64, byteCount int) time.Duration {
	shift, expMean, milliseconds := i.ShiftMS, i.ExpMeanMS, 0.0
	if i.isPhysical() {
		// The seek replaces the same mean time of the shift, and then of the exponential part.
		shift, expMean = max(0, shift-i.SeekMS), max(0, expMean-max(0, i.SeekMS-shift))
		milliseconds = i.SeekMS*math.Sqrt(distance)/meanRootDistance + 1000*float64(byteCount)/i.getTransferRate(position)
	}
	milliseconds += shift + expMean*random.ExpFloat64()
	hiccupProbability := i.HiccupProbability
	if i.HiccupPeriodMS > 0 {
		hiccupProbability *= milliseconds / i.HiccupPeriodMS
	}
	if random.Float64() < hiccupProbability {
		milliseconds += i.HiccupMS
	}
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// scaleMetadata returns the bytes that are charged for byteCount bytes of manifests or headers.
func (i *injection) scaleMetadata(byteCount int) int {
	return int(math.Ceil(float64(byteCount) * cmp.Or(i.MetadataByteScale, 1)))
}

// emulateAccess sets the samples of the current operation, and returns the sum of their times.
func (c *channel) emulateAccess(access Access) (occupancy time.Duration) {
	if c.injection.isPhysical() {
		c.emulatePhysicalAccess(access)
	} else {
		c.addSample(0, access.Bytes)
		for range c.operation.BlockCount - 1 {
			c.addSample(0, 0)
		}
	}
	for _, sample := range c.samples {
		occupancy += sample.time
	}
	return occupancy
}

func (c *channel) addSample(distance float64, byteCount int) {
	c.samples = append(c.samples, sample{c.injection.drawTime(c.queue.random, c.operation.position, distance, byteCount), byteCount, true})
}

// emulatePhysicalAccess adds the time of an open and of a rate limit to the first sample, because a
// node cannot time them separately on a real disk either.
func (c *channel) emulatePhysicalAccess(access Access) {
	metadataBytes := min(access.Bytes, erasure.BlockHeaderSize*max(1, c.operation.BlockCount))
	if access.IsManifest {
		metadataBytes = access.Bytes
	}
	c.addSample(c.distance, access.Bytes-metadataBytes+c.injection.scaleMetadata(metadataBytes))
	if access.HeaderBytes > 0 {
		c.addSample(0, c.injection.scaleMetadata(access.HeaderBytes))
	}
	if access.IsOpened {
		for range c.injection.OpenOperations {
			c.samples[0].time += c.injection.drawTime(c.queue.random, c.operation.position, meanRootDistance*meanRootDistance, 0)
			c.samples = append(c.samples, sample{})
		}
	}
	c.samples[0].time += c.reserveRateLimits()
}

// reserveRateLimits charges the samples to the disk's limiters, and returns how long they delay the operation.
func (c *channel) reserveRateLimits() time.Duration {
	byteCount := 0
	for _, sample := range c.samples {
		byteCount += sample.bytes
	}
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	now, burst := c.operation.startedAt, convertToDuration(c.injection.BurstSeconds)
	return max(
		c.device.operationLimiter.reserveTokens(now, len(c.samples), c.injection.LimitOperationsPerSecond, burst),
		c.device.byteLimiter.reserveTokens(now, byteCount, c.injection.LimitBytesPerSecond, burst),
	)
}

// rateLimiter is a token bucket that, unlike rate.Limiter, accepts a request larger than its burst.
// At time t it holds rate × min(burst, t − emptyAt) tokens.
type rateLimiter struct{ emptyAt time.Duration }

// reserveTokens returns the delay until tokenCount tokens are available. A rate of 0 means no limit.
func (l *rateLimiter) reserveTokens(now time.Duration, tokenCount int, rate float64, burst time.Duration) time.Duration {
	if rate == 0 {
		return 0
	}
	l.emptyAt = max(l.emptyAt, now-burst) + convertToDuration(float64(tokenCount)/rate)
	return max(0, l.emptyAt-now)
}
