# A restart revived a Consul check whose TTL had expired

**Found by** an independent tester who replayed the bug reports of similar products (`reports-ttl-revived-by-restart`).

**How it showed.** 40 s after the last update of a TTL of 20 s, the check was passing and its endpoint back in DNS.

**Cause.** The file had the status without its time, so each start began a new TTL.

**Fix.** The file has the deadline, as in Consul. A file of the last release has none, and gets one whole TTL once. The delay of 2 s before a stored TTL status counted is gone.

**Cost.** Each update that extends a TTL writes and syncs one file.

**Test.** `TestRestartDoesNotExtendATTL` in `internal/agent/consul`.
