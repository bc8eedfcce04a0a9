// Package blocking gives the goroutines of a process access to a Septet cluster. The agent, the relay and the
// commands use it directly, and package client is its public facade.
//
// Invariants: no result is returned before package verify has accepted it, except for status
// reports. Fewer than f+1 replicas can neither make a call fail nor make the client sign a request again.
package blocking
