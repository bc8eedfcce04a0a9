# A program's Deregister succeeds and removes nothing

**Found by.** Reading which requests the rule "a process without a registration leaves a command's endpoint" applies to.

**How it showed.** On real processes, a program started an `Identity` from a stored credential and without an address, and called `Deregister`. It got a receipt, and the endpoint
that a command had set still resolved. Without `Stored` the same program removed it, because its first Issue creates a registration.

**Cause.** The call named the program's incarnation, since the program holds the instance. The rule is meant for the reconciler's own withdrawals, which must not undo a later command.

**Fix.** A program's `Deregister` or `Release` names no incarnation if the process neither has nor wants a registration. It can then only mean somebody else's endpoint.

Dropping the rule lost, since a reload that removes an instance would race a following `septet name register`. `SetAddress("")` keeps naming the incarnation: a program that
starts unready calls it during each overlapping restart, and would withdraw its predecessor's endpoint.

**Test.** `ProgramRemovesTheEndpointOfACommand` in `workloads.TestIncarnations`.
