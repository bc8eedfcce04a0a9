// Package blocking runs a host.Host in a process: on an event loop of its own, with real sockets and files, and with
// methods that goroutines call with a context. The agent, the relay and the commands use it, and package client is
// its public facade, which documents the methods that it shares.
//
// Invariants: the loop never waits for a goroutine, and runs no code of the program. A method that reads held
// state, such as a cached name or a credential, does not touch the loop.
package blocking
