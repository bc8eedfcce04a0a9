# Five replicas with a damaged chain exited

**Found by** an independent tester of the core.

**Symptom.** Zeros were appended to `chain` on five replicas, which started before the other two. All five exited, and advised moving their intact logs aside.

**Cause.** Any damage made a replica fall back to the genesis chain. The five were a quorum of epoch 0 and started its core, for which a WAL of a later epoch is fatal.
The scrub would also have replaced the damaged file, with all its valid links, by that empty chain.

**Fix.** A replica keeps the links that precede the damage. While its WAL holds votes of a later epoch than its chain, its start is incomplete: it neither votes nor attests, and
takes links from its peers. A pending admin recovery ends that wait, since it has dropped the later epochs.

**Mistake.** The first version also made a member wait forever whose later epoch a completed recovery had dropped, where it used to exit with the right advice.
`sim.TruncatedMemberWithVotesOfALaterEpochRejoins` showed that. The wait now ends once a quorum votes in the epoch of the chain.

**Cost.** Each new epoch decodes the compacted WAL once more. If all seven have lost the same link, they wait until one gets a `chain` file from elsewhere.

**Tests.** `sim.QuorumWithDamagedChainsWaitsForAnIntactOne`, `sim.EveryMemberKeepsTheLinksOfADamagedChain`.
