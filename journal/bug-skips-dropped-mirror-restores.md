# After a second restore the members accept a mirror of a dropped branch

Open. Found by an independent tester of restores that skip epochs.

## Symptom and cause

See [the note](../test/knownbugs/skips-dropped-mirror-restores.md).

## Failed attempt

`saveChainCopy` kept each record of the key directory that has a link and that the store lacks. A unit test showed that the records survived, but the script still showed the bug, so the change was reverted.

A probable second cause, not confirmed: `Store.HasDropped` reads only the latest recovery of an epoch. The second recovery kept 78 entries, padding included,
so it does not give up the dropped head of size 62. Reading every record is unsound, since a later recovery may keep what a replaced one gave up.

## Test

`test/knownbugs/skips-dropped-mirror-restores.py`, an expected failure.
