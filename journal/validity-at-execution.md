# Request signatures are checked at execution, not before the prepare vote

## Problem

In textbook PBFT a backup checks every request in a proposal before it votes. At 33 µs per signature
in a batch, a proposal of 4,000 requests costs 130 ms of CPU between the pre-prepare and the
prepare. The leader must check them too before it proposes, or one lying entry replica could make
it propose a batch that everyone refuses, and so depose it.

## Options

1. **Check before voting.** Two serial verifications (leader, then backups) on the critical path,
   after the one at the entry replica.
2. **Vote on opaque bytes and skip invalid requests at execution.** Verification starts when the
   proposal arrives and overlaps the prepare and commit rounds. The leader never parses a
   forwarded service request.

## Choice

Option 2. It is safe because skipping is deterministic: single and batch verification follow one
rule (ZIP-215), and a skipped request leaves nothing in the log. A lying leader gains nothing, since
it could already propose empty batches. A lying entry replica can fill only its own window.

It also removes a class of disputes. With option 1, a leader and a backup can disagree on whether a
request "should" have been proposed, because its validity depends on state that they see at
different slots. With option 2 an honest leader proposes everything that it is sent, so the
censorship timer needs no exceptions.

The same reasoning moved the rule "only control operations while fewer than five members hold
certificates" from proposal validation into execution, where the state is exactly known.

The cost: an invalid request from a lying replica still costs every replica a signature check and the log a seal.
Both are bounded by the window and by the pacing of proposals.

That bound proved too loose, and signatures are now [checked before the vote](leader-monitor.md).
