# A table of named rules for each state version

## Problem

A stored log replays under the rules of its own state version, so no old rule can be deleted. After three versions,
`internal/state` tested the version in about 80 places in 25 files, mostly as `t.isVersion1()` and `t.isBeforeVersion3()`.
A reader could not tell which tests belonged to one rule, or what a version had changed, without reading all of them.
The two functions could also say only "from version N on", and version 4 removes rules of version 3.

## Options

| Option | Result |
|---|---|
| A third function, `isBeforeVersion4` | No work now, and the same problem with a third more tests. |
| A copy of the package for each released version | The current code would have no tests of the version. But 7,900 lines would be copied per release, and a batch that raises the version runs under both. |
| A struct of booleans that a function fills in | Each rule is written twice, and one that is declared and never set is silently off. |
| **A struct of booleans with the tags `since` and `until`** | The declaration is the table. A field without a tag stops the program at its start. |

A test of a rule is one load through the transaction's pointer, as the comparison was.

## Two sets of rules in one batch

A transaction has the rules of the seal before it, so a new version takes effect with the next batch. But the
batch that raises the version must leave a state of the new form: the cluster record's encoding, the leaves of large
services, and the CRL's announcement. Those places read the rules of the cluster record (`getRules`). They used to
differ from the others only in reading `Parameters.StateVersion` instead of `seal.StateVersion`, which was easy to
miss. `migrateState` now holds every conversion.

## Check

Recorded histories of each released version derive the digests that the released programs derive (`version_test.go`),
and the golden data directories and mirrors open.
