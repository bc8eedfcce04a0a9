# Promises that left the manual

## Problem

Shortening the manual after 17dd522 dropped or weakened 71 statements, and left 22 contradictions. A review of the documents found them.
A rule that is written nowhere cannot be tested against, and users cannot rely on it.

## Method

Each statement was compared with the code, or tried on `septet dev`. It returned only if it still holds and a user can rely on it.
Internal constants, such as the 256 MiB of a replica's backlog, stay in the code.

| Page | Restored |
|---|---|
| authorization.md | needless approvals; the quotas of rotations and resharings; a repeated join; deregistering after a narrowing; replicas' names; the age step's fifth; the longest expiry; when a CRL is logged |
| cli.md | JSON on one line; errors with file and line; accepted encodings; a dry run without a key or a quorum |
| names.md | SOA and NS; letter case; additional records; FORMERR, REFUSED and impossible names; the negative TTL; suspension; SRV priorities; the bound on waiting lookups |
| agent.md | what `config check` tests; the mode 0644; listeners in a reload; the stored CRL; the first 20 problems |
| workloads.md | supplementary groups; ACME's limits |
| operations.md | the exit code of `status`; a member's own request for a resharing; what `safe-to-stop` requires; the bounds of the log's queue |
| Others | the exit codes of `evidence verify`; 410 and uncacheable errors; the size of a membership change; a raise waits for every member; a shared `StateFile` |

One statement had changed for the better: a CRL is renewed after a quarter of its lifetime, not half.

## Contradictions

These were slips, in which one page omitted an exception that another states: the admins and a signed loss, superseded revocations, pruning's use of the wall clock, a moved key directory,
a replaced root's key, exit codes 6 and 7, the cut of 12 s, `max_absence`, `Close`, the cache's 4,095 names, the recipes' clients, and `serve_stale_until`.

The others are bugs, and stay contradictions until they are fixed: a leader's extra log age, dead hosts beyond 30 s, and a first call with a slow clock.
A liar's old CRL at the distribution point cannot be fixed, since stock clients verify no freshness.

## Not restored

| Statement | Why |
|---|---|
| The pid file, `Recover` without a quorum, three endorsements of a loss, the old rules of recoveries and of marks, an oversized CRL that is omitted | The feature or rule was replaced, as the changelog says. |
| A new resolver refuses within 3 s; a host cannot take another's instance; a revoked instance ID stays blocked | Changed on purpose: 4.5 s, moves, and the end of a block with its host's enrolment. |
| No early renewal in a root rotation; a list includes every earlier commit; the subsets' sizes; the timing of `endpoint conflict`; the retry budget; the auditor's start and outages; the mirror's sources; revoking a relay | Not checked against the code. |
