package replicas

import (
	"cmp"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/model/replica"
)

const (
	// Replacements and moves earn allowanceFraction of the fleet's disk time, and can save it up for
	// allowancePeriod. In any 24 hours they therefore get at most 1%.
	allowanceFraction, allowancePeriod = 0.0075, 8 * time.Hour
	// Rising videos may spend all of a full allowance. Moves leave moveReserve of it, and the tasks of a pass passReserve.
	moveReserve, passReserve = 0.1, 0.2
	// A new replica takes the place of others once filledFraction of the byte budget is in use.
	filledFraction = 0.97
	// Filling the budget earns correctionShare of its cost, because the ranking changes as the videos become known.
	correctionShare = 0.5
)

// allowance is a token bucket of disk time, in units of its size. The zero value is full. It is safe for concurrent use.
type allowance struct {
	mutex sync.Mutex
	// spent is negative after a grant. It exceeds 1 only by the copies that are never delayed, such as those of lost replicas.
	spent float64
}

// convertToAllowance returns the part of a full allowance that creating the replicas takes.
func (f *fleetSummary) convertToAllowance(created nodeUsage) float64 {
	return replica.EstimateCopySeconds(cmp.Or(f.disk, f.savedDisk), created.count, created.bytes) / (allowanceFraction * allowancePeriod.Seconds() * float64(max(f.diskCount, 1)))
}

func (a *allowance) exceeds(reserve float64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return 1-a.spent > reserve
}

func (a *allowance) addTime(elapsed time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.spent = min(a.spent, max(0, a.spent-float64(elapsed)/float64(allowancePeriod)))
}

func (a *allowance) chargeCost(cost float64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.spent += cost
}

// grantCost makes at least cost available beyond a full allowance.
func (a *allowance) grantCost(cost float64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.spent = min(a.spent, -cost)
}

// isReplacing reports whether a new replica would take the place of others, as opposed to filling
// the byte budget or helping to return to it.
func (o *Optimizer) isReplacing() bool {
	return !o.isFilling() && o.accounts.getCommitted().bytes <= o.lastPass.Load().ranking.budgetBytes
}

func (o *Optimizer) isFilling() bool {
	return float64(o.accounts.getCommitted().bytes) < filledFraction*float64(o.lastPass.Load().ranking.budgetBytes)
}
