# Padding the log after a loss

## Problem

A recovery with a loss set the log's size back. Serial numbers, CRL numbers, bundle versions and sequence numbers all derive
from log indexes, and every consumer assumed that they only grow.

## Options

| Option | Result |
|---|---|
| A floor for each number, stored in the state | Not built. Released agents derive a certificate from its log index and a sequence number from the log's size, and would fail. |
| A request names its branch | Not built. Released agents cannot, and it helps neither serial numbers nor CRL numbers. |
| Advance log age past every dropped request's expiry | Not built. An admin's request is valid for 30 days, and every lease would end. |
| Replace and retire the root | Not built. It ends every kept certificate too, and agents of the first release know only root 0. |
| Pad the log to the size of the dropped branch | **Chosen.** Every number then grows, and no client changes. |

The members log the signed recovery as a `RecordLoss`, and admit nothing else until its loss is closed. Each batch appends up to
8,192 padding entries of two bytes. The last one revokes every dropped index that is not a certificate of the kept state, since
a view change may have carried batches over. From then on, a request that was made at or below the dropped size is superseded.

## The size of the dropped branch

The admins may hold no receipt of its end. But the key directories must survive for any recovery, and each already held the size
of its log, written before anything is signed. A replica now keeps that number when it starts on a shorter log. `septet recover`
signs the third largest as `LostSize`. Five members have held each signed entry, so two liars or abandoned members can neither
lower nor raise it. The largest would have let one liar demand any amount of padding. A new field in the terms was not possible,
since released agents parse them.

## Limits

The first is an [open bug](bugs/recovery/lost-certificates-stay-valid.md).

- The CRL lists at most the last 165,000 dropped indexes, for the certificate lifetime of the kept state. A CRL cannot name a range, the
  Workload API carries about 4 MB, and nothing says which dropped indexes were certificates, so no larger bound covers every loss.
  Retiring the root at once would cover it, and would fail every handshake until all instances have renewed. That stays the admins' choice.
- Under state versions 1 and 2 the log is not padded, since entries must replay as before.

## Cost

A recovery commits one more batch for each 8,192 lost entries before the members renew their certificates. Unsubmitted request
files must be created again, also those from before the kept head.
