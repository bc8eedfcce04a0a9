# Limits of encodings are derived

## Problem

`wire.Marshal` panics on a field above its declared maximum, and most callers rely on a bound that only a comment argued. Two of those
arguments were wrong: the [key state](bugs/roots/grants-key-state-overflow-crashes-replicas.md) and the
[relay's replies](bugs/names/relays-long-crl-crashes-relays.md).

## Decision

`wire.Generate` runs a type's own `Wire` method with every length at its maximum, every optional part present and the longest
variant of each union. `wiretest.Measure` takes the largest result over both branches of booleans and markers.

`test/encodings` type-checks the program and finds the type of every argument of a panicking encoder. Each must be in one of its tables:

| Table | The test requires |
|---|---|
| `containers` | The largest encoding fits, or `limitingFunctions` names the function that checks the length. A needless entry there fails. |
| `checkedElsewhere` | The named test exists. It measures an unexported type in its own package. |
| `withoutContainer` | Nothing: the encoding is hashed, compared or written to a file. |

The same generator gives the [liar](peer-cost.md) its messages.

## What it found

| Encoding | Largest | Container | Change |
|---|---|---|---|
| Key state | above 40,000 | 32,768 | evicts retired roots; 27,278 without them |
| `HelloReply` with 64 recovery links | 4,543,447 | 4,194,304, dropped silently | at most 48 links |
| A mirror's changes | 2^19 leaves of 642 bytes | 128 MiB, a panic | the error refuses the sync, and the mirror fills again |
| The entries of one batch | about 13 MB | 3 MiB for a fetch, which returned none | a [longer reply](bugs/storage/long-batch-cannot-be-fetched.md) |
| A call of `ReplicaConn.Call` | any | 128 KiB for some fields, a panic | returns the error |

## What it does not show

- That a list stays below its own maximum. That depends on the code that appends to it, which `state.TestLongestValuesStopNoReplica` exercises for the state.
- A layout that only an integer other than 1 selects, such as the key bytes of a long `trie.Prefix`.
- That a function in `limitingFunctions` is right. The test checks only that it exists.

## Options that lost

- **Return an error from every encoder.** A replica that cannot encode a committed record can only stop, so the bound must still hold.
- **Enumerate all types through the linker's type table,** which would reach unexported ones from one test. The linker had removed
  `Wire` methods that nothing calls through an interface, and the test died of it.
