package optimizer

import (
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/parallel"
)

const (
	// overloadSlope is the price of an overloaded server per unit of ln(utilization).
	overloadSlope = 10
	// Annealing starts at initialTemperature and multiplies by coolingFactor in each iteration.
	initialTemperature = 2
	coolingFactor      = 0.9
	// Prices have converged when no server's load differs from its supply by more than
	// convergedError of its capacity. An error above annealingError of the total restarts annealing.
	convergedError = 0.001
	annealingError = 0.03
)

// supplyCurve maps a server's price to the load at which its marginal cost equals that price.
type supplyCurve struct {
	service model.Service
	scale   float64 // the decay rate at which the price is -asinh(1)
}

func (c supplyCurve) computeSupply(price float64) float64 {
	if price >= 0 {
		return c.service.Rate() * math.Exp(price/overloadSlope)
	}
	return c.service.ComputeEffectiveCapacity(c.scale * math.Sinh(-price))
}

func (c supplyCurve) computePrice(load float64) float64 {
	if rate := c.service.Rate(); load >= rate {
		return overloadSlope * math.Log(load/rate)
	}
	return -math.Asinh(c.service.ComputeDecayRate(load) / c.scale)
}

// computeMeanCost returns decayRate^2 times the marginal cost of the mean bound, load/decayRate.
func (c supplyCurve) computeMeanCost(price float64) float64 {
	const step = 1.01
	decayRate := min(max(c.scale*math.Sinh(-price), 1e-4*c.service.Rate()), c.service.ComputeDecayRate(0.1*c.service.Rate()))
	load := c.service.ComputeEffectiveCapacity(decayRate)
	slope := (load - c.service.ComputeEffectiveCapacity(step*decayRate)) / ((step - 1) * decayRate)
	return decayRate + load/slope
}

// PriceSolver finds the prices at which each server's load, under the probabilities that follow
// from the prices, equals its supply. Each call continues from the previous result.
type PriceSolver struct {
	// TailWeight is the weight of the stall tail bound against the mean stall bound, from 0 to 1.
	TailWeight  float64
	prices      []float64
	curves      []supplyCurve
	wasUp       []bool
	temperature float64
}

// Solve runs at most maxIterations on flows, whose rates it multiplies by rateScale, and returns
// the prices. Every server that is up must have a measured service time.
func (s *PriceSolver) Solve(servers []Server, flows []Flow, rateScale float64, maxIterations int) []float64 {
	if len(flows) == 0 {
		*s = PriceSolver{TailWeight: s.TailWeight}
		return ComputeProportionalPrices(servers)
	}
	s.initializePrices(servers)
	s.updateScales(servers)
	for iteration := range maxIterations {
		loads, elasticLoads := computeLoads(flows, computeWeights(servers, s.prices, s.temperature), rateScale)
		if s.temperature == Temperature {
			largest, total := s.measureError(servers, loads)
			if largest < convergedError {
				break
			}
			if iteration == 0 && total > annealingError {
				s.temperature = 4 * Temperature
				s.scalePriceDifferences(servers, 4)
				continue
			}
		}
		s.updatePrices(servers, loads, elasticLoads)
		if s.temperature > Temperature {
			cooled := max(Temperature, s.temperature*coolingFactor)
			s.scalePriceDifferences(servers, cooled/s.temperature)
			s.temperature = cooled
		}
	}
	// While annealing, the published prices give the same probabilities at the fixed temperature.
	published := PriceSolver{prices: slices.Clone(s.prices)}
	published.scalePriceDifferences(servers, Temperature/s.temperature)
	return published.prices
}

// initializePrices gives servers that were not up in the previous call a price of high load.
func (s *PriceSolver) initializePrices(servers []Server) {
	if s.prices == nil {
		s.temperature = initialTemperature
	}
	for node, server := range servers {
		if node == len(s.prices) {
			s.prices, s.wasUp, s.curves = append(s.prices, 0), append(s.wasUp, false), append(s.curves, supplyCurve{scale: 1})
		}
		s.curves[node].service = server.Service
		if server.Up && !s.wasUp[node] {
			s.prices[node] = s.curves[node].computePrice(0.85 * server.Service.Rate())
		}
		s.wasUp[node] = server.Up
	}
}

// updateScales sets the objective. Equal decay rates minimize the tail bound, and decay rates
// proportional to sqrt(computeMeanCost) the mean bound; TailWeight interpolates geometrically.
func (s *PriceSolver) updateScales(servers []Server) {
	logScales := make([]float64, len(servers))
	var sum, count float64
	for node, server := range servers {
		if server.Up {
			logScales[node] = (1 - s.TailWeight) / 2 * math.Log(s.curves[node].computeMeanCost(s.prices[node]))
			sum += logScales[node]
			count++
		}
	}
	for node, server := range servers {
		if server.Up {
			s.curves[node].scale = math.Exp(logScales[node] - sum/count)
		}
	}
}

