# Silent replicas kept a host with dead relays and no UDP from a stale CRL

**Found by.** An independent tester of [the fix of stale reads](relays-prevent-stale-reads.md), with the script `fix7-silent-replicas-prevent-stale-crl`. No release has it.

**How it showed.** With three replicas paused, the relays dead and UDP blocked, `crl --allow-stale` failed on all 8 hosts. At 717bba9d it took 3 s.

**Cause.** A read asked a replica for stale reads only after that replica had refused its ticket for calls. It tried the other replicas first, and the silent ones took the time for the second round.

**Fix.** A read with a final deadline starts with the ticket for stale reads, at a replica that has not answered its datagram. If that is refused, it uses the one for calls.
Counting one refused ticket for all replicas was tried first: behind paused relays 3 of 8 hosts still failed.

**Cost.** Without UDP, such reads take the grants for syncs, and the command's later calls use that connection. Behind paused relays the command takes up to 7.1 s of its 8, as at 717bba9d.

**Test.** `sim.TestFirstTicketOfACommandsReadNeedsNoQuorum`.
