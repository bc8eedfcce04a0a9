# A restarted agent did not know which instances were claims, or whose

**Found by** an independent tester of `septet run` (script `fix5-hung-users-keep-removed-instance`), and by a review of [an earlier fix](restart-gives-claim-away.md).

**How it showed.**

- While the lookup of a `[[claim]]` user hung, an instance that had been removed from the configuration stayed in DNS.
- A `septet run` that was over 5 s late, as when it is stopped, lost its name, and another could take its instance.
- Any user with a rule for the service could take an instance by sending `Septet-Repeat`.

**Cause.** Only the log said what the predecessor had held. So the agent kept every instance until 6 s after its socket had opened, and none for longer.

**Fix.** The agent stores its claims in `claims.json`, with the user and group, and for `septet run` the process ID and start time that the kernel reports. Its successor awaits only those
instances. It keeps that of a running process for as long as that runs and the rules allow it, and refuses other callers. It keeps that of an ended process for no longer than an unclaimed one.

Only a caller that sends `Septet-Until-Exit` is bound to its process. A daemon may close its claim while the agent is down, and run on.

The file is written in the background, so that a hung or full disk fails no claim. A failed write deletes it. Without the file, the successor awaits all instances as before.

**Cost.** One replacement of that file for each change of the claims, with changes during a write combined.

**What remains.** The earlier rule of 5 s applies without the file, to a caller whose process the agent cannot see, and to a claim that a kill precedes by less than one write. After a mark,
the endpoint of a late holder is still withdrawn after 2 s, although no other caller of this host gets the instance.

**Tests.** `workloads.TestStoppedRunKeepsItsInstanceThroughARestart`, `agent.TestStoredHolderPrecedesARepeatedClaimOfAnotherUser`, `reconcile.TestOnlyAwaitedInstancesOfThePredecessorStay`.
