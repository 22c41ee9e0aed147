// Package model is the queueing model: service times, their estimator, and the stall bounds.
package model

// Service describes one server. An operation occupies one of Channels for
// Shift + Exp(mean ExpMean), plus Hiccup with HiccupProbability. Times are in seconds.
type Service struct {
	Channels          int
	Shift             float64
	ExpMean           float64
	HiccupProbability float64
	Hiccup            float64
}

// Mean returns the mean time for which an operation occupies a channel.
func (s Service) Mean() float64 { return s.Shift + s.ExpMean + s.HiccupProbability*s.Hiccup }

// Rate returns the server's capacity in operations per second.
func (s Service) Rate() float64 { return float64(s.Channels) / s.Mean() }
