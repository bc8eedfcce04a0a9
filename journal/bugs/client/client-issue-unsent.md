# Issue reported that no request was sent, although the certificate was in the log

**Found by** an independent tester of the Go client.

**How it showed.** During a root rotation, about 6 of 60 calls with staggered deadlines returned a bare `*UnavailableError` for a logged certificate.

**Cause.** `Issue` fetches a changed bundle after the commit, and returned that fetch's error as its own. The loop that signs a superseded
request again did the same with the error of its fetch of a head, and with a second request that it could not send.

**Fix.** Once a call has sent a request, each of those failures is an `*OutcomeUnknownError`. It keeps only the text of a rejected
fetch, since a `*RejectedError` would say that the log is unchanged.

**Option that lost.** Returning the rejection as superseded when the second request cannot be sent is true, but callers take a rejection for a fault of the request.

**Cost.** None.

**Tests.** `TestIssueWithoutItsBundleDoesNotClaimToBeUnsent` and `TestCallThatEndsAfterASupersededRequestDoesNotClaimToBeUnsent` in `client`.
