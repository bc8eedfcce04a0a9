# Liars delay a mark with an expiring vote or a replayed nonce

Fixed. A dead host stayed in DNS past the 30 s. A second reading of `liveness/poll.go` found both ways, and the liar now has a behaviour for each.

## A vote that expires before its execution

**Execution.** A liar answers a poll at once, with a log age of 1 ms above the least that the committed state accepts. The poller submits as soon as it has five
votes, and drops the poll. The next batch has a later age, so four votes remain and the request is refused. Every poll fails in which one liar is among the first four to answer.
With equal, random delays in the simulator the mark took up to 32 s, against 19 to 23. Nothing bounds it for a liar that answers faster than the correct members.

**Cause.** The detector of state version 3 keeps a poll open for a whole tick for this reason. That of version 4 submits early, and lost the protection.

**Fix.** A poll ignores a vote whose age is over 5 s below the poller's own. The rest last for 25 s, and a batch adds at most 20.
A correct member that is one idle batch behind is ignored too, which costs a further poll of 2 s.

| Option, on paper | Why it lost |
|---|---|
| Wait a whole tick | It adds up to 500 ms to each mark, and fails when correct votes take longer. |
| Submit again with each further vote | It doubles the requests in the loss of a region, where commits are slow. |

## A correct member's earlier nonce

**Execution.** A poll has the nonce of each member's suspicion, in the order of the membership, and a voter took the first that it had created. A liar that precedes a correct
member sends that member's oldest nonce as its own, and withholds its vote. The member then votes on the silence before that nonce, up to 10 s ago. The mark took 29 s in the simulator.
The detector of state version 3 had the same fault.

**Fix.** A voter takes its latest nonce in the poll. That one also precedes the poll, so the intervals of all votes still overlap.

**Tests.** `TestLiarsDelayNoMarkByTheirPartInPolls` in `internal/testing/sim` failed in both cases. `liveness/poll_test.go` has a unit test for each.
