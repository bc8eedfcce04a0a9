# Requests travel in bundles, and proposals refer to them

## Problem

The leader sent each request to six members. In a burst that was 1,715 bytes per certificate to its peers, against 240 to 310 for a
backup. With replies and syncs it sent 2,440, so a link of 40 MB/s allowed 160,000 certificates in no less than 9.8 s.

## Options

| Option | Result |
|---|---|
| Compress proposals | Saves 420 bytes for 1.5 µs, in a benchmark. Not enough. |
| Order digests, with certificates of availability | Not built. It needs signed acknowledgements, a second durable store, and a fetch after the decision. The WAL's format would change. |
| Refer to bundles without acknowledgements | Not built. A faulty entry replica sends its bundle to the leader alone, and each slot then waits for a fetch. |
| Refer only to what each recipient has acknowledged | Chosen. |

The chosen form is only an encoding. The recipient rebuilds the batch before the core sees it, so votes, the WAL and view changes are as before.

| Fault | Effect |
|---|---|
| A bundle misses some members | They get its requests in the proposal. |
| It misses the leader | Nobody else times it. A late request is watched, and the watchers forward it. |
| A member acknowledges nothing | Bundles wait 5/4 of a round trip and 10 ms, and that member gets whole proposals. |
| A member has lost a bundle, as in a restart | It fetches the batch, as it does for a relayed vote. |
| An origin floods | Beyond 8 MiB in 2 s its bundles are neither stored nor acknowledged. Nothing is evicted. |
| A short message expands to 1 MiB | Only the leader's first proposal for a slot is expanded. |

Backups verify a request when it is proposed, not when it arrives. Otherwise one member could make all verify what is never proposed.

## Wrong guesses

I first released a bundle at a quorum of acknowledgements. With sites of 3, 2 and 2, the leader's site and the origin's make a quorum
one delay before the third answers, so that site got its requests again. Waiting for all, or else a round trip, is also simpler.
A margin of 5 ms repeated up to 5% of the requests under the simulator's jitter; 10 ms still repeated some with sites 200 ms apart, so the
margin also grows with the round trip.

The threshold of 24 requests is an estimate: a bundle takes 12 messages in place of one, and a burst forwards about 60 requests at a time.

## Results

A burst of 160,000 in `septet-fleet sites`, in bytes to peers per certificate:

| | Leader | Backups |
|---|---|---|
| Before | 1,715, 1,717 | 239 to 311 |
| After | 412, 428 | 355 to 525 |

[burst-cost.md](burst-cost.md) has the times.

## The rules as built

An entry replica that forwards 24 or more requests at once sends them to every member, as a compressed **bundle**. At a light load 24 of them must belong to accounts with more than eight requests. Each member stores it for 2 s,
within 8 MiB per sender, and acknowledges it to the leader. The leader waits up to a round trip for all acknowledgements. It needs only a quorum's if the others have sent none since such a timeout or a view change. Its proposal
to each member then refers to the bundles that this member has acknowledged, and holds the other requests. A member that has lost a
bundle fetches the batch. Votes and the write-ahead log cover the whole batch in every case.

After each batch the leader waits 0.1 ms for each of its requests, up to 60 ms and a third of its own deadline, unless it has a request that all members time.
So from 10,000 requests a second on, batches grow to those of 60 ms.

## Open

- A faulty leader can ignore the acknowledgements, and is then as slow as its link.
- A faulty member can forward others' bundled requests at once, so that the leader proposes them whole and may verify them twice. This is not measured.
