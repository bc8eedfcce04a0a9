# One event loop per replica, with work moved off it

## Problem

The simulator has to run the production code for consensus, state, signing, start-up and the
resolver, and a seed has to reproduce a run. The same code has to use every core, because a
certificate costs about a millisecond of cluster CPU and almost all of it is curve arithmetic.

## Options

1. **Goroutines and channels per component, tested under `testing/synctest`.** The most idiomatic
   Go. It gives virtual time, but not a reproducible interleaving: `select` and the run queue are
   random. A failing seed would not fail again.
2. **Every component a pure `Step`/`Ready` machine**, as in etcd's raft. Reproducible, and right
   for consensus, where persist-before-send must be visible in the types. For signing, catch-up and
   admission each asynchronous step would need its own output type and input method, and the driver
   would be written twice, once for production and once for the simulator.
3. **Callbacks on one loop, with a four-method `Scheduler`** (`Now`, `WallTime`, `After`, `Go`).
   `Go(work, done)` runs `work` on another goroutine in production and as one more event in the
   simulator. There is no driver to write twice.

## Choice

Option 2 for `internal/consensus/pbft`, option 3 for everything around it. None of the alternatives was
built, so this is an argument and not a measurement.

The cost: the simulator runs each `work` function atomically, so it cannot find a data race between
`work` and the loop. The race detector on real processes covers that. To keep the risk small,
what `work` reads is immutable: state views are persistent tries, and the epoch chain is replaced,
never modified.

Go has no goroutine priorities. Bulk work (signing service certificates) therefore runs on
`GOMAXPROCS-1` workers, and urgent work (fsync, execution, control signatures) gets its own
goroutine at once.
