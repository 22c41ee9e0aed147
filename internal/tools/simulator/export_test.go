package simulator

import (
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// RunForSheddingStatus returns the controller's view at the end of a trial.
func RunForSheddingStatus(input *scenario.Scenario) (model.SheddingStatus, error) {
	s, err := newSimulation(input)
	if err != nil {
		return model.SheddingStatus{}, err
	}
	s.run()
	return s.controller.planner.GetStatistics().Shedding, nil
}
