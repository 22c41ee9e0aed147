package video

import "fmt"

// FormatEntityTag returns the value of the premiere's ETag header, or "" for the zero Premiere.
func (p Premiere) FormatEntityTag() string {
	if p.VideoID == "" {
		return ""
	}
	return fmt.Sprintf(`"%d.%09d-%d-%d"`, p.StartsAt.Unix(), p.StartsAt.Nanosecond(), p.Ramp, p.ExpectedViewers)
}
