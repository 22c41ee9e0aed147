package api

// Injection is an artificial service time that stands in for disks. Its first fields are those of
// ServiceModel. Channels 0 turns it off.
type Injection struct {
	Channels          int     `json:"channels"`
	ShiftMS           float64 `json:"shift_ms"`
	ExpMeanMS         float64 `json:"exp_mean_ms"`
	HiccupProbability float64 `json:"hiccup_probability"`
	HiccupMS          float64 `json:"hiccup_ms"`
	// With BytesPerSecond each channel is one disk. Without it each fragment is one operation.
	BytesPerSecond float64 `json:"bytes_per_second,omitempty"`
	// HiccupPeriodMS makes HiccupProbability apply to each such period of busy time, and not to each operation.
	HiccupPeriodMS float64 `json:"hiccup_period_ms,omitempty"`
	// With FlashBytesPerSecond, an operation holds a flash directory for FlashShiftMS plus its transfer.
	FlashShiftMS        float64 `json:"flash_shift_ms,omitempty"`
	FlashBytesPerSecond float64 `json:"flash_bytes_per_second,omitempty"`

	// The remaining fields apply only with BytesPerSecond.

	// SeekMS is the part of the mean time that depends on the distance from the previous operation.
	SeekMS float64 `json:"seek_ms,omitempty"`
	// InnerRateRatio, unless it is 0, is the transfer rate of the innermost zone over that of the outermost.
	// BytesPerSecond is then the mean of the whole disk, and a file lies where its file system has put it.
	InnerRateRatio float64 `json:"inner_rate_ratio,omitempty"`
	// OpenOperations is the number of random accesses that opening a file costs.
	OpenOperations int `json:"open_operations,omitempty"`
	// MetadataByteScale multiplies the transferred bytes of manifests, file headers and block headers,
	// which do not shrink with the segments of a scaled test. 0 means 1.
	MetadataByteScale float64 `json:"metadata_byte_scale,omitempty"`
	// LimitOperationsPerSecond and LimitBytesPerSecond limit each disk's sustained rates, as on a cloud
	// volume; 0 means no limit. An idle disk accumulates the allowance of at most BurstSeconds.
	LimitOperationsPerSecond float64 `json:"limit_operations_per_second,omitempty"`
	LimitBytesPerSecond      float64 `json:"limit_bytes_per_second,omitempty"`
	BurstSeconds             float64 `json:"burst_seconds,omitempty"`
}
