# After a fallback and a key rotation, `Submit` rejects a call that has committed

**Found by.** An independent tester of the core, who read d00811fc. No release had this bug.

**How it showed.** On seven processes, a host had 1,024 senders. The network delayed the first request of a `Register` and dropped its fallback.
The first request committed once a sender had left. `Submit` on the same client returned that entry, also after a later `Register` or `Deregister`.
After `RotateHostKey` or a revocation of the instance it returned `unauthorized`.

**Cause.** [The earlier fix](fallback-hides-first-request.md) applies only to the code `superseded`, which replicas check after authorization.

**Fix.** `Submit` also sends the first request after `unauthorized` or `conflict`. Replicas look up a committed request before those checks.
Both requests have the same sequence number, so at most one commits.

**Failed attempt.** A test that called `RotateHostKey` on the mock cluster passed without the fix, since the mock checks no author.

**Test.** `TestSubmitOfARefusedFallbackReturnsTheEntryOfTheFirstRequest` in `client`.
