# Splitting the node into components

## Problem

At ef92d7e the 17 components of `node` each embedded `*Node`. Any line could write any field: the
branch check assigned to the committer, the catch-up and the start-up in one statement. No component
could be built without a whole replica, so 5,100 lines had 80 lines of unit tests.

## Options

Only the third was built.

1. **Each component returns its events**, like `pbft.Ready`. That defers calls which are synchronous
   today, such as a commit that extends the epoch chain before any reply. The order of events would
   change, and with it every seed's history, so the simulator could not show that nothing else did.
2. **One interface per component, implemented by the node.** State sync had this. Its adapter had 12
   forwarding methods, and hid which component supplied each.
3. **A Config per component**, with a small interface for each neighbour and a function for each
   event. Neighbours satisfy the interfaces directly, and the compiler keeps fields private.

The dependencies are cyclic: ingress feeds ordering, which times ingress's window. So components are
value fields of `Node` with an `Init` method. Constructors would need a closure for each back edge.

## Result

`go run ./internal/testing/sim/sweep -count 12 -workers 1 -log` printed the same 2,626 lines before
and after, virtual times and generated keys included, except for the package name in a decoding error.

The comparison missed one change. A method value such as `config.Network.IsCongested` evaluates its
receiver during wiring, so `Open` panicked without a network. The golden test and a fuzz seed caught it.

What remains: events are synchronous, so a component can be re-entered from its own event, as before.
Inside `ordering`, the `Proposer` still calls the PBFT core of the `Consensus` directly.
