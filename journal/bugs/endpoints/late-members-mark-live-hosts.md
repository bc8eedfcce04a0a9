# Overloaded members marked live hosts after a restart

Found by a developer who measured [cold restarts on slow replicas](../../backlog-amplification.md#a-cold-restart-on-slow-replicas), which marked over 1,000 live hosts. It has no script: a unit test showed it, and then the simulator.

## Cause

A row counts only if it is dated on its member's clock, whose origin is new at each start. A host learns that clock from an acknowledgement, and every path discarded the late ones. A forwarder did so after 700 ms, a host
ended its calls after 2 s, and an overloaded member drops datagrams. So each row of a host arrived and none counted. Hosts that had been lucky once kept the members from abstaining.

## Fix

No path discards a late acknowledgement any more. It corrects the host's estimate of the clock, and delivers no round.

- A forwarder remembers the selectors of an unanswered column for 21 s. It keeps the late answer, and puts it in the next reply to that process, where the member's acknowledgement would be zero.
- A host keeps its incomplete rounds for 21 s, and checks each acknowledgement against their rows. Once f+1 estimates have changed, it repeats the round at once.
- Where a member forwards, that member is late itself. After a failed round, one call to it therefore stays open for 10.5 s, as one datagram already did.

| Option | Why it lost |
|---|---|
| Count a valid row with a foreign date after a start | A relay could replay the rows of a dead host. |
| Count no silence while a member is late | A flood would keep dead hosts. |
| Keep the clock across restarts | Hosts that start together with the members still lack it. |
| The forwarder holds its reply | The host would lose the timely acknowledgements, and send datagrams to every member. |
| Keep a call to a relay open too | It would be hedged to more relays, whose handshakes already limit a cold restart. |

## Safety

**Members count rows exactly as before,** so only the dates of a host's own rows could delay a mark.

1. An acknowledgement with the clock C verifies only against a row of this host, so the member has read C between that row's creation and now. The host takes at most C + 2 s for the present.
   So no delay postdates a row by more than the 2 s that a timely acknowledgement could, and each sample replaces the last, so delays do not add up. A dead host's last row ends as early as it did.
2. A late sample may predate rows. It replaces an estimate only if the acknowledged row was created with that very estimate, and the acknowledgement shows its date to be wrong: of another origin, too far ahead,
   or behind C even now. So a relay can only advance an estimate that works. It cannot restore the clock from before a restart, since the old process has seen no row that was dated on the new one.
3. A late acknowledgement is in no tally. So it neither fakes a delivery nor suppresses a datagram or the third path. A repeated round is never repeated, and needs a correct member.
4. A relay counts the acknowledgements that renew an admission before it adds the late ones.

**Compatibility.** No message changes, so the fix needs no state version. To a host of 717bba9d a late acknowledgement is an invalid one, which it skips like a zero. Members need no change to answer a column.
The bug remains for a host until it and its relay are upgraded. This follows from the code; no mixed fleet was run with late members.

## Limits

The delay cannot be arbitrary. A row that has waited for 21 s looks exactly like a withheld one, so a member that counted it would let a relay keep a dead host.

- Behind a correct relay, the tests mark no host for a round trip of up to 7 s, even if the members never abstain. Up to 14 s, rows count from the first acknowledgement on. That may be
  later than the 24 s after a start, so a host is then safe only while the members abstain.
- A relay closes a connection that has answered nothing for 10 s, which bounds the delay on a new one. Through a forwarding member, the tests go up to 5 s.
- If the relay itself needs over 2 s, the host depends on the datagrams and the third path.

The cold restart on one core was not repeated, so it is not shown that this was the only cause of its marks.

## Cost

A forwarder keeps 12 bytes for each unanswered row for 21 s, and each late acknowledgement for 6 to 12 s. With timely members it keeps nothing. In an overload, a host without relays has one more call open, which is hedged like any other.

## Tests

`heartbeat.LateMembersCountAHostAfterTheirRestart`, `VeryLateMembersCountAHostFromItsFirstAcknowledgement`, `LateForwardingMemberCountsAHostAfterARestart` and
`sim.OverloadedMembersMarkOnlyTheDeadHostAfterTheirRestart` fail without the fix. `heartbeat.LateAcksNeitherPostdateARowNorSpoilAnEstimate` checks the first two steps of the argument.