// scalePriceDifferences multiplies the differences from the mean price by factor, which leaves the
// probabilities unchanged if the temperature changes by the same factor.
func (s *PriceSolver) scalePriceDifferences(servers []Server, factor float64) {
	var sum, count float64
	for node, server := range servers {
		if server.Up {
			sum += s.prices[node]
			count++
		}
	}
	for node, server := range servers {
		if server.Up {
			s.prices[node] = sum/count + (s.prices[node]-sum/count)*factor
		}
	}
}

// measureError returns the largest and the total difference of load and supply, over capacity.
func (s *PriceSolver) measureError(servers []Server, loads []float64) (largest, total float64) {
	var capacity float64
	for node, server := range servers {
		if server.Up {
			difference := math.Abs(loads[node] - s.curves[node].computeSupply(s.prices[node]))
			largest = max(largest, difference/server.Service.Rate())
			total += difference
			capacity += server.Service.Rate()
		}
	}
	return largest, total / capacity
}

func (s *PriceSolver) updatePrices(servers []Server, loads, elasticLoads []float64) {
	var totalLoad float64
	for node, server := range servers {
		if !server.Up {
			continue
		}
		load, elastic := loads[node], max(loads[node]/4, elasticLoads[node])
		totalLoad += load
		s.prices[node] += model.FindRoot(-s.temperature, s.temperature, func(delta float64) float64 {
			return s.curves[node].computeSupply(s.prices[node]+delta) - load - elastic*math.Expm1(-delta/s.temperature)
		})
	}
	// A common offset leaves the probabilities unchanged and makes total supply equal total load.
	offset := model.FindRoot(-1, 1, func(offset float64) float64 {
		excess := -totalLoad
		for node, server := range servers {
			if server.Up {
				excess += s.curves[node].computeSupply(s.prices[node] + offset)
			}
		}
		return excess
	})
	for node, server := range servers {
		if server.Up {
			// A server without load has no finite price; the limit keeps it from drifting.
			s.prices[node] = max(s.prices[node]+offset, -math.Asinh(10*server.Service.Rate()/s.curves[node].scale))
		}
	}
}

// ComputeProportionalPrices returns prices that make weights proportional to service rates.
func ComputeProportionalPrices(servers []Server) []float64 {
	prices := make([]float64, len(servers))
	for node, server := range servers {
		if server.Up {
			prices[node] = -Temperature * math.Log(server.Service.Rate())
		}
	}
	return prices
}

// ComputeWeights returns the weight of each server, which is 0 while it is down.
func ComputeWeights(servers []Server, prices []float64) []float64 {
	return computeWeights(servers, prices, Temperature)
}

func computeWeights(servers []Server, prices []float64, temperature float64) []float64 {
	lowest := math.Inf(1)
	for node, server := range servers {
		if server.Up {
			lowest = min(lowest, prices[node])
		}
	}
	weights := make([]float64, len(servers))
	for node, server := range servers {
		if server.Up {
			weights[node] = ComputeWeight((prices[node]-lowest)*Temperature/temperature, 0)
		}
	}
	return weights
}

// ComputeLoads returns each server's reads per second under weights.
func ComputeLoads(flows []Flow, weights []float64) []float64 {
	loads, _ := computeLoads(flows, weights, 1)
	return loads
}

// computeLoads also returns the part of each load that responds to the server's price.
func computeLoads(flows []Flow, weights []float64, rateScale float64) (loads, elasticLoads []float64) {
	parts := parallel.MapChunks(flows, func(_ int, chunk []Flow) (part [2][]float64) {
		part[0], part[1] = sumLoads(chunk, weights, rateScale)
		return part
	})
	for _, part := range parts[1:] {
		for node := range weights {
			parts[0][0][node] += part[0][node]
			parts[0][1][node] += part[1][node]
		}
	}
	return parts[0][0], parts[0][1]
}

func sumLoads(flows []Flow, weights []float64, rateScale float64) (loads, elasticLoads []float64) {
	loads, elasticLoads = make([]float64, len(weights)), make([]float64, len(weights))
	for i := range flows {
		rate := flows[i].Rate * rateScale
		flows[i].VisitProbabilities(weights, func(_ int, node video.NodeID, probability float64) {
			loads[node] += rate * probability
			if probability < 1 {
				elasticLoads[node] += rate * probability
			}
		})
	}
	return loads, elasticLoads
}
