package protocol

import "time"

const (
	// MinPageLength is the least limit on the bytes of one part of a long transfer.
	MinPageLength = 32 << 10
	// MaxPageLength is the greatest.
	MaxPageLength = 1 << 20
	// PageDuration is how long a page should occupy the link, on which a sync waits behind it.
	PageDuration = 500 * time.Millisecond
)

// A PageLength adapts the parts of a long transfer to the link. The zero value is MinPageLength.
type PageLength struct{ length int }

// Get returns the length for the next page.
func (p *PageLength) Get() int { return max(p.length, MinPageLength) }

// Adapt takes a page of length bytes that has arrived latency after its request.
func (p *PageLength) Adapt(length int, latency time.Duration) {
	switch {
	case latency > PageDuration:
		p.length = p.Get() / 2
	case latency < PageDuration/2 && length >= p.Get()/2:
		p.length = min(2*p.Get(), MaxPageLength)
	}
}
