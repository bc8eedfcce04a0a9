# A recovery is a link of the epoch chain

## Problem

Twelve of the 33 known issues came from admin recovery, and `journal/bugs/recovery` has over 90 entries. Four attempts to fix them one by one each left a narrower remainder.
A thirteenth was worse: if three data directories were lost and two liars denied committed entries, a recovery without flags forked the log, although the learners' own key directories showed the larger size
([recovery-planner.md](recovery-planner.md) has the reproduction).

They had one cause. A recovery resumed the old epoch, under the old epoch number and the old keys, and was proven only afterwards, by endorsements outside the chain. So both branches verified under one chain, and everything else told them apart by guessing:

| Question | Earlier answer | How it failed |
|---|---|---|
| Is this head or link of the dropped branch? | its date, against that of the recovery | a leader may date ahead or back |
| May a learner vote in a view in which it has voted? | a view mark, abstention, required survivors, batches proposed again | five rules in consensus, each with its own liveness bugs |
| What did the lost entries change? | five tallies of reports, after the restart | the wrong state was served until the third report |
| How does a client learn of it? | record archives, with eviction and paging | a missing file turned a loss into a fork |

## The starting design

A recovery becomes one numbered link that the admins and a quorum sign before anybody votes. The first draft had fresh signing keys in the link, and made every change of a *control record* (members, admins, parameters, roots, sharing) end an epoch, so that the chain would carry it.
An exhaustive model of three of its rules passed with 189,946 states, and a second reading found four holes. I kept the link, the generations and the key directory's log size, and replaced the rest.

## Choices

### Fresh keys, or a generation in each signature

| Option | Result |
|---|---|
| Fresh random keys in the link | The planner must collect them, each with a proof by the old key. A member must keep every key that it has offered, and its old one, until a head exists: with a withheld link, two liars could otherwise make two correct members erase the key that the next link lists, and the cluster would never have a quorum again. An abandoned member keeps its old key in any case, so its votes in a dropped epoch with the same number still verify. |
| Keys derived from the current key and the generation | No stored offers, but the same erasure problem and the same abandoned member. |
| **The same keys, and the generation in seals, votes and attestations** | Chosen. Votes and attestations already took the genesis hash as their domain, so the change is one argument. It is the genesis hash in generation 0, so no byte changes before a recovery. Keys still change only through the log. |

A learner may vote with its old key because it has cast no vote in the new generation. The link names its random nonce, so that it does not excuse a later loss.

My first version put the generation only in the membership. A host with the ordinary link of the same epoch number would then have taken a head of the new generation for a boundary, recorded a head in its epoch, and refused the recovery for good. It is in the seal.

### An epoch for each control change, or a record in the key directory

| Option | Result |
|---|---|
| Every change ends an epoch | The record certifies itself. But each resharing adds a link for good, and two liars may request 105,000 a year; commands must wait for the next epoch's head; `Membership` changes its encoding; and logs of state versions 1 to 3 need a second mechanism, since their links have no record. |
| **A member stores the record before it cosigns, and signs no plan with an earlier one** | Chosen. A committed change is in a quorum of key directories, so every quorum of signers has it. Normal operation gains one file write for each change, and all state versions take one path. |

