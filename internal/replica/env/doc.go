// Package env holds what all components of a replica have in common: the event loop, the ledger, the
// epoch chain and the means to stop. It gives access to no component.
package env
