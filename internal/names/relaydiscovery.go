package names

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// WatchRelays calls update with the relays that the log lists for datacenter, and again after each change. The list
// is part of the Resolver's syncs, and does not keep an idle Resolver syncing. See journal/relay-discovery.md.
func (r *Resolver) WatchRelays(datacenter string, update func([]schema.Endpoint)) error {
	query := Query{Service: nametrie.GetRelayService(datacenter), All: true, AllowStale: true}
	if err := query.Validate(); err != nil {
		return err
	}
	r.relayQueries = append(r.relayQueries, query.normalize())
	var listed *Record
	_, err := r.Watch(query, func(answer Answer, err error) {
		if err == nil && (listed == nil || !slices.Equal(answer.Endpoints, listed.Endpoints)) {
			listed = answer.Record
			update(listed.Endpoints)
		}
	})
	return err
}

// RankRelays returns the addresses of relays in the order of their rendezvous hashes with hostKey. A relay
// cannot change its host name, so it gains no resolver by registering again.
func RankRelays(relays []schema.Endpoint, hostKey schema.PublicKey) (addresses []string) {
	computeRank := func(relay schema.Endpoint) []byte {
		hash := sha256.Sum256(append(hostKey[:], relay.Instance...))
		return hash[:]
	}
	compareRanks := func(a, b schema.Endpoint) int { return bytes.Compare(computeRank(a), computeRank(b)) }
	for _, relay := range slices.SortedFunc(slices.Values(relays), compareRanks) {
		if !slices.Contains(addresses, relay.Address) {
			addresses = append(addresses, relay.Address)
		}
	}
	return addresses
}

// isIdle reports whether nothing but WatchRelays needs a sync.
func (r *Resolver) isIdle(v *view) bool {
	return len(r.waiters) == 0 && !r.isRefreshRequested && !v.needsPage() &&
		!slices.ContainsFunc(v.subscribed, func(record *Record) bool { return !slices.Contains(r.relayQueries, record.query) }) &&
		!slices.ContainsFunc(r.watches, func(w *watch) bool {
			return !slices.Contains(r.relayQueries, w.query.normalize()) || !w.query.AllowStale
		})
}

// FindAddress returns the address of name in the mirror, or "" if it is absent. It fails unless the mirror is
// fresh, and may be called from any goroutine.
func (r *Relay) FindAddress(name schema.InstanceName) (string, error) {
	current := r.mirror.view.Load()
	if current.getTTL(r.server.config.Scheduler.Now()) == 0 {
		return "", ErrNotFresh
	}
	record := cmp.Or(current.deriveRecord(Query{Service: name.Service, Instance: name.Instance}), absentRecord)
	record.decodeOnce()
	if len(record.Endpoints) == 0 {
		return "", nil
	}
	return record.Endpoints[0].Address, nil
}
