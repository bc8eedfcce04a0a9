# Without a quorum, a host with relays got no stale answers

**Found by.** An independent tester of overload, with the script `fix7-relays-prevent-stale-reads`. [The single fallback](../../fallback-design.md) had caused it, and no release has it.

**How it showed.** With three replicas killed and UDP blocked, `name lookup --allow-stale` failed on 5 of 8 hosts behind working relays, and the stale zone gave SERVFAIL. With dead
relays, `crl --allow-stale` failed on all 8. With UDP a stale lookup took 4 to 7 s, against 3.1 s at 717bba9d, and once in 32 runs failed.

**Cause.** A replica without a quorum refuses dials for calls and refreshes, and grants those for stale reads. The host tried the former first, and that used up its means for the latter:

- A refused ticket started one backoff of 4 to 60 s for all purposes.
- It gives no reason, so a call never learned of the outage and never changed its purpose.
- Each refused attempt of a refresh costs a dial of the budget. The stale sync then had one attempt a second, and no open connection.

**Fix.** A refused ticket holds back only its own purpose. A read with a final deadline followed it with a ticket for stale reads, and [now starts with that](silent-replicas-prevent-stale-crl.md). A refresh asks for that purpose at once while a stale lookup waits.
The first two changes alone left 1 of 8 lookups failing. Stale lookups now take 3.0 to 4.0 s.

**Cost.** Without UDP a host can have one refused handshake for each purpose in a backoff, where it had one. A command's read that a busy replica has refused may take a grant for syncs.
With UDP and dead relays, `crl --allow-stale` still waits for two thirds of its timeout.

**Test.** `sim.TestCommandsWithRelaysGetStaleAnswersWithoutAQuorum`.
