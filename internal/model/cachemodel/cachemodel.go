// Package cachemodel predicts hit ratios by Che's approximation of LRU. An object stays cached for a
// residence time after each request, so one that is requested density times a second misses with the
// probability exp(-residence*density).
package cachemodel

import (
	"math"

	"github.com/sovira/vodstore/internal/model"
)

const classesPerOctave, minDensity = 4, 1e-9

// Demand groups bytes by the logarithm of their density, which makes its size independent of the
// catalog's. The zero value is empty.
type Demand [192]struct{ bytes, bytesPerSecond float64 }

// Add counts bytes that are each requested density times a second.
func (d *Demand) Add(bytes, density float64) {
	if density > minDensity && bytes > 0 {
		class := &d[min(int(classesPerOctave*math.Log2(density/minDensity)), len(d)-1)]
		class.bytes += bytes
		class.bytesPerSecond += bytes * density
	}
}

// FindResidence returns the residence time, in seconds, at which the objects fill cacheBytes.
func (d *Demand) FindResidence(cacheBytes float64) float64 {
	if cacheBytes <= 0 {
		return 0
	}
	return math.Exp(model.FindRoot(-10, 25, func(logResidence float64) float64 {
		var occupiedBytes float64
		for _, class := range d {
			if class.bytes > 0 {
				occupiedBytes -= class.bytes * math.Expm1(-math.Exp(logResidence)*class.bytesPerSecond/class.bytes)
			}
		}
		return math.Log((occupiedBytes + 1) / cacheBytes)
	}))
}

// ComputeMissRatio returns the fraction of the requested bytes that miss. It is 1 without requests.
func (d *Demand) ComputeMissRatio(residence float64) float64 {
	missed, requested := 1e-9, 1e-9
	for _, class := range d {
		if class.bytes > 0 {
			missed += class.bytesPerSecond * math.Exp(-residence*class.bytesPerSecond/class.bytes)
			requested += class.bytesPerSecond
		}
	}
	return missed / requested
}

// Merge adds all that other has counted.
func (d *Demand) Merge(other *Demand) {
	for index, class := range other {
		d[index].bytes += class.bytes
		d[index].bytesPerSecond += class.bytesPerSecond
	}
}
