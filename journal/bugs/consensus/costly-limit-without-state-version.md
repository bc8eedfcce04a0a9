# The limit on costly refusals changed execution without a state version

**Found** as a lead from reading [the fix that added the limit](liars-costly-batches.md). A unit test showed it; real processes were not tried.

**Cause.** The limit applied at every state version, since a replay sees no refused request. But a decided batch in the WAL is executed with its refused requests.
If it held eight costly refusals of a member and then a valid request, a replica that executed it after the upgrade omitted an entry that the others had logged before.

**Fix.** The limit begins with state version 3.

**Cost.** Until then a faulty leader's batch of such requests is examined in full. The sender's allowance and the complaint about that leader apply at every version.

**Test.** `state.TestCostlyRefusalsHideNoValidRequestBeforeVersion3`.
