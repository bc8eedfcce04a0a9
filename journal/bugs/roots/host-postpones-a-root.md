# One host keeps a new root pending

Found by an independent tester of the known bugs (K19).

## Symptom

A host that requested a certificate in the format of ef92d7e once per lifetime kept a new root pending for ever.

## Cause

Such a program cannot learn a new root, so the rotation waits until its certificate has expired. Any host can claim to be one.

## Fix

Those programs cannot read a genesis of state version 2 or later. From state version 3 on, such a cluster therefore does not wait.

A cluster whose genesis has version 1 waited until state version 4, which [refuses those programs](../../refusing-earlier-programs.md). A bound on the total was the proposed fix, but the activation ends the certificates of every real program of
ef92d7e, and the state cannot tell those from a host that pretends. Remembering that a host has sent the later format does not help: a hostile one never
sends it, and an honest one may run both programs. So under version 3 the admins decide: `root list` names the hosts, and `root activate` ends the wait.

## Cost

None.

## Tests

`state.HostDoesNotPostponeTheActivationUnderALaterGenesis`. `OutdatedProgramPostponesTheActivation` now starts from a genesis of version 1.
`HostDoesNotPostponeTheActivationUnderVersion4` raises such a cluster to version 4.
