package control

import "github.com/sovira/vodstore/api"

const maxConditionNames = 20

// NewHealth orders conditions, limits their names and derives the level.
func NewHealth(conditions []api.Condition) api.Health {
	health := api.Health{Level: api.HealthOK}
	for _, level := range []api.HealthLevel{api.HealthCritical, api.HealthWarning} {
		for _, condition := range conditions {
			if condition.Level == level {
				condition.Nodes = condition.Nodes[:min(len(condition.Nodes), maxConditionNames)]
				condition.Videos = condition.Videos[:min(len(condition.Videos), maxConditionNames)]
				health.Conditions = append(health.Conditions, condition)
				health.Level = health.Conditions[0].Level
			}
		}
	}
	return health
}
