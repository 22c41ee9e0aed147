// Package model is the queueing model: service times, their estimator, and the stall bounds.
// journal/optimizer.md derives the formulas. Times are in seconds and rates are per second.
package model

import "math"

// minimumMean keeps the rate of a server without measurements finite.
const minimumMean = 1e-6

// Service describes one server. An operation occupies one of Channels for
// Shift + Exp(mean ExpMean), plus Hiccup with HiccupProbability. Times are in seconds.
type Service struct {
	_                 struct{} `cbor:",toarray"`
	Channels          int
	Shift             float64
	ExpMean           float64
	HiccupProbability float64
	Hiccup            float64
}

// Mean returns the mean time for which an operation occupies a channel.
func (s Service) Mean() float64 { return s.Shift + s.ExpMean + s.HiccupProbability*s.Hiccup }

// IsMeasured reports whether the model was fitted to at least one operation.
func (s Service) IsMeasured() bool { return s.Channels > 0 && s.Mean() > 0 }

// Rate returns the server's capacity in operations per second.
func (s Service) Rate() float64 { return float64(s.Channels) / max(s.Mean(), minimumMean) }

// ComputeLogMGF returns ln E[exp(t*X)] of the service time X, which is +Inf from t = 1/ExpMean.
func (s Service) ComputeLogMGF(t float64) float64 {
	if t*s.ExpMean >= 1 {
		return math.Inf(1)
	}
	result := s.Shift*t - math.Log1p(-t*s.ExpMean)
	if s.HiccupProbability > 0 {
		result += math.Log1p(s.HiccupProbability * math.Expm1(s.Hiccup*t))
	}
	return result
}

// ComputeEffectiveCapacity returns the highest load at which P(wait > x) <= exp(-decayRate*x).
// It decreases from Rate at decayRate 0.
func (s Service) ComputeEffectiveCapacity(decayRate float64) float64 {
	if decayRate < 1e-9 || !s.IsMeasured() {
		return s.Rate()
	}
	return decayRate / math.Expm1(s.ComputeLogMGF(decayRate/float64(s.Channels)))
}

// ComputeDecayRate is the inverse of ComputeEffectiveCapacity. It returns 0 for an overloaded
// server. A load under 0.1% of Rate counts as 0.1%, which keeps the result finite.
func (s Service) ComputeDecayRate(load float64) float64 {
	rate := s.Rate()
	if load >= rate {
		return 0
	}
	load = max(load, rate/1000)
	// A constant service time has the highest decay rate: 9.2*rate at the lowest load.
	return FindRoot(0, 10*rate, func(t float64) float64 { return load - s.ComputeEffectiveCapacity(t) })
}

// FindRoot returns the zero of an increasing function in [low, high], or the nearer end if it has
// none there, to a precision of 1e-10 of the interval.
func FindRoot(low, high float64, increasing func(float64) float64) float64 {
	lowValue, highValue := increasing(low), increasing(high)
	if lowValue >= 0 {
		return low
	}
	if highValue <= 0 {
		return high
	}
	// Regula falsi with the Illinois correction.
	tolerance, previousSide := (high-low)*1e-10, 0
	for range 100 {
		x := (low*highValue - high*lowValue) / (highValue - lowValue)
		if !(x > low && x < high) {
			x = (low + high) / 2
		}
		value := increasing(x)
		if value == 0 || high-low < tolerance {
			return x
		}
		if value < 0 {
			if previousSide < 0 {
				highValue /= 2
			}
			low, lowValue, previousSide = x, value, -1
		} else {
			if previousSide > 0 {
				lowValue /= 2
			}
			high, highValue, previousSide = x, value, 1
		}
	}
	return (low + high) / 2
}
