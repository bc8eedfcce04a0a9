# A refused admin command exited with 4 while only control operations executed

**Found by** an independent tester of [the cancellation of rejected requests](../../cancelled-requests.md), which caused it.

**How it showed.** Six of seven replicas ran their first boot, so the key generation waited. `septet member remove r7` with one signature
waited 8 s and exited with 4 and "no quorum", as did every other refused admin command. At 717bba9d, and with all seven, it exited with 3 at once.

**Cause.** A cancellation had the priority of an issuance. Without a quorum of valid transport certificates only control operations execute,
and that is when admins repair a cluster.

**Fix.** `CancelRequest.IsControl` gives the cancellation of a control operation that priority. Only an admin or a member can log one, so no host
gains the control lane. Any other author is refused as unauthorized, which is final, since a key keeps its role.

**Cost.** One byte in each cancellation.

**Tests.** `state.TestAdminCancelsAControlRequestWithoutCertifiedMembers` and `state.TestHostCannotCancelWithControlPriority`.
