# A replica's distribution point served a replaced CRL, or none for 30 s

**Found by** independent testers of disks and of grants, with `disks-full-replica-serves-stale-crl` and `grants-returning-replica-serves-no-crl`.

**Symptom.** A replica with a full disk answered 200 with a CRL that lacked a later revocation. So did one that was cut off, lagged or could not complete a signature, and any replica for an RSA root that could not sign. A replica that returned after a rolling restart of its peers answered 404 for 30 s.

**Cause.** Only a start was checked: once a replica had caught up, its list counted as current for ever. And it asked for the signature of whatever list its committed state had, also during a catch-up. Restarted peers had forgotten that list, and the attempt blocked all later ones until its timeout.

**Fix.** One test, `listCurrency`. At each poll the replica takes the fifth smallest executed size of the voters that it hears, itself included. A committed head has five cosigners, so it exceeds the sizes of at most two, and those that two liars claim. My first version took the third smallest, and an independent tester of the fix pointed out that two liars could then confirm the old list of a lagging replica. Once the replica has executed that size, it knows a publication that was the latest at the time of the poll. A list is current for 5 s after the last such poll, and a peer counts as heard for 3 s. A list that is not current gets 503, and is neither signed nor waited for. A replica that has stopped runs no poll, so it needs no case of its own.

| Rejected | Why |
|---|---|
| 503 if the node has failed | It leaves the partition, the lag and the RSA root. |
| Accepting three or four voters | It kept the distribution points up in an outage, but [two liars could confirm a replaced list](liars-confirm-replaced-crl.md). |
| Announced sizes alone | They are of committed heads. A cosigner that was cut off a moment before the commit would confirm the old list, so cosignatures count too. |
| Abandoning a signature at each newer publication | A stream of revocations would starve it. |

**Cost.** Clients of the distribution point get 503 instead of an old list while fewer than five voters run, and for an RSA root that cannot sign. A failed signature is repeated after a second, no longer at every commit.

**Impossible.** A stock client cannot tell a liar's replay of an unexpired CRL from the latest: the bytes are the same as before the revocation.

**Tests.** `sim.ReplicaThatMissesARevocationStopsServingItsList`, `sim.ReturningReplicaWaitsForNoSignatureOfAReplacedList`, `sim.DistributionPointNeedsAQuorum`
