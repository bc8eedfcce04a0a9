# At the sender limit, one silent replica fails a call with a short timeout

**Found by.** An independent tester of [the fallback after an unconfirmed rejection](bug-sender-limit-fails-direct-call.md).

**How it showed.** With 1,024 senders on a host and one paused replica, `Register` and `Issue` took over 5 s, and failed with a timeout of 4 s.

**Cause.** The fallback starts only after `confirmRejection` has waited 5 s for the silent replica.

**Status.** Open.

**Test.** `test/knownbugs/sender-limit-fails-short-call.py` is an expected failure.
