package edsig

import "github.com/lomafreight/septet/schema"

// BuildTable makes the next check of key use a table, and reports whether key can have one.
func (v *StrictVerifier) BuildTable(key schema.PublicKey) bool {
	for range minWideTableUseCount {
		v.findNegatedTable(key)
	}
	return v.findNegatedTable(key) != nil
}
