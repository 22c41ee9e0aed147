package playback

import (
	"context"

	"github.com/sovira/vodstore/internal/gateway/descriptors"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// maxDescriptorShare of the limit on open files may be in use at a start. The rest is for running streams.
const maxDescriptorShare = 0.8

// SampleDescriptors makes admission refuse starts while the process is short of file descriptors, until ctx ends.
func (s *Server) SampleDescriptors(ctx context.Context) {
	wait.Repeat(ctx, descriptors.SampleInterval, func() {
		usage := descriptors.GetUsage()
		s.lacksDescriptors.Store(float64(usage.OpenCount) > maxDescriptorShare*float64(usage.Limit))
	})
}
