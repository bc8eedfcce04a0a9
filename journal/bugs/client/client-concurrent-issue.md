# Concurrent calls for one instance rejected each other

**Found by** an independent tester of the Go client.

**How it showed.** Of 320 valid `Issue` calls with an address, 32 at a time for one instance, about 9 were rejected as superseded.

**Cause.** The client signed an operation at most five times, while its own requests superseded each other.

**Fix.** It signs again until the context ends. Each repetition needs a larger head, and some request has committed in between.

**Failed attempt.** A lock for each instance. An existing test of many pending calls for one instance failed with it, and it would have put a
deregistration behind a renewal that waits in a backlog.

**Cost.** None.

**Test.** `TestSupersededRequestIsSignedAgainUntilItCommits` in `client`.
