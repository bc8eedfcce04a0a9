# Over the host's rate, `FetchJWTSVID` blocked for 30 s

**Found by** an independent tester of the agent and its interfaces (script `grants-jwt-rate-wrong-code`).

**How it showed.** The call then failed with `Unavailable`, where the manual gives `ResourceExhausted`.

**Cause.** The state refused the rate as `Overloaded`, which a host repeats until its timeout.

**Fix.** An `IssueJWT` over the rate is refused as `QuotaExceeded`, which hosts of the last release already report. A refusal leaves no entry, so this needs no state version.

**Cost.** A burst above the rate fails at once, instead of waiting for the next operation.

**Test.** `state.TestJWTOverTheRateOfItsHostExceedsAQuota`.
