# The members abstain for good, and no process is marked

**Found by.** Reading the detector for what ends an abstention, and then two tests in the simulator. There were two ways to make one permanent.

## Liars withhold heartbeats from each member in turn

**How it showed.** Two liars forward all heartbeats, each to three correct members, so every host sees five acknowledgements and stays with them. They
choose another two members to omit every 11 s. A dead host was still in DNS after the 28 s that the test allows.

**Cause.** A member that heard too few hosts counted as isolated for the next 21 s, and believed only members that did not. The rule assumed that liars
reach at most two members. That holds at each instant, but within 21 s they reach all five. The detector of state version 3 has the same rule, and keeps it.

**Fix.** Members say every second that they hear enough hosts, and one that does not becomes isolated only if it has no such message from f+1 members of the last 3 s. Its own counts too,
or liars could swap two members faster than a message travels. The window in which a host counts as heard shrinks by those 3 s, so a real cut is noticed no later than before.

| Option, on paper | Why it lost |
|---|---|
| A host changes its forwarder unless all members acknowledge | With one replica down, every host would cycle through connections to all seven. |
| Put the current state in the suspicion | Suspicions are sent only while some process is silent, and the question concerns the time before that. |

Liars could still [spread the heartbeats of a shrunken fleet](few-live-hosts-keep-the-dead.md), which was fixed later.

## Nobody is heard

**How it showed.** The only host ran a program for a second each minute. After twelve runs all twelve incarnations were live.

**Cause.** An abstention without any heard host had no bound. Under state version 3 a host ceased to count with its last lease, but an incarnation has no lease. After 1,024
runs the host could have opened no further one, so no process could have been heard, and none marked.

**Fix.** An abstention adds 10 minutes to the timeout of each incarnation. A longer cut costs one entry per process afterwards, and meanwhile a service keeps its marked endpoints.
A bound on the abstention itself would not have helped, since each run ends it for some seconds. Ending it for the processes of a host that has just been heard fails if all 1,024 die together.

**Tests.** `TestLiarsThatWithholdHeartbeatsFromEachMemberInTurnKeepNoDeadHost` and `TestShortLivedProgramsOfTheOnlyHostAreMarked` in `internal/testing/sim`.
