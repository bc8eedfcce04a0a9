# A replayed heartbeat kept a dead host for over 30 s

**Found by.** An independent tester of the name service.

**How it showed.** With one liar and an idle log, an agent that died just after its start left DNS after 31.7 s.

**Cause.** A new agent knew only the current head, and a member counts such a date from the next head, up to 10 s later.

**Fix.** Until it has seen two heads, the agent dates a heartbeat by its own latest request: no head included that entry when the request
was created, and one did just afterwards. Agents of earlier releases keep the looser date.

**Options that lost.** Ignoring a repeated date does not cover a withheld heartbeat, and two honest heartbeats can have the same date.
Sending none before the second head would get a restarting agent marked.

**Test.** `TestFirstHeartbeatOfAnAgentCountsFromItsCreation`.
