package api

// Conversion is the result of converting a video to the current layout.
type Conversion struct {
	VideoID string `json:"video_id"`
	// Converted is false if the video needed no conversion.
	Converted bool `json:"converted"`
}
