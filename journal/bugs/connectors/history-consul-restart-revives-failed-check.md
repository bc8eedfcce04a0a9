# A restart returned a failed Consul instance to DNS

**Found by** an independent tester who checked recorded histories (`history-consul-restart-revives-failed-check`).

**How it showed.** After `check/fail` and an immediate restart of the agent, the check was passing for a whole TTL.

**Cause.** A background loop stored the status up to 250 ms after the response.

**Fix.** The update takes effect at once, and the response waits for the file. A probe's result still needs no write at exit, since the next agent probes before it declares the endpoint healthy.

**Cost.** Each update that extends a TTL writes and syncs one file.

**Test.** `TestConfirmedFailureSurvivesAnImmediateRestart` in `internal/agent/consul`.
