# A lying replica committed a request that had been reported as rejected

**Found by** reading [an earlier fix](ordering-rejected-request-commits.md), and shown by a reviewer of the known issues with the script `listed-rejected-request-commits`.

**How it showed.** A host at `max_instances` registered another instance, and `name register` exited with 3. Its first instance was then released. Two seconds later
a liar submitted its copy, and the rejected endpoint resolved.

**Cause.** A refusal leaves no entry, so the signed request stayed valid. The client took the refusals of all receivers as final, the liars' too.

**Fix.** From state version 5 the client logs a `CancelRequest` first, and the registration of a key supersedes what it has signed before.
[The design](../../cancelled-requests.md) has the argument, the cost and the limits.

**Failed attempt.** The registration first superseded every request that expires within an hour, the bound included. Sixteen tests that sign a token and its
enrolment in advance, with the longest validity, then failed. No client draws that expiry in practice, so the bound is now exclusive, and the client checks it.

**Tests.** `sim.TestLiarsCannotCommitARejectedRequestOnceItsCauseHasEnded`, `sim.TestRequestThatCommitsBeforeItsCancellationSucceeds`, and `state`'s `cancellation_test.go`.
The history checker fails a log that has both a request and its cancellation.
