# A leader gains nothing by the order of a batch

## Problem

Members stopped timing a request at its decision, whatever its outcome. Three limits start anew with each batch, and refuse a valid
request because of those before it. So a leader could [have a request refused for good](bugs/consensus/leader-arranges-refusals.md), and stay.
The opposite error existed too: [a member timed requests that a correct leader dropped](bugs/consensus/two-members-end-view.md).

## Refusals that depend on the rest of the batch

A plan function reads the records, the seal, and the counters of its `transaction`. The list follows those three inputs.

| Refusal | Depends on | Why the leader gains nothing |
|---|---|---|
| A member's costly request after eight refused ones | `costlyRefusalCounts` | a complaint |
| The 129th RSA certificate or JWT | `rsaCertificateCount` | a complaint |
| A mark beyond 8,192 incarnations | `markCount` | a complaint |
| A sequence number, a held instance or name, a count limit, a grant, a revocation | an earlier entry | The entry is another valid request, which any order may put first. The refusal is true of the log, and each request commits once. |
| A host's rate or allowance | its own earlier entries | Only the host can sign them. A kept request that commits late spends one token. |
| A step of a superseded ceremony | a `RequestResharing` | It takes one of 12 tokens, which return every ten minutes. A member that is being removed cannot request one. |
| A poll of an earlier epoch | a `RotateSigningKey` | It takes one of 12 tokens, which return every 48 hours, and delays the mark by one poll, 2 s. |
| A mark without a live incarnation, a root that is published, a repeated step | another member's entry | That entry has done the work. |
| An expired request or vote, too few valid transport certificates, an RSA chain that ends too soon | the batch's time | Time and age only grow, and gain on real time by a constant. A leader must fall behind by a request's validity before each such jump. |
| A sequence number, expiry, incarnation or generation ahead of the log | the position | A request that is executable in a member's state has none of those in any later one. |

The budgets of expiry and of queued endpoints refuse nothing. A leader can also alter a request's approvals, but members time its exact encoding.

## Decision

**A batch that exceeds a limit is a fault of its leader.** `Outcome.ExceedsBatchLimit` marks the first three refusals, and each member
that executes such a batch complains. The entry replica keeps the request, and forwards it again. No entry changes, so this holds at every state version.

**A correct leader never exceeds one.** It fills a batch through `state.BatchBudget`, which counts each request as if it used its limit.
A request without room stays at the front of its sender's window, and others pass it. The urgent lanes get at most half of the RSA requests.
A window holds at most 256 such requests. My first version had no such bound, so a paced leader would have repeated the dry runs of 16,000 in each slot.

**Members time only what that leader takes in turn.** These requests are called limited.
- A member forwards and times one costly request for each origin, and `64 / n / f` RSA requests, which is four. The others wait in its queue.
- An origin whose costly request was wasted waits for up to a second with its next one.
- An entry replica times its own limited requests only after 10 s, and takes a costly request from no other author.

## Safety argument

*A faulty leader is replaced.* It must have a watched request decided within the deadline. If the outcome is a limit's refusal, then every
correct member that executes the slot complains for a second. A member to which it delays the decision by that long complains of lateness instead.
So a leader can arrange this only within the one second of a complaint, and the request is forwarded to its successor and [timed again](bugs/consensus/request-untimed-after-batch-limit.md). Without the origin's own complaint,
`n - f - 1` correct members remain, which is at least `f + 1`. A queued request starts when its predecessor has executed, so
a leader can delay the k-th costly request of an origin by k deadlines, and 64 RSA requests by 16.

*A correct leader gets no complaint for a limit.* The budget bounds each counter from above in any order and state: at most 128 RSA requests, at most eight costly
requests of an author, and polls of at most 8,192 incarnations. A carried-over batch names its first proposer, and nobody else is blamed for it.

*It postpones a timed request for few batches.* Windows take turns, and a postponed request is first in the next batch. A correct sender
gets `64 / n` urgent RSA requests into a batch, which covers all that faulty origins have it watch. Those of correct origins are in every correct window.
An author's eight costly requests cover one turn of eight senders, and the four largest marks cover four, of which two are correct. A member adds a faulty origin's next
costly request only after an execution has ended the previous one, so stale copies do not pile up before it.

*It drops no timed costly request.* It drops those of a sender beyond 20 costly refusals a second, after a burst of 64, and charges a request at most twice:
in a dry run and at execution. A correct member wastes at most one a second for each origin, which is 4 charges a second with two faulty ones. Its own
waste is at most four marks in 500 ms, and one step or root for each change of the ceremony.

*The deferral of an origin is no way to censor it.* A correct origin's costly request is wasted only by a row of the table: the work is done,
or the leader spends a token. Each buys at most a second. Costly waste has an account of its own, so it defers no client's request.

## Options that lost

All on paper.
- **Keep timing every request that is executable after its refusal.** A faulty host can arrange that under a correct leader, whose second proposal is then late.
  It also needs the leader's budget, or a burst of RSA requests ends the view.
- **Refuse the batch at the vote.** A leader of the previous release would stall a slot, where a complaint lets it commit.
- **Remove the limits in a new state version.** They bound a batch's cost and length, and version 4 would stay open.
- **An allowance for each pair of a sender and an author.** A faulty leader's allowance of costly refusals would grow sevenfold.
- **Charge only refusals that follow operations on curve points.** Each refusal of the key ceremony would have to stay in its class for good.

## Cost

A burst of over 128 RSA requests now waits for the next batches, instead of being refused and retried. During an upgrade, three upgraded members
replace a leader of the previous release that proposes such a burst. Other requests pay three type checks at the leader.

## Open

A leader can still [pad batches and starve two members](leader-monitor.md#open). That lengthens deadlines, and refuses nothing.
