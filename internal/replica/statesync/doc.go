// Package statesync moves the log and the state between replicas: catch-up by entries or by snapshot, backfill
// of missing tiles, maintenance of stored snapshots, and the server side of each.
//
// Invariants:
//   - Fetched data is proven against a committed head or a decided tree before it is stored, so a source can only waste time.
//   - Sources take turns, so whatever a correct source holds is found.
//   - Each peer is served one reply at a time, at a bounded rate, from a bounded queue.
package statesync
