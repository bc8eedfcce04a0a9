# Some errors of lookups had the wrong class

**Found by.** An independent tester of the agent and the Go client.

**How it showed.** Before its first contact with a replica, `Lookup` failed without `ErrNotFresh` and `Watch` never called back.
Contradictory queries did not match `ErrInvalid`.

**Cause.** The error of fetching the epoch chain was returned as it was, and only when the context ended. Two validations made plain errors.

**Fix.** `Lookup` wraps that error in `ErrNotFresh`. `Watch` reports `ErrNotFresh` after 3 s and goes on. The validations mark their errors.

**Test.** `TestLookupsBeforeTheFirstContactFailWithErrNotFresh` and `TestContradictoryQueryIsInvalid`.
