# A signed loss undid all but the latest 500 revocations

**Found by** the design of [their repetition](../../revocations-after-a-loss.md), as its limit.

**Symptom.** After a loss of the revocations of 800 hosts, the first 300 could renew again. The request named them only as the revocations before an entry, which nobody could read any more.

**Cause.** The control record holds 16 KiB of revocations, and discarded the older ones.

**Fix (state version 5).** They move to pages, which the members keep in their key directories and the recovery logs. The page was first a field of `SignRecovery`, whose longest form then exceeded a call.

The planner first moved the pages in rounds, from one source, and without its timeout. An independent tester saw one member without pages delay a submission by 46 s.
It now always calls the member on which it has spent the least time, and stops 2 s after a quorum has signed: `planner.TestSlowMemberDoesNotDelayEachPage`, and the script `fix7-slow-member-delays-each-page`.
If two liars sign and then fall silent, a correct member that still lacks pages cannot pad its log, and the admins must plan again without the liars. Waiting for every
member would let one slow member prolong each such outage by the whole timeout.

The independent verifier, `tools/verifier`, could not read a plan with a `control_source` at all. It now reads both optional fields of a plan.

**Cost.** A new entry type, two calls, and up to 3 MiB in the state and in each key directory. The limit is now about 98,000 hosts, and the request names what precedes it.

**Tests.** `state.TestLossKeepsTheRevocationsOf2000Hosts`, those of `state/historypages_test.go` and `sim/recoverypages_test.go`, and `audit.TestSignedLossKeepsMoreRevocationsThanTheControlRecordHolds`.
