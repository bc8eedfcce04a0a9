# Close from OnIssue deadlocked

**Found by** an independent tester of the Go client.

**How it showed.** Neither `Identity.Close` in `OnIssue` nor a later `Client.Close` returned.

**Cause.** Both wait for the identity's update, which was running the callback.

**Fix.** `OnIssue` runs on a goroutine of its own. Once the identity or the client is closed, the update waits for it for 2 more seconds at most.

**Options that lost.** The first version did not wait at all. A program that closes its store right after `Close` would then race with a callback that is
writing to it. Looking for the callback on the caller's stack would miss one that waits for another goroutine's `Close`.

**Cost.** `Close` from `OnIssue` takes 2 s, and a slower callback can outlast `Close`.

**Test.** `TestCloseReturnsInOnIssue` in `client`.
