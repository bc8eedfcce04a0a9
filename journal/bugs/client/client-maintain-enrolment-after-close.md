# MaintainEnrolment did not return after Close

**Found by** an independent tester of the Go client.

**How it showed.** It was still running 15 s after `Client.Close`.

**Cause.** Its context was not bound to the client's lifetime.

**Fix.** It is now, and the call returns `ErrClosed`.

**Cost.** None.

**Test.** `TestCloseEndsLongRunningCalls` in `client`.
