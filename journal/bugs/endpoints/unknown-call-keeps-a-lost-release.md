# A call with an unknown outcome keeps a lost release from being repeated

**Found by.** `audit.TestOwnRequestThatNoLogKeepsDoesNotCancelALostRelease`, once on a busy machine.

**How it showed.** A program released an instance, and registered it again while all replicas were dead. After a recovery had lost the release, the instance's first endpoint resolved for good.

**Cause.** The reconciler leaves an instance alone while a program's call has no outcome, and nothing ended that. The test usually passed because the client had noticed
the closed connections and sent nothing, which is a known outcome. I inferred that from the code, and reproduced the other case against the model.

**Fix.** A call that was signed under a head which the recovery has dropped cannot be in the kept log, so the state before it is the desired one again. With a kept head, every request
that had committed before the call is kept too, and the call gets its outcome as [any other](listed-unknown-call-keeps-lost-release.md). Undoing every such call would remove an endpoint whose receipt `Submit` can still return.

**Test.** `TestCallWithAnUnknownOutcomeIsUndoneOnlyIfARecoveryHasLostIt` in `internal/host/reconcile`.
