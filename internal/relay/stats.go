package relay

import "github.com/lomafreight/septet/internal/names"

// Stats describes the load of a Core.
type Stats struct {
	// IsListed says whether the log lists the relay for its datacenter's hosts.
	IsListed bool
	Names    names.ServerStats
	Requests ForwardingStats
	Reads    ReadStats
	// DeniedKeys counts the checks that have found a key not to be enrolled.
	DeniedKeys uint64
}

// GetStats returns the current figures.
func (c *Core) GetStats() Stats {
	return Stats{c.registration.isListed, c.names.Stats(), c.forwarder.getStats(), c.reads.stats, c.admission.deniedCount}
}
