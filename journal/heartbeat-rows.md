# Heartbeats are dated rows with acknowledgements

## Problem

[The first heartbeats](dead-hosts.md) were the nonces of syncs. Every member received all 80 bytes of each, a fresh reply was the only sign of delivery, and that
sign did not say whether a member could verify it. So after its key rotation a member had to count what it could not verify, or live hosts would be marked:
with 40,000 hosts, [38,976 forged heartbeats counted](bugs/endpoints/rotation-accepts-invalid-heartbeats.md).

A study of 400,000 hosts found the other limits: 8 MB/s per replica, a cap of 25,000 forwarded a second, 195 s to derive the keys at 1,024 a tick, and a scan of named
hosts that took 20 to 26 ms, or 170 to 250 ms with a site down. Dates needed a log size, an elapsed time and a wall clock, and a table of heads at each member.

## Decision

A heartbeat has one 16-byte row per member: the incarnation's index, a date on that member's clock, and a MAC. Any untrusted party can regroup rows into columns. The member
answers each valid row with its clock and a MAC. Today the forwarder is a replica, and the same type can run in a relay.

- **Acknowledgements replace trust in delivery.** A process that lacks five tries another forwarder. A member that cannot verify a row gives none, so it need never count one.
- **The member's clock replaces the log as the date.** The process extrapolates it from the last acknowledgement, from the time at which it sent that row, so a date is never
  early. It credits an acknowledgement with at most 2 s of its round trip, so a date is at most 2 s late, and delays do not add up. The clock starts at a random value, which makes rows from before
  a restart stale without a stored counter. The price is one more round trip after each start of a process or a member.
- **The previous key.** The first design sent a second row for two minutes after a rotation. The process instead keeps the key under which the member last answered, and adds
  that row until the member answers under the new one. That needs no timer, and covers two rotations in a row. The member derives keys back to back on one core, about 6 s for 100,000 hosts (estimated from 53 µs a key).
- **An array of deadlines.** Suspicions and polls are run-length-coded sets of indexes, and a report of deadlines has one byte per index.
  A third of 100,000 hosts is a suspicion of under 2 kB and 17 polls. A member checks and acknowledges a row in 0.4 µs (`BenchmarkRecordRow`, one host, on a busy machine).

| Option | Why it lost |
|---|---|
| A connection from each process to each member | 100,000 connections per replica. |
| The forwarder replies at the fifth acknowledgement | It cannot verify them, so two liars' invalid ones would end the wait too early. It waits for all, or 700 ms. |
| XOR-aggregated MACs | They save no processor time, and one bad tag invalidates the group. |
| Relays vouch for their hosts | It fails when all relays lie. |
| Deriving keys before a rotation | It [delays the replacement of a leaked key](bugs/endpoints/rotation-accepts-invalid-heartbeats.md). |

Polls for different ranges of indexes could go to different members at once. Seven members would then exceed the marks that one batch may hold, so the members
take turns in one order, and a member that does not suspect the index has no turn.

## Results

In the simulator a dead process leaves its service after 17.1 to 21.6 s, with and without two liars, and is back 0.2 to 0.6 s after its return. After an outage it takes 25 s.

I expected the timeout to admit a cut of 15 s, as it does a pause. With real hosts in the simulator it did not, and neither did an interval of 3 s on two seeds of six:
connections and dials that began during the cut stay dead for up to 5 s after it. A cut of 12 s marked nothing on twelve seeds, and the manual states that figure.

## Limits

- The index in a row [made heartbeats wait for a listing](bugs/endpoints/heartbeats-wait-for-the-listing.md), and a hash has replaced it.
- Keys are not stored across restarts. [heartbeat-paths.md](heartbeat-paths.md) adds relays and datagrams.
- A liar that withholds a process's opening until that has died gives it a fresh timeout. The request's validity bounds that.

## The format

Heartbeats are not logged. A host and a member derive the key `k` as the SHA-256 of the message `heartbeat-key`, whose body is the X25519 secret of
the host's key and the member's signing key. A `Clock` is 6 bytes of milliseconds on the member's monotonic clock, whose origin is random at each start.

```
Selector = the first 12 bytes of SHA-256("p" ‖ host key ‖ nonce u64 ‖ process label), or of SHA-256("s" ‖ host key ‖ 0 u64 ‖ process label)
Row      = Selector, date Clock, the first 6 bytes of SHA-256(k ‖ "r" ‖ Selector ‖ date)
Ack      = now Clock,            the first 6 bytes of SHA-256(k ‖ "a" ‖ Selector ‖ date ‖ now)
```

A row is for the host's live incarnation with that label and nonce. The second selector matches any nonce, and a restarted process uses it until it has adopted its predecessor.
A member accepts it for 2 minutes from its first use after the last row with the first selector.

A member acknowledges every valid row, and counts it from its date if that is less than 21 s before `now` and at most 2.1 s after it. A process
dates a row with `now` of the last acknowledgement, plus the time since it created the row that this answered. That adds at most
2 s to the time since the acknowledgement's arrival, and a later one [only corrects a wrong date](bugs/endpoints/late-members-mark-live-hosts.md), unless the process is starved. After a member's key rotation it adds a row under the previous key, which the member accepts for 2 minutes.

A datagram is a random `u64` and a list of one or two rows, whose length takes two bytes. The answer repeats that number, with a list of one
acknowledgement for each row, which is zero for an invalid one.

The same port answers a [dial probe](dial-grants.md): the text `dial`, a `u8` that is 0 for calls and 1 for syncs, a random `u64`, and the `u64` cookie of the last answer, or 0.
The answer is a `u8`, that random number and a cookie. 0 says that the replica is starting or, for calls, lacks a quorum; 1 grants the dial; 2 declines it; 3 asks for a probe with the cookie.
