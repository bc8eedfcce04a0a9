# An instance kept its certificate if the retired root had left the bundle

**Found by** an independent tester of the roots.

**How it showed.** After six cancelled rotations, an agent was paused from `root retire 0` until the next rotation had published its root.
It then kept a certificate of root 0 until the scheduled renewal, and was ready.

**Cause.** A full bundle drops its oldest retired root, and `Bundle.IsRetired` was false for an absent ID. A Go identity also
fell back to its credential's bundle, which trusted the retired root.

**Fix.** An absent ID below that of a listed root counts as retired. An identity [selects its bundle by version](roots-stored-bundle-ignored.md).

**Cost.** None.

**Test.** `TestRenewalIsDueOnceTheRootHasLeftTheBundle` in `client`.
