# An agent of 17dd522 is late to repeat an address change of a skipped epoch

Closed by [refusing earlier programs](../../refusing-earlier-programs.md): a recovery raises the state version, and that agent is then told to upgrade. Found by an independent tester of the recovery across key rotations.

**Symptom.** The former address resolves until the agent's next endpoint check, 16 to 28 s in the tester's runs. The agent then repairs it and reports a clone.

**Cause.** That agent repeats a change only if a record names the epoch of the change, or contradicts its epoch chain. A skip names a later epoch and keeps the chain.

**Options.** None was built, since each fails on a reading of that agent's code.

| Option | Reason |
|---|---|
| A second record for each skipped epoch | It needs endorsements by three keys of that epoch, which the rotations erase. |
| Revoke all certificates, so that each renewal carries the address | That interrupts every workload that checks the CRL. |
| Never skip while a quorum of the earlier keys remains | It covers two rotations, and costs the rotated members. `--abandon` still selects it. |

Without the skip, such a mirror restores nothing after three rotations, so the skip stays.

**Test.** `test.StateVersion4RefusesEarlierPrograms`, and `audit.MirrorFromBeforeThreeKeyRotationsRestoresTheCluster` for a current client.
