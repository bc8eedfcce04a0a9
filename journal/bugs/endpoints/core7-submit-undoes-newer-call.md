# `Submit` of an old request undoes a newer confirmed call

**Found by** an independent tester of the promises (script `core7-submit-undoes-newer-call`). [An unreleased fix](../agent/resubmitted-call-is-released.md) caused it.

**How it showed.** A `Deregister` had an unknown outcome and committed, and a later `Register` succeeded. The program passed the first request to `Submit` during an outage. When the quorum returned, the client itself removed the endpoint.

**Cause.** `Submit` made the request the last pending call. After an unknown outcome the reconciler submitted it again, and took the receipt of the old entry for a new commit.
The committed state also made such a request the desired one while a later `SetAddress` had yet to commit.

**Fix.** Only a listing decides the effect of a submitted request, whoever has got its receipt. And a request that precedes the record's last declared change does not become pending at all.
Neither suffices alone: a record ends with its release, and a listing does not show what has yet to commit.

**Tests.** `TestSubmissionWithAnUnknownOutcomeUndoesNoLaterCall` and `TestSubmissionCancelsNoLaterChangeThatHasYetToCommit` in `internal/host/reconcile`.
