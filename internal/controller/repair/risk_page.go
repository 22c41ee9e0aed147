package repair

import (
	"slices"

	"github.com/sovira/vodstore/internal/rpc/control"
)

// riskPage selects the limit least keys that follow after, holding at most twice as many.
type riskPage struct {
	after control.RiskKey
	limit int
	keys  []control.RiskKey
	// isFull means that keys[:limit] is sorted, so no key beyond keys[limit-1] belongs to the page.
	isFull bool
}

func (p *riskPage) accepts(key control.RiskKey) bool {
	return (!p.isFull || key.Compare(p.keys[p.limit-1]) < 0) && key.Compare(p.after) > 0
}

func (p *riskPage) add(key control.RiskKey) {
	if !p.accepts(key) {
		return
	}
	if p.keys = append(p.keys, key); len(p.keys) == 2*p.limit {
		p.keys, p.isFull = p.sortKeys(), true
	}
}

// sortKeys returns the page.
func (p *riskPage) sortKeys() []control.RiskKey {
	slices.SortFunc(p.keys, control.RiskKey.Compare)
	return p.keys[:min(len(p.keys), p.limit)]
}
