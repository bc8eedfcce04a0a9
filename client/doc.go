// Package client issues certificates, registers and resolves names, and administers a Septet cluster.
//
// A Client trusts only the genesis hash. It connects to one replica when first needed, turns to
// others when that one fails or is late, and follows membership and address changes by itself.
//
// Invariants: no result is returned before package verify has accepted it, except for status
// reports. Fewer than f+1 replicas can neither make a call fail nor make the client sign a request
// again. Requests and lookups do not depend on the wall clock.
package client
