# Closing a client could log that its endpoints cannot be restored

**Found by** a developer, in 1 of 21 runs of `client` with the race detector: `TestMarkThatAnotherRequestHasClearedGivesNoWarning` failed.

**Cause.** A call ends as soon as the client's lifetime does, and the contexts derived from that are cancelled only afterwards.
In between, `clearDownMark` took the `ErrClosed` of its pending `MarkHostUp` for a failure, and logged a warning.

**Fix.** `clearDownMark` also checks the lifetime.

**Test.** The same test. In a copy that delays the cancellation by 50 ms and the refusals by 20 ms, it failed 19 of 20 runs without the fix, and none with it.
