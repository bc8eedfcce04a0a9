package signing

import (
	"slices"
	"time"
)

// currencyWindow is how long a CRL counts as current after the last confirmation that none has replaced it. It covers the
// signature of the longest CRL.
const currencyWindow = 5 * time.Second

// A listCurrency knows which publications were still the latest within the last currencyWindow.
type listCurrency struct {
	// unresolved holds the observations whose size this replica has yet to execute, and resolved the others. Both are in order of time.
	unresolved, resolved []sizeObservation
}

// A sizeObservation says that no committed head exceeded size at a time.
type sizeObservation struct {
	time time.Duration
	size int64
	// publicationIndex is that of a state with at least that size.
	publicationIndex int64
}

// addBound records that no committed head exceeds size now.
func (c *listCurrency) addBound(now time.Duration, size int64) {
	c.unresolved = append(c.unresolved, sizeObservation{time: now, size: size})
}

// observeExecution takes the size of the executed state, and the index of its publication.
func (c *listCurrency) observeExecution(now time.Duration, size, publicationIndex int64) {
	for len(c.unresolved) > 0 && c.unresolved[0].size <= size {
		c.unresolved[0].publicationIndex = publicationIndex
		c.resolved, c.unresolved = append(c.resolved, c.unresolved[0]), c.unresolved[1:]
	}
	isExpired := func(observation sizeObservation) bool { return now-observation.time > currencyWindow }
	c.unresolved, c.resolved = slices.DeleteFunc(c.unresolved, isExpired), slices.DeleteFunc(c.resolved, isExpired)
}

// isCurrent reports whether no publication had replaced that of publicationIndex at some time within currencyWindow before now.
func (c *listCurrency) isCurrent(now time.Duration, publicationIndex int64) bool {
	return slices.ContainsFunc(c.resolved, func(observation sizeObservation) bool {
		return now-observation.time <= currencyWindow && observation.publicationIndex <= publicationIndex
	})
}
