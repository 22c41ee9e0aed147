package simulator

import (
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// RunForSheddingStatus returns the controller's view at the end of a trial.
func RunForSheddingStatus(input *scenario.Scenario) (model.SheddingStatus, error) {
	s, err := newSimulation(input, workload.New(input))
	if err != nil {
		return model.SheddingStatus{}, err
	}
	s.run()
	return s.controller.planner.GetStatistics().Shedding, nil
}

// RunWorkload is Run for a workload that the test has modified.
func RunWorkload(input *scenario.Scenario, audience *workload.Workload) (*report.Report, error) {
	s, err := newSimulation(input, audience)
	if err != nil {
		return nil, err
	}
	return s.run(), nil
}
