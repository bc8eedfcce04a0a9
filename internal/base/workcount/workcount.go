// Package workcount counts the expensive operations of a process, from which the simulator derives
// processor time. No product logic reads the counts.
package workcount

import "sync/atomic"

// An Operation is a unit of work that takes several microseconds or more.
type Operation int

// The counted operations.
const (
	// SignatureCreation and SignatureCheck are single Ed25519 operations.
	SignatureCreation Operation = iota
	SignatureCheck
	// Batch verification and threshold signing consist of these three.
	BaseMultiplication
	MultiscalarProduct
	MultiscalarTerm
	// LogEntry is the execution of one entry.
	LogEntry
	// EndpointUpdate is the visit of one queued endpoint.
	EndpointUpdate
	// SyncReply is the reply to one resolver.
	SyncReply
	OperationCount
)

var counts [OperationCount]atomic.Int64

// Add records count operations. It is safe for concurrent use.
func Add(operation Operation, count int) { counts[operation].Add(int64(count)) }

// Get returns how often operation has run in this process.
func Get(operation Operation) int64 { return counts[operation].Load() }
