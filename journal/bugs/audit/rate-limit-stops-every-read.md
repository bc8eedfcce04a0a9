# A rate limit in front of the log stopped every read

**Found by** an independent tester, with nginx's `limit_req` at 5 requests a second before the replicas.

**How it showed.** On a log of 8,000 entries, 8 of 8 runs of `audit`, `log mirror`, `log restore` and `log get` exited with 4 and `HTTP status 429`.

**Cause.** Opening a tree takes several requests in a row. After a refusal the whole step started again, so its first request used the allowance each time.

**Fix.** The refused request itself is repeated, until the timeout. nginx by default, and S3, refuse with 503. A replica also sends that when it cannot serve, so that status is repeated only if there is no other source.
That alone passed an audit and a mirror, but not a restore: its concurrent requests retried at the same instants, and one in each round got through. The delays now have jitter.

**Test.** The rate limits in `internal/log/logclient/intermediary_test.go`.
