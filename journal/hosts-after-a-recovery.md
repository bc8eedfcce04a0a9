# How a host follows a recovery

## Problem

A recovery used to be a record beside the chain. A host had to ask every replica and relay for records once per epoch, page through evicted ones, and decide by dates whether a link of its chain
belonged to the dropped branch. It also kept a file of the addresses that only dropped links had. That was about 450 lines, and four known bugs remained.

| Bug | Cause |
|---|---|
| Backdated links kept a client of a relay on a dropped link | Dates identified the branch, and a relay serves no consistency proof. |
| A dropped CRL passed as the latest without an announcement | Before state version 3 the log was not padded, so a dropped CRL could have the highest number. |
| A join reported a false conflict | Two heads of one size existed, and the record appeared only after the next key rotation. |
| An agent of an earlier release missed a lost address | It could not read records of skipped epochs. |

## Rules

The recovery is now a link, so a host learns it with the chain, and nobody can supply the later epochs and withhold it.

1. A host adopts a chain of a higher generation, or a longer one of the same generation. Processes that share a state file use the same order.
2. It never drops an epoch in which it has verified a head. It remembers that head also after a recovery has dropped it. My first version forgot it, and a second branch could then have replaced an epoch that had committed.
3. A head that the chain contradicts is replaced by the last boundary. One event per new generation tells the resolver, the renewals and pending calls.

Every recovery pads the log, so the recovered CRL always has the highest number. The revocation tracker therefore needs no event at all, and its rules for a CRL or bundle of a dropped branch are deleted.
That was wrong for a [loss of unknown size](bugs/recovery/loss-of-unknown-size-reuses-indexes.md), after which a dropped CRL needs a lower rank.
I also deleted the rule that an announced CRL replaces a held one with a higher number, and a test showed that wrong: a `crl.pem` may stem from an unpadded recovery of state version 2.
The deletion is also safer: while its bundle counted as dropped, a host accepted a CRL of any age, with the roots of that time. A dropped bundle now stays in force until the next one, which is right because no recovery undoes a change of the roots.

## Finding out

A reply with a head of an unknown generation makes the host fetch the chain. A refusal has no head: a relay cannot prove consistency with a dropped head, and a replica does not know a host key whose rotation was lost.
The old recovery ended with a key rotation, which made every connection fetch the chain. The new one changes no key.

| Option | Result |
|---|---|
| Fetch the chain on every new connection | One more call from each host in every reconnection storm, for an event that most clusters never see. |
| A generation in every refusal | It changes a message that hosts of the last release must still decode. |
| Fetch it at most every 3 s on a connection that has had a refusal as unavailable, unauthorized or conflicting | **Chosen.** In an outage it costs what the poll for records did, and otherwise nothing. |

## Limit

A recovery from before state version 4 left no link. Only a host of 846c52b0 can have missed one, and [those are no longer served](removing-state-version-3.md): its upgrade deletes its state directory if it cannot connect. Heads from within an ended epoch are still refused where a replay matters.
