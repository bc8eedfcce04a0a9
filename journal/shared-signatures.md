# A host's backlog shares signatures

## Problem

Every replica checked one Ed25519 signature per request. Although they were checked in batches, that took 11% of a replica's
processor time in a burst on separate machines, and 16% on one machine. A host with 160 instances signed 160 times.

## Options

Sizes are computed, for 32 requests, in place of the 64 bytes of a request's own signature.

| Option | Bytes in a request | Stored, if adjacent | Decision |
|---|---|---|---|
| One request for many instances | 2 | 2 | Rejected: an entry could not be verified, refused or retried alone |
| A signed Merkle root, SHA-256 | 226 | 64 | Rejected: the log would grow whenever admission splits a tree |
| **The same with a salt and 16-byte hashes** | 162 | 34 | Built, 992e9c7 |

Truncated hashes would allow collisions in 2⁶⁴ steps, and a workload chooses the public key in its host's request. So the host draws a salt after the
requests are fixed, and each node hashes its own number. A forger then needs a second preimage of one given node. The host itself can find collisions,
but it can sign anything anyway. Numbering the nodes as in a binary heap needs no padding, and one byte gives both a leaf's position and its depth.

## When to wait

Requests that merely overlap in time share nothing, since a signature takes only microseconds. So a client signs at once while it has fewer than eight
unanswered requests. Further ones wait until that backlog falls below eight, or for 5 ms per request in it, up to 250 ms.
Since 7bb763a7 that is [1 s](where-a-storms-time-goes.md#each-change), and the wait also ends once 32 or more wait and no more than that many are unanswered.
My first version waited a fixed 50 ms. On a starved generator its trees were small, and signature checks still took 9%.

The client sorts what has waited by name, because replicas drain it in that order. Account limits still split
a tree over several slots, so each replica caches the roots that it has checked.

A path reveals its sibling, so a request can commit although only its neighbours were sent. The client therefore reports an unknown
outcome for it, and never that it was not sent.

## Results

| | Before | After |
|---|---|---|
| Signature checks in six-second profiles of seven separate replicas, one run each | 10.9 of 100 s | 2.5 of 87 s |
| Stored bytes per entry, 32,000 certificates on 200 hosts, one run each | 202 | 189 |

The later profile also has [commit-reveal](commit-reveal.md). The burst took 8.3 s against 8.7: requests are up to 98 bytes longer, and
the links were [the next limit](burst-roofline.md).
