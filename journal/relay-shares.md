# A relay's share of a replica, and signed refusals

## Problem

A replica charged a request to its connection and trusted TLS for its refusals. Behind a relay, one connection carries thousands of hosts,
so one hostile host would pause them all, and the relay could forge any refusal. Any number of relays may lie.

## Refusals

| Option | Decision |
|---|---|
| A MAC under the key that a host and a member derive for heartbeats | Rejected. Enrolling hosts and requests that were signed offline have no such key, and an uncached derivation costs more than a signature. The relay could not check it, so a lying replica could make it pass on a bad one. |
| **The member's signature** | Chosen. It costs about 20 µs, off the event loop, which is less than the check of the request. |

The signature covers the hash of the encoding, not the request's ID: a relay could otherwise corrupt the author's signature and collect true
refusals of that. It covers a nonce of the call, since a host sends the same request again after a refusal for its quota, and the old refusals must not
hide a later commit. Temporary refusals stay unsigned. A relay can drop the request anyway, and an overloaded replica should not sign.

One limit remains, which a lying replica always had. A relay can collect true refusals, and commit the request if the state changes before it expires.

## Accounts

| Who pays | Decision |
|---|---|
| The relay and the request's author | Rejected. The author is known only after the check that must be charged, and any host can replay another's request through an honest relay. |
| **The relay and the key that it names** | Chosen. A false name costs only that relay's own hosts. |

A relay can name 100,000 accounts, so turns by account would give it 100,000 turns. Each relay therefore has a queue of its own, with a limit on its
requests in flight. Direct callers have every second turn: as one share among a hundred lying relays, the fallback would get 1%.

A direct caller's refusals pause its connection. For a relay, a refused request instead keeps its slot for 100 ms. A hostile host then gets about 160
checks a second, and a relay that names ever new hosts 320, while the relay's other hosts keep 16 slots. So a relay need not verify signatures.

## Connections

The key of a client is known only after the handshake, which is the resource to reserve.

| Option | Decision |
|---|---|
| Reserve by the addresses in the log | Rejected. A relay's source address need not be the one that it serves on, and a new relay has none in the log. |
| An unsigned claim in the ClientHello | Rejected. Anyone could overtake ordinary handshakes with it. |
| **A signed single-use ticket, as between members** | Chosen. It needs only the host key, so it works at a cold start. |

A ticket names no acceptor. A lying replica can use it once at each other one, for a handshake that then fails and can evict only other handshakes.

## What was deleted

Replicas [declined hedged dials](hedge-admission.md) from 2,048 clients on, with three levels of urgency so that a liar could not hold a host for good.
It still held a request for 35 s while syncs were late. Fleets of that size now use relays, so the admission, its levels and the window that yielded to
syncs are gone: about 800 lines with their tests. Behind two liars and a backlog of one second, a request now commits within 8 s.

One part had a second effect. An urgent call's dial counted as optional, so the failure of any other attempt started the next at once. Without that a cut link made resolvers stale, and it stays.
