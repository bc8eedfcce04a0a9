# A hung state directory stops all ACME orders

**Found by** reading the code for other instances of [the hung state file](../agent/hosts-hung-state-stops-agent.md).

**Symptom.** While a write of an account file was blocked, an order got no response. Shown by a Go test only, not on a frozen volume.

**Cause.** `storeAccounts` and `loadBinding` used the disk under the server's only mutex. An order writes too, if it changes the most recently used account.

**Fix.** `diskGuard` runs both on another goroutine and waits at most 10 s. Until an overdue operation ends, later ones fail at once, and orders continue.
A change is still durable before it is acknowledged. A write that has timed out is rolled back when it ends: otherwise a key rollover that was reported
as failed would take effect at the next start. A crash between the write and its rollback can still have that effect.

**Cost.** Each hang delays ACME requests once by 10 s. An account change whose write takes longer fails with `serverInternal`.

**Rejected.** A mutex per binding still stops that instance's orders. A guard per binding lets a replaced binding's late write overwrite its successor's file.

**Tests.** `TestHungAccountDirectoryStopsNoOrder`, `TestTimedOutAccountChangeIsRolledBack`.
