# A membership activated although its new members were down

An independent tester of the self-hosting loop found it. r8 and r9 were to replace r6 and r7. They acknowledged their shares and
were killed while r5 was down. A second after r5 returned the change activated, with a margin of 0 although all seven old members ran.

## Cause

An acknowledgement counted for ever, and the last sender required only a quorum of the pending membership to answer.

## Fix

- From state version 3 on, acknowledgements come in rounds. A round that all members complete within 5 s activates the membership.
  A slower one is discarded when it completes, and the next starts at once. The round is timed by the batches' wall time,
  since the log's age hides most of an outage.
- At every version, a member acknowledges only while it hears every other pending member, and none reports `lacks_log`.
  Status then names the absent member, not those that wait for it.
- From version 3 on that wait ends after 5 s, once per ceremony, because the round is then too old to activate anything. Otherwise a liar
  could hide from one member and have it blamed for the stall. Versions 1 and 2 keep waiting, since nothing else protects them.

| Option | Why it lost |
|---|---|
| A separate confirmation operation after the ceremony | It needs a new entry type, a quota and a second list of laggards. A repeated acknowledgement says the same. |
| Acknowledgements that expire one by one | While one member is down, the six others would log an entry every 5 s, and status would blame them in turn. |
| The sender's check alone | A liar can keep its acknowledgement until the new members are down. That remains possible before version 3. |

No protocol can see a failure after a member's last message. A member that fails within those seconds is a failure of the new
membership, and [the margin](../commands/margin-ignores-pending-membership.md) counts it.

## Cost

An undisturbed change takes no additional step. A slow round adds one entry per member. A cluster that cannot commit seven control
requests in 5 s activates no membership. Before version 3, a cut link between two members of the new membership holds the change.

## Tests

`sim.TestMembershipDoesNotActivateWhileANewMemberIsDown` at each state version, `state.TestLateAcknowledgementStartsAnotherRound` and
`sim.TestMemberThatHidesFromOnePeerCannotStallAChange`. `sim.TestMembershipWithoutAQuorumDoesNotActivate` ended by requiring an activation
while two members were down, which is this bug; it now starts them first.
