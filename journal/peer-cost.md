# A peer pays for its time and its bytes

## Problem

A peer was slowed only after an invalid message. Well-formed messages that the recipient discards cost it nothing, so one faulty replica
[occupied two event loops](bugs/consensus/byzantine-large-messages-stop-service.md), and
[filled a relay's memory](bugs/names/byzantine-future-epoch-exhausts-relay.md).

## Decision

| Resource | Bound | Where |
|---|---|---|
| Memory of one decoded message | Its lists take at most one payload, 4 MiB. Nested lists share `Codec.LimitElements`, and a bundle decompresses to one payload. | `test/encodings` derives it for each message |
| A replica's loop | Each peer gets a quarter of the time, and 500 ms more at once. After a message of 1 ms, other callbacks run first. | `replica.peerShare` |
| Messages that wait for the loop | 16 for each lane, of which each 512 KiB count as one more | `replica.network` |
| Replies that wait for an epoch, in relays and hosts | 16 MiB for each connection. A reply is released with its call. | `trust.Session` |
| The result of a request | A receipt and 64 KiB. More is an invalid reply, after which the caller avoids that replica or relay. | `peers.exchange` |

The time is measured, so it covers every type of message, and signature checks as well as decoding. One message is charged at most 250 ms,
since a stopped process would otherwise mute the correct peer whose message it was handling.

## Measurements

Seven replicas and the load shared four cores.

| r1 sends r6 and r7 160 MB/s each of nested proposals | Requests | Read from r1 |
|---|---|---|
| 717bba9d | all fail | 260 MB/s |
| The share of the loop alone | 50 to 70 ms | 36 MB/s |
| With the limit on elements, which makes the message invalid | 40 to 60 ms | 2 MB/s |

One such message allocated 53 MB. Of the longest and densest messages of every type (`largest=TYPE` of the liar), none now allocates
more than 4.2 MB or took more than 7 ms. Under floods of the 16 largest types, requests took 40 to 80 ms, apart from two of 0.3 and 0.7 s that
did not recur in three repetitions.

In a storm of 80,000 certificates, which kept those cores saturated, the busiest correct peer took 8.2% of a loop over 2 s, and its slowest message 159 ms.
A quarter leaves three times that. Two liars can take half of a loop together.

## Options that lost

- **One ratio of memory to input for every decoding.** It would also apply to stored data, where a wrong ratio makes a file unreadable.
- **Decoding off the loop.** It moves only the decoding, and gives each lane of a liar a core.
- **A share of 1/(2f).** With 16 members that is 10%, too close to what a correct leader takes. Five liars can therefore keep a loop busy, but
  each turn runs only one slow message of each.
- **Pausing a relay's or a host's reader for replies that no call awaits.** Most replies to redundant calls are such. Those processes decode off the
  loop, and post at most 256 KiB for each turn.
- **Verifying a mirror update's root before its steps.** A forged update of 2^19 changes in 16,384 steps raised a relay's peak memory by 210 MB for 3 s, with a
  million names, and one pass without steps by 120 MB. Its sender is then avoided, so a second pass for every correct update did not pay.
