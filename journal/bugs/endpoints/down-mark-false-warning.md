# A host whose mark was cleared warned that its endpoints cannot be restored

**Found by** a review of the callers of `IsRejected`. It was new with [the confirmation of rejections](../consensus/ordering-rejected-request-commits.md).

**How it showed.** On a mock cluster whose replicas forward a `MarkHostUp` and then refuse it, as they do once a registration has cleared the mark,
the client logged that warning and retried early.

**Cause.** Such a refusal is an unknown outcome, which `IsRejected` does not match.

**Fix.** `clearDownMark` uses `FindRejection`. It costs nothing.

**Test.** `client.TestMarkThatAnotherRequestHasClearedGivesNoWarning`.
