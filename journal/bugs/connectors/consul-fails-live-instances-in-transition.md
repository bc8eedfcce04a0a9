# Consul's API reported live instances as critical while dead members left

Only unreleased code of state version 5 had this bug.

**Found by** the author of the [transitions](../../work-per-batch.md), and reproduced on real processes by an independent tester of them.

**How it showed.** The process of 4,000 instances with 64 tags was marked down, and another host registered one instance.
`health/service/web?passing` stayed empty until the last dead member had left.

**Cause.** One leaf said that all members of a service were down. During a transition some are live.

**Fix.** Each member that is down has its own leaf, `nametrie.DownFlag`, in the section of details. Only aliases keep the leaf for the whole name.
The bound of the transition would not do: live endpoints lie on both sides of it.

**Cost.** One leaf for each member that is down, in place of one for its service. The raise to version 5 writes them.

**Tests.** `TestMarkedEndpointsJoinAndLeaveTheMembersInSteps` in `internal/state`, and `TestListFollowsNamesAndStatuses` in `internal/agent/consul`.
