# A program from before state version 3 is no standby (open)

**Found by** an independent tester of upgrades. It began with [sender IDs](bug-names-shared-host-heartbeats.md).

**Symptom.** A Go program registered under version 2. After the upgrade a second process registered the same instance and exited.
The first process's endpoint left DNS at 33 s, and returned with its next renewal.

**Cause.** `chooseEndpointSender` keeps sender 0 for the life of the process, and `chooseStandbys` cannot store that ID.

**Fix.** None was tried. The client could take an ID and register again once it sees version 3.

**Test.** `test/knownbugs/tokens-failed-restart-drops-endpoint.py`, an expected failure.
