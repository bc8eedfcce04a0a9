package config

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var (
	decimalPattern = regexp.MustCompile(`^(0|[1-9][0-9]*)$`)
	// serialPattern matches the spellings of a serial number that cannot be decimal.
	serialPattern = regexp.MustCompile(`(?i)^(serial=|0x)|^[0-9a-f]{2}(:[0-9a-f]{2})+$|^([0-9]{2})*([a-f][0-9a-f]|[0-9][a-f])([0-9a-f]{2})*$`)
)

// ParseIndex parses a log index in decimal, or a serial number that is unmistakably hexadecimal.
func ParseIndex(text string) (int64, error) {
	text = strings.TrimSpace(text)
	index, err := strconv.ParseUint(text, 10, 63)
	switch {
	case serialPattern.MatchString(text):
		return ParseSerial(text)
	case err != nil:
		return 0, fmt.Errorf("index is %q, expected a decimal number from 0, or a serial number such as serial=0259, 0x259 or 02:59", text)
	case !decimalPattern.MatchString(text):
		return 0, fmt.Errorf("index %q is ambiguous: write %d for a decimal index, or serial=%[1]s for a serial number as OpenSSL prints it", text, index)
	default:
		return int64(index), nil
	}
}

// ParseSerial parses a hexadecimal serial number, as OpenSSL and browsers print it.
func ParseSerial(text string) (int64, error) {
	digits := strings.TrimPrefix(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "serial="), "0x")
	serial, err := strconv.ParseUint(strings.ReplaceAll(digits, ":", ""), 16, 63)
	if err != nil {
		return 0, fmt.Errorf("serial number is %q, expected at most 63 bits in hexadecimal, such as 0259 or 02:59", text)
	}
	return int64(serial), nil
}
