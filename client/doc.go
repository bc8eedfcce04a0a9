// Package client issues certificates, registers and resolves names, and administers a Septet cluster.
//
// A Client trusts only the genesis hash. It connects when first needed, sends each request to f+1
// replicas unless they are loaded, and follows membership and address changes by itself.
//
// Invariants: no result is returned before package verify has accepted it, except for status
// reports. Fewer than f+1 replicas can neither make a call fail nor make the client sign a request
// again. Lookups do not depend on the wall clock.
package client
