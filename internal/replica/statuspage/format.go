package statuspage

import (
	"fmt"
	"strconv"
	"time"
)

// formatCount groups the digits of a count that is not negative, as in "1,234,567".
func formatCount(count int64) string {
	if count < 1000 {
		return strconv.FormatInt(count, 10)
	}
	return fmt.Sprintf("%s,%03d", formatCount(count/1000), count%1000)
}

// formatNumber keeps one decimal of a value below 10.
func formatNumber(value float64) string {
	if value < 10 {
		return strconv.FormatFloat(float64(int64(value*10+0.5))/10, 'f', -1, 64)
	}
	return formatCount(int64(value + 0.5))
}

// formatDuration returns the magnitude of duration in at most two units.
func formatDuration(duration time.Duration) string {
	const day = 24 * time.Hour
	switch duration = duration.Abs(); {
	case duration < time.Second:
		return formatNumber(duration.Seconds()*1000) + " ms"
	case duration < 2*time.Minute:
		return formatNumber(duration.Seconds()) + " s"
	case duration < time.Hour:
		return fmt.Sprintf("%d min", duration/time.Minute)
	case duration < 2*day:
		return fmt.Sprintf("%d h %d min", duration/time.Hour, duration%time.Hour/time.Minute)
	default:
		return fmt.Sprintf("%d d", duration/day)
	}
}

func formatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02 15:04:05 UTC") }

// describeExpiry describes a certificate by its end, which is not after the Unix epoch if there is none.
func describeExpiry(expiry, now time.Time) label {
	switch remaining := expiry.Sub(now); {
	case expiry.Unix() <= 0:
		return label{"none", levelNeutral}
	case remaining <= 0:
		return label{"expired " + formatDuration(remaining) + " ago", levelCritical}
	default:
		return label{formatDuration(remaining) + " left", levelNeutral}
	}
}

// A level is a CSS class. It only adds colour: the text beside it always says the same.
type level string

const (
	levelNeutral  level = "neutral"
	levelHealthy  level = "healthy"
	levelWarning  level = "warning"
	levelCritical level = "critical"
)

// A label is text with a level.
type label struct {
	Text  string
	Level level
}
