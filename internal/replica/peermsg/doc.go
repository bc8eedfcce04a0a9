// Package peermsg defines the messages between replicas and their limits.
//
// The channel authenticates the sender of a message, who may lie. Decoding bounds every length and
// checks nothing else.
package peermsg