The price is one case of liveness. If a change was decided and not committed, at most two correct members have it, its entries are lost, and the liars do not sign, then nobody can prove or refute it. The admins must name the member whose record they accept, until [state version 5 confirms each record](proving-the-control-record.md#confirmed-records). Signers still require their own shares of its sharing, so a liar's record cannot make them erase the CA key.

This also closes the hole of the membership change. A member that cosigned the boundary has the new members in its record, so the plan must name them, and a link needs a quorum of its own members too. One of those knows whether the new epoch has begun.

### Batches after the last head

A lossless plan must cover what its signers have executed, which may be more than any known head. A liar's log could then end in batches that nobody voted for.

| Option | Result |
|---|---|
| Commit certificates | They sign the payload's digest, and the log omits refused requests, so a member without its WAL cannot match them. |
| Each signer validates the tail as a proposal | Needs a scratch state machine, and a liar makes every attempt fail by claiming the longest log. |
| **Signed reports of more than f members that have executed the tree** | Chosen. A correct member executes only decided batches, so the others fetch the tree as they would a head. |

With a decided tree, sizes suffice to compare logs. The root in the key directory only lets a learner report a tree whose entries it has lost.
If too few members report the last batch, the recovery is a signed loss of that batch. That is truthful, since the same reports arise when liars hide a committed head.

### A boundary head in the link

A recovery link with a cosigned boundary would have left every reader of the chain unchanged. But signers would compute the padded tree on a copy of the state, and a withheld link would leave a quorum-signed head that no later head extends. The link has no boundary, and the first head of the new epoch commits the padding.

### Undoing state in memory

A member that receives a link stores it and reopens, as it did for a truncation. Every component then sees one generation, and truncation, the empty WAL and the end of the learner's status are a function of the two directories. That removed each `IsLost` callback.

## What the model found in my version

| Execution | Rule |
|---|---|
| A member signs two plans, and a head exceeds only the second one's size. It votes again while the first link exists. | The promise keeps the largest size. |
| A member signs a plan that changes the members, adopts a withheld lower link, forgets that plan, and signs a third on top. The second link had a head. | A promise to other members outlasts lower links. |
| After a loss without a head, a second plan keeps the same tree and calls itself lossless, so the lost indexes are used again. | A plan covers the start of the epoch that it ends, and inherits a replacement of the root. |
| A liar shows an unused request file to a lagging member, which signs and never votes again. | A head above the plan's size releases it. That head must be of state version 4, since earlier programs cosigned without storing their size. |

### Overlapping plans with other members

The rule of the second row first made the member insist on that plan's control record, with which [three plans could deadlock](bugs/recovery/promised-members-conflict-with-a-later-record.md).

| Option | Result |
|---|---|
| Carry the record, with [two more rules](recovery-model.md) for comparing it across branches | No format change, but the deadlock. Deleted. |
| A recovery never changes the members; an ordinary boundary follows it | Not built. Every epoch without a head would have the same members, and no promise would need any. But a member that has the withheld ordinary link has erased the key that this extra epoch needs, so one recovery and two silent liars would deadlock. |
| A round of promises before the signatures, which only the signers check | Not built. The link keeps its format, but the planner and the members gain a phase. |
| **The plan lists the promised members, and the link needs a quorum of them** | Chosen. No record is compared across branches, and a signer no longer stores the plan's record. |

A member promises the members of every plan, even if they are those of the ended epoch: otherwise a plan on top of a withheld link with new members drops a head (`promises-only-changed-members`, 13 steps).
Only sets of IDs matter. Quorums of the same IDs share a correct key directory, whichever keys it has used.
The planner takes the fewest reported lists that give a quorum, since a liar can report any, and from state version 5 on prefers those that come with the admins' approvals. Its first version added one member's lists at a time, and [took a liar's](bugs/recovery/planner-takes-a-forged-member-list.md).

## Attacks on real processes

A second reader ran these with `septet recover`, three deleted data directories and two `septet-fleet liar` processes. None lost an entry without the admins' signature, and each audit of the recovered log passed.

| Execution | Result |
|---|---|
| Under load, the loss follows a key rotation or a replacement. Two members sign one plan, and it is then submitted together with a second. The liars have each of the five recovery behaviours. | Exactly one submission succeeds, and every member's log has every receipt. |
| Only r4 and r5 of the correct members have executed the boundary of a rotation, and the liars deny it. | The command requires `--accept-loss` for those two entries. |
| A rotation and a certificate commit without r4 and r5, and the liars deny both. | Without `--accept-loss` the command refuses, also if it abandons the liars or two learners. With it, the plan names the lost entries, and the certificate fails verification. |
| A withheld link with a key rotation reaches only that member, after a second plan without it has its signatures. | The member returns to its first key, and erases it later. |

These were single runs, and are not in the test suite. Only the simulator has run a withheld link that changes the set of members. Its control record needs a resharing that is decided and not committed, which these runs could not time.

## Rejected

- **No padding.** A generation in every serial number and sequence number would affect up to 176 size comparisons, and padding caused none of these bugs.
- **A new root after every loss.** It interrupts all workloads, for losses that a CRL can list.
- **Truncating an abandoned member's log.** It may hold the only copy of the lost entries, so it stops and the operator decides.

## What was deleted

The view mark, survivors, abstention, confirmed decisions and batches proposed again in consensus; endorsements and their archives; every rule on dates; the tallies of lost values; and five files of the key directory. The records of earlier recoveries stay readable, since their branches still verify under the chain.
[voting-after-a-recovery.md](voting-after-a-recovery.md), [truncation-at-a-recovery.md](truncation-at-a-recovery.md) and [recovery-without-silent-loss.md](recovery-without-silent-loss.md) describe the earlier mechanism.

## The rules as built

| The plan names | Meaning |
|---|---|
| Generation, parent | Its number, and the epoch and generation that it ends |
| Kept tree | Where the log continues. A committed head proves that consensus decided it, and so do the signed reports of more than f members that have executed it. |
| Lost size | 0, or the size up to which the admins accept the loss of confirmed entries. The larger of the two sizes is the plan's *maximum size*. |
| Control record | The members, last member ID, admins, parameters, roots and sharing of the new epoch. No recovery undoes a committed change of these. |
| Learners, abandoned members | The nonces of the members that vote again, and the members that take no part |
| Other members | The members of earlier plans that changed them and whose link may exist. Usually none. |

The link is the plan with the signatures of its admins, a quorum of the ended epoch, a quorum of its own members, and one of each list of other members.

### What a member remembers

| In its key directory | Stored before it |
|---|---|
| The size and root of the largest log that it has had in this generation | cosigns a batch, or releases a share for it |
| The latest control record that it has executed | does the same |
| The epoch chain | votes in the latest epoch, or erases a key |
| Its promise: the last generation that it has signed, and the members of each plan since it last voted | signs a plan |
| The signing key that the link of a recovery replaces, until that generation has a head | uses the next key |

Any two quorums share a correct member. The signers of a link therefore include one that remembers each committed head, control record and epoch.

| State | The member | Next |
|---|---|---|
| `idle` | Reports what it remembers to anyone, and fetches any tree that is proven decided. | It signs an approved plan if the conditions below hold. |
| `promised` | Signs no vote, cosignature or attestation, and releases no share. | It stores the link and reopens. A head of state version 4 above every plan that it has signed, or of a later generation than the one that they end, shows that they cannot gather a quorum, and releases it. |
| `applying` | Has emptied its WAL and truncated its log to the kept tree, or fetches that tree. | It pads the log to the maximum size plus two, without consensus. The state takes the plan's control record, and at least state version 4. |
| `resuming` | Votes in the new epoch, whose leader proposes at once. It admits no service request and serves no CRL. | The first head commits the kept entries and the padding. |

An abandoned member takes the same path when it returns. If that would delete entries that the plan declares lost, it stops instead, since it may hold their only copy.
A recovery that stalls in any state is replaced by one of a higher generation.

### After a loss

The padding uses up every lost index, so no serial number, CRL number or bundle version appears twice. Every earlier request is superseded, and a pending key ceremony starts again.
A loss of unknown size may have gone beyond the padding, so it replaces the root. The state then tells an earlier request by its generation, and hosts tell a dropped head, CRL or bundle by its epoch.
The CRL lists up to 65,536 lost indexes. For a longer or unbounded loss the plan must [replace the root](../docs/roots.md). A lossless recovery changes nothing that a host can see but the epoch.

### Choosing between chains

Members, hosts and auditors prefer the chain with the higher generation, and never drop an epoch in which they have verified a head. No link can drop such an epoch, since a quorum has stored it.
So only the links after the last known head can be replaced, and each party asks others for the links from there on. The links of epochs whose entries are lost stay in the chain, which refuses their heads.
If the replacing chain lacks a key rotation or a removal, the member returns to its earlier key or role.

Recoveries before state version 4 had no link. Members still serve their records, for [auditors](../docs/auditing.md#admin-recoveries).
