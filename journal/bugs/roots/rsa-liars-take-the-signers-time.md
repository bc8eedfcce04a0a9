# Two liars could take most of the RSA signers' time

Found by reading. The peers' queues took turns by tasks. A task for a CRL copies and hashes the whole list before it looks in the cache, and a challenge takes three exponentiations.
With a model of 50 ms for a long CRL and 4 ms for a certificate, two liars left a correct coordinator 10 shares in 500 ms, of the 83 that a third of the time allows.

The next task is now that of the peer whose tasks have taken the least time. Caching the digest of a CRL would have left the challenges, and reads of old entries from the disk.

Test: `rsaissuer.TestPeersWithSlowTasksGetOnlyTheirShareOfTheTime`.
