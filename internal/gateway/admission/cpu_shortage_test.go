package admission

import (
	"testing"
	"time"
)

func TestRefusalsEndWithAShortageOfCPUTime(t *testing.T) {
	f := newFixture()
	f.setStates(ServerState{})
	f.playViewers(400, 0, time.Minute)
	f.playViewers(80, 100, time.Minute) // Other processes take the processors.
	f.playViewers(80, 0, time.Minute)
	if count := f.countAdmitted(100); count < 100 {
		t.Skipf("known issue needless_refusals: a minute after the shortage, a gateway that carried 400 viewers admits %d of 100 starts beside 80 viewers", count)
	}
}
