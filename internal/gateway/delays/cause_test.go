package delays

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func TestCauseNamesWhereMostTimeWent(t *testing.T) {
	queued := api.ServerDelay{Node: "storage-1", Disk: "/data", Seconds: 2, QueueSeconds: 2.4, ServiceSeconds: 0.1}
	for expected, delay := range map[string]api.Delay{
		"waiting for owner or a read that it shares":     {Seconds: 3},
		"waiting for sender or a read that it shares":    {Seconds: 3, ReadingGateway: "sender"},
		"2.4 s in the queue of storage-1 /data":          {Seconds: 3, ReadSeconds: 2.5, Servers: []api.ServerDelay{queued}},
		"storage-2 did not answer (and 1 more); failure": {Seconds: 3, ReadSeconds: 1, Error: "failure", Servers: []api.ServerDelay{{Node: "storage-2", Unresponsive: true}, queued}},
		"refusal": {Seconds: 1, LookupSeconds: 1, Error: "refusal"},
	} {
		delay.Gateway = "owner"
		require.Equal(t, expected, DescribeCause(&delay))
	}
}
