# A power loss hid the end of a dropped branch

**Found by** the simulator's recovery histories, once their operator had no receipt after a power loss.
An independent tester of recorded histories showed it on real processes, with the key directories on an ext4 image.

**Symptom.** The recovery's `LostSize` lacked the entries of the last second. Their certificates stayed valid, and their serial numbers
and CRL numbers were used again.

**Cause.** `septet recover` takes that size from the key directories, where it was synced once a second.

**Fix.** The size of the log is synced with each append, before anything is signed for it.

A margin on `LostSize` was not built. It would have to cover a second of the highest load, and so add tens of thousands of CRL entries to every recovery.

**Cost.** A fifth fsync in the path of a request, once for each append. Alone it took 0.6 ms at the median and 3.7 ms at p99.

**Test.** `sim.RestoreUsesNoDroppedIndexAndRevokesTheLostCertificates`, which no longer waits for the periodic sync.
In the tester's script, 15 or 16 of 30 lost certificates stayed valid without the sync (3 runs), and none with it (6 runs).
