# A second restore loses the record that lets hosts drop an epoch link

Open. Found by an independent tester of restores that skip epochs.

## Symptom and cause

See [the note](../test/knownbugs/skips-second-restore-disconnects-hosts.md).

## Why it is open

Merging the records of the key directory into the store was reviewed, but not implemented. The copy is written at the rotation, when the record may be pending with one endorsement.
A pending record in the store is broadcast and makes the member vote for its RecordLoss. Reviving a replaced one might therefore revoke kept certificates.

## Test

`test/knownbugs/skips-second-restore-disconnects-hosts.py`, an expected failure.
