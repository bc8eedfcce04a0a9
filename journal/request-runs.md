# A run of requests is one frame

## Problem

Each request was its own frame, loop callback, acknowledgement and reply, and each reply repeated the head and most of the proof.
A relay's batch of many hosts' requests needs the same savings as a dense host's, and the relay must be able to cut the reply apart.

## Options

| Option | Why not |
|---|---|
| One call for 32 requests, with one reply | One slow request holds up the others. Hedges, cancellations and rejections concern one request, so the calling policy would need a second form. |
| A true multiproof, without the hashes that follow from the entries | It saves 64 bytes a certificate, of about 900, but a relay must hash before it can cut a reply. |
| **Frames packed per loop turn, each with its own call ID** | Chosen. Sessions, the calling policy and verification still see single calls. |

A receipt in a reply omits its head if that is the previous one's, and the end of its proof that equals the previous one's.

## Results

160,000 certificates from 1,000 hosts on an idle 32-core machine, alternately. The other build is the same commit with the hosts' packer turned off.

| | Without runs | With runs |
|---|---|---|
| Seconds | 6.83, 5.67, 5.88 | 5.41, 5.92, 5.13 |
| µs per certificate and replica | 120, 95, 101 | 92, 102, 89 |
| µs per certificate and client | 341, 281, 301 | 278, 296, 268 |

The medians gain about a tenth, but the ranges overlap. I expected more: the estimates were 3 µs for the event loop, 3 for request checks and 4 for the transport. Profiles on a busy machine show
11 to 12, 4 to 9 and 3, from 16, 18 and 7. A run ends at the socket: the queues, the leader's pool and the batches still hold single requests.
The rest of the loop is spread over three hashes, six map lookups and one trie lookup for each request, and the leader's loop takes about half as much again.
Skipping the leader's lookup for a request that it has not seen would save about 3 µs there. It was not built, since it admits duplicates after a view change.

## Signatures

A host signed its first eight concurrent requests alone, so a small host that starts ten instances made every replica check nine signatures. The certificate
requests of one loop turn now share one, and further ones wait from a backlog of four on. Other operations cannot share a signature.

## The rules as built

A client or a relay sends the requests of one turn of its event loop as one frame, a **run** of up to 256. Each request keeps its own call ID and is
answered when it is done. The replies of one turn share a frame too, which holds each head once, and only those hashes of a proof that
the previous proof lacks. Up to 32 certificate requests of one host share a signature: those of one turn, and those that wait up to 250 ms behind four unanswered ones.

A replica's load is **light** while it has fewer than 64 unanswered requests, apart from those that distance keeps in the window at 4,000 a second,
and those that a pause of up to a second explains at twice the previous rate.
It then takes the copies of requests, and asks for a certificate's signature as soon as the request is proposed.
