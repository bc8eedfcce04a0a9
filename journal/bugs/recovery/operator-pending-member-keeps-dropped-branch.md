# A pending member stayed on a dropped branch

Found by an independent tester of the operator's commands.

**Symptom.** The admins repeated a lost `member add` within a second of the recovery. The new member, which held dropped entries, neither exited nor caught up.

**Cause.** `BranchCheck.isInDoubt` needs the recovery record. The replica had received the new epoch links first, and `spreadRecords` skipped a peer in the latest epoch.

**Fix.** `spreadRecords` also sends the complete records to a peer that announces a size below their largest boundary. A longer dropped branch contradicts the link itself.

**Cost.** One message a second to such a peer.

**Test.** `sim.ReplicaOnADroppedBranchStopsIfTheLinksPrecedeTheRecord`
