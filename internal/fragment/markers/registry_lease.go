package markers

import "time"

const (
	// RegistryLease is how long a gateway without metadata trusts its registry. It equals the default lifetime of a stream.
	RegistryLease = 24 * time.Hour
	// RetirementDelay is how long a removed node stays in the ranges if it may not know of its drain. It allows for wrong clocks.
	RetirementDelay = RegistryLease + time.Hour
	// MaxDrainStateAge is the age of its registry up to which a writer omits drained nodes, and so how long it may omit an undrained one.
	MaxDrainStateAge = 20 * time.Second
)
