# After a fallback and a key rotation, `Submit` rejects a call that has committed

**Found by.** An independent tester of the core, who read d00811fc. No release had this bug.

**How it showed.** On seven processes, a host had 1,024 senders. The network delayed the first request of a `Register` and dropped its fallback.
The first request committed once a sender had left. `Submit` on the same client returned that entry, also after a later `Register` or `Deregister`.
After `RotateHostKey` or a revocation of the instance it returned `unauthorized`.

**Cause.** [The earlier fix](bug-fallback-hides-first-request.md) applies only to the code `superseded`, which replicas check after authorization.

**Status.** Open. No fix was tried.

**Test.** [fallback-rotation-hides-commit](../test/knownbugs/fallback-rotation-hides-commit.md).
