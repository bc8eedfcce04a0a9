# The history checker accepted every name root after a backlog

**Found by** the [comparison of the replaced tests](replaced-tests-of-version-4.md).

**Symptom.** Once over 2,048 endpoint updates had been queued, `verifyRoot` accepted every later seal, and the report counted each as checked.
During the backlog an answer could omit or alter endpoints. So the loss of a region, the case that the queue exists for, was unchecked.

**Cause.** The model applied a mark to all endpoints at once, and the state machine spreads that over batches.

**Fix.** The model has the queue: its order, the turns of 256, and the budget, including the leaves that a change of a service's layout rewrites.
An endpoint keeps the status with which it was last selected, also across a renewal. `docs/formats.md` did not give the order, and now does.
Queued updates count toward the sampling of a large trie, since their batches have almost no entries.

**Still open.** Lapses share their budget with tombstones, certificate pages, tokens and hosts, which the model lacks. After more than 2,048 at once it
cannot know each incarnation's revision, so it compares no later root. It now counts none of those as checked.

**Test.** `state.BacklogOfEndpointsMatchesTheIndependentModel` compares the root of every batch. It fails if the model's budget is 4,095, if its turns have 255
instances, or if it ignores rewritten leaves.
