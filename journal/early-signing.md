# Signatures are requested when a batch is proposed

## Problem

At 270 requests a second in three sites 20 ms apart, p50 was 83 ms and p99 109 ms, against a target
of 100 ms. Six one-way delays account for 60 ms. The test network adds about 1 ms to each and 4 ms to
the client's round trip, four fsyncs add 3 ms, and waiting for the next proposal 4 ms. Hosts in the
leader's site saw p99 91 ms, the others 113 ms. Little was left but the message delays.

## Options

1. **A deeper pipeline**, 16 slots instead of 8, halves the wait for a proposal. p50 stayed at 83 ms;
   p99 fell from 109 to 105 ms and p99.9 from 132 to 117 ms (one run each). Kept, fa6da39.
2. **Release shares once a batch is prepared.** Saves a delay and breaks the invariant that no
   certificate exists outside the log. Not built.
3. **Execute speculatively at the entry replica**, so that it can compute the group commitments
   early. Needs rollback of the state machine's indexes. Not built.
4. **Send the request early with predicted indexes.** The entry replica counts the requests in the
   proposals ahead, names the log indexes that its certificates will get if all are accepted, and
   sends the nonce commitments at once. Each signer answers when it has executed that index, and
   signs what its own log holds there. Built in cff8a46.

Option 4 against its parent, alternately, while other work loaded the machines' hosts:

| | p50, ms | p99, ms |
|---|---|---|
| Parent | 91, 93, 98 | 154, 151, 162 |
| Early request | 79, 82, 82 | 123, 125, 133 |

## Choice

Options 1 and 4. A wrong prediction is safe, because a request only names indexes: at worst the
signers sign another logged certificate, or refuse. It is off under load, since each signer must
then compute the group commitment (88 µs) instead of checking the coordinator's (45 µs).

My first version had a bug that I found by reading and not by a test. If another request in the batch
was refused, the predicted head did not exist yet, and the certificate in the same session waited
for it until the next batch, up to 10 s. A session whose targets become available only in part is now
abandoned at once.

## Since then

- **A quiet host's request is signed early at any load.** At peak churn on slow machines a replica had 750 requests in progress, against a limit of 964 for a light load. So a slow moment switched early signing off, and cost each
  request another message delay. [In lanes](vector-products.md) computing a group commitment costs little more than checking one, and the interactive lane's quota bounds both. Backlogs are still signed early only at a light load.
- **The coordinator aggregates a short session on its event loop.** That takes 5 µs for each target, or about 0.5% of the loop at peak churn. The job that it replaces had two hand-offs, which took 1 to 7 ms together on those machines,
  judging by the execution's jobs. The gain itself was not measured there.
