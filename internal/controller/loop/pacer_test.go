package loop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSizeOfAScanDelaysTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for entryCount, expected := range map[int]bool{100: true, 40_000_000: false} {
			var pacer Pacer
			pacer.Start(Progress{})
			time.Sleep(time.Minute)
			pacer.Finish(entryCount, 12)
			time.Sleep(maxIdleInterval)
			require.Equal(t, expected, pacer.IsRepeatDue(Progress{}), "entry_count=%d", entryCount)
		}
	})
}
