# A Conflict that ended between two requests made an endpoint follow the agent

**Found by.** An independent tester of the [fallback at the sender limit](../endpoints/standby-crash-loop-exhausts-senders.md). No release had this bug.

**How it showed.** Programs repeated `Register` until another host's leases were released, and were then killed. Their endpoints stayed in DNS.

**Cause.** The client repeated a request without its sender ID after any `Conflict`. That includes the one for a request whose entry is pruned,
so a call might also have committed twice.

**Fix.** The limit has a refusal code of its own, `SenderLimit`, and only that causes the fallback. A rejection needs f+1 members with one code,
so two lying replicas can neither cause nor prevent it, as they could if the client matched the reason.

**Cost.** One more code in the protocol. Only a request with a sender ID can get it, and no released client sends one. Refusals are not logged.

**Test.** `TestConflictCausesNoRequestWithoutSenderID` in `client`.
