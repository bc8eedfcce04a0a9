# Two liars could make a correct replica serve a replaced CRL

**Found by** two independent testers, of the core and of the recovery's fixes, by reading. It was shown in the simulator, and not on processes.

**Symptom.** A replica was cut off from the correct members, alone or with one peer. Two liars announced size 0 to it, and committed a revocation with the others.
Its distribution point went on serving the CRL without that revocation, although the manual promised 503 after 8 s.

**Cause.** [The check of currency](distribution-point-serves-replaced-crl.md) accepted the sizes of three or four voters, so that the distribution points would
survive an outage. Three members that have executed nothing later exclude a quorum only if none of them lies.

**Fix.** `boundCommittedSize` needs five sizes and takes the fifth smallest. A committed head has at least three correct cosigners, so at most four members report less.

**Rejected.** Any rule that serves with four voters. A replica that hears one correct peer and two liars receives the same messages as one in an outage of three members.

**Cost.** Within 8 s after the loss of a quorum, every distribution point answers 503, also with three or four voters. `septet crl --allow-stale` and the agents' files
still have the last list. A replica that restarts in such an outage delays a stale read by 2 s, as it did with fewer than three voters.

**Tests.** The two cases "partition with liars" of `sim.ReplicaThatMissesARevocationStopsServingItsList`. `sim.DistributionPointNeedsAQuorum` replaces a test that
required a list with three voters, which contradicts them.
