# `apply --dry-run` passed with a rejected key

**Found by** an independent tester of the operator's tools.

**Symptom.** With a key that is no operator's, the dry run printed a note and exited with 0. `apply` then exited with 3.

**Cause.** The dry run works without a cluster, and took every failure to read the state for that case.

**Fix.** A rejection is its result. It still passes without a configuration, a key or a quorum.

**Cost.** A pipeline with a wrong key fails one step earlier.

**Test.** `operations.TestDryRunFailsWithARejectedKey`.
