package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model"
)

func TestSeeksYieldOnlyWhileCongestedDisksMakeSegmentsLate(t *testing.T) {
	now, planID := time.Unix(1e9, 0), uint64(0)
	shedder := NewShedder(func() time.Time { return now }, func() float64 { return 0.5 })
	measureDelay := func(seconds int, level float64, buffer time.Duration) time.Duration {
		for range seconds {
			now, planID = now.Add(time.Second), planID+1
			shedder.RecordSegment(now.Add(buffer))
			shedder.SetPlan(&model.Plan{ID: planID, Admission: model.AdmissionPlan{GatewayCount: 1}, Shedding: model.SheddingPlan{State: model.SheddingState{Level: level}}})
		}
		return shedder.GetSeekDelay()
	}
	assert.Zero(t, measureDelay(10, 1, time.Second), "buffers cover the congestion")
	assert.Zero(t, measureDelay(10, 0, -time.Second), "the disks are not the cause")
	assert.Equal(t, maxSeekDelay, measureDelay(10, 1, -time.Second))
	assert.Zero(t, measureDelay(45, 1, time.Second))
	measureDelay(10, 1, -time.Second)
	now = now.Add(planLifetime + time.Second)
	assert.Zero(t, shedder.GetSeekDelay(), "the plan has expired")
}
