// Package history defines the record of what clients sent and received, and checks such records
// against Septet's promises. README.md specifies the record.
//
// Invariants: the checker shares no code with the system. It is written from the manual and public
// standards, and imports only the standard library and golang.org/x/mod. It trusts only the genesis
// hash and the recorded times. A check that depends on time is sound: an event counts only if it
// lies within an interval by more than the clock tolerance.
package history
