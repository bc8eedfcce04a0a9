package names

// acquireRelayPriority gives priority to one sync at a time of each granted host, on all its connections, so
// that it cannot queue ahead of the other relays.
func (s *Server) acquireRelayPriority(pending *pendingSync) {
	if !pending.claimsRelay || pending.session.GetRelayHost == nil {
		return
	}
	if host := pending.session.GetRelayHost(); host != "" && !s.syncingRelays[host] {
		s.syncingRelays[host], pending.relayHost = true, host
	}
}

func (s *Server) releaseRelayPriority(pending *pendingSync) {
	delete(s.syncingRelays, pending.relayHost)
}

func (p *pendingSync) hasRelayPriority() bool { return p.relayHost != "" }
