package fetch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/model/policy"
)

func TestUrgentReadChecksItsNodesBeforeALateHedge(t *testing.T) {
	reader := NewReader(Config{Credentials: transporttest.CreateCredentials(t), Policy: policy.Policy{Deadlines: true}})
	defer reader.Close()
	for range 3000 {
		reader.hedger.RecordLatency(selection.ReadPriority{HasDeadline: true}, time.Second)
	}
	synctest.Test(t, func(t *testing.T) {
		read := reader.startOperation(selection.NewCopyIndex(&video.Placement{}), 0, transport.Read{}, Priority{Deadline: time.Now()})
		read.requestPrimaries(t.Context(), 0)
		checkedAt := <-read.timer.C
		require.Less(t, checkedAt.Sub(read.startedAt), 350*time.Millisecond)
		require.Less(t, checkedAt, read.hedgeAt)
	})
}
