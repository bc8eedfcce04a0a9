# A test of the agent could not bind its status port

**Found by** a developer, in one run of `internal/agent` beside other tests: `bind: address already in use`.

**Cause.** The fixture listens to get a port, closes the listener, and lets the agent bind it. A child that a parallel test forks in
between has a copy of the socket, which listens until the child calls exec.

**Fix.** The fixture calls `shutdown` on the socket, which ends the listening for every copy.

**Test.** A separate program with the fixture's steps and four goroutines that start processes failed to bind 472 of 3,000 times
without the call, and never with it. It is not committed.
