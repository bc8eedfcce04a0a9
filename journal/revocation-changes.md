# CRLs are kept, sent and held as encoded entries

## Problem

The target is 150,000 revocations in two minutes, each on each of 100,000 hosts within 5 s. Every stage had a cost that followed the length of the list, 3.3 MB:

- Each batch with a revocation decoded all records twice and encoded them again.
- Each replica had one list after another signed, and five signers hashed each.
- A [patch](current-revocation-list.md) needed the host's exact list as its base. Replicas kept 16 MiB of lists, which is five. They paced long replies at 130 entries a second for 40,000 hosts.
- Each host decoded every entry of every list with crypto/x509, and an agent needed 919 bytes for each.

## Decision

**Execution** keeps the encoded entries in blocks of up to 64, and encodes again only a block that gains an entry or may have an expired one. The records stay the source, so no rule changes,
and the golden logs replay. One SHA-256 of the list remains for each batch, since the dates and the length precede the entries. Publications share their blocks, so the signers' history holds seconds and not five lists.

**Signing** waits 150 ns for each byte of the last list, at most a second.

**A patch is a set of removed and added entries since a CRL number.** A replica or a relay compares each list that it has verified with its previous one, and composes those steps on demand.
Set operations are idempotent, so the patch also fits a list that the server never held. That matters because each replica signs other lists of the 30 a second, and each relay sees other ones again.

**A host** keeps the DER, with one slice for every 32 entries as its index. Only the `client` methods that return a list decode its entries, since programs may read them.

| Option | Why it lost |
|---|---|
| One CRL a second, as a rule of state version 4 | It makes all of the above cheap. But a faulty leader could withhold the batch that publishes a committed revocation while its heads stay fresh, which breaks "at most 5 s behind". |
| Byte patches from the relay's own lists | A host that changes its relay has an unknown base and downloads the whole: 16 GB if 5% of the hosts do. |
| The relay fetches a patch for each unknown base | Hosts then decide what the replicas compute. |
| Additions chosen by their revocation time, and only a prefix expires | It needs no history, but one long-lived certificate would keep every later entry listed. |
| Hashes of ranges, as in set reconciliation | 1,250 random additions a second touch every range. |
| Delta CRLs of RFC 5280 | Stock TLS servers need the whole signed list, so hosts would have to get that anyway. |

A patch can fail without a lie: after a recovery, or if an entry came and went between two of the server's lists. So the first failure only moves the call to another server, and the second asks for the whole list.

No call decides what a relay fetches. It follows the index in its mirror, so a host that asks for a future list costs the replicas nothing. The index still comes from the host's own sync, so a relay
can delay a list and cannot hide that. A long list goes [in pages](paged-transfers.md). The pacer is gone: the transport already gives each account its turns on the link, and each source a bounded queue.

Stops add nothing to the list, since [a release revokes nothing](instance-release.md). A move does. If all 333,000 instances of a lost region keep their IDs, the list exceeds the 190,000 entries of the
Workload API until their certificates expire. A holder that is only cut off must lose them, so that limit is documented and stays.

## Results

| | 846c52b0 | Now |
|---|---|---|
| Added to an agent's peak resident memory for each of 150,000 entries (now `tools/fleet/measure-agent 1 150000`) | 919 bytes | 124 to 139 bytes |

With the entries encoded it was 153 bytes. Applying a patch with one copy in place of two gave no gain (167 and 169), since the peak follows the live heap. The rest came from keeping the PEM only while it is written.

With 150,000 revocations in two minutes, 600 hosts and 12 that follow the CRL, on a busy machine, a revocation was in a host's list after 1.9 s at p99. A replica spent 22 of its 152 processor seconds
on SHA-512 for the signatures, and 17 on the blocks and their SHA-256 in execution. Neither depends on the number of hosts. The first run at full size never ended, because revocations committed at only 600 a second.
That was the request path, not the CRL.

**Wrong guesses.** I first hid the deadline of a fetch from the routing, so that a late signature would not send the fleet to the replicas. With three withholding relays a list then sometimes took over a
minute. The routing now remembers a stall across calls, and the special case is deleted.

## What a real agent pays

Each instance has its own `crl.pem`, 4.4 MB at 150,000 entries, and gets a new one up to once a second. `tools/fleet/measure-agent COUNT 150000`, one run each:

| Instances | For each list | From a receipt to the files of all | Added memory for each entry |
|---|---|---|---|
| 10, on a loaded machine | 0.23 processor seconds, 44 MB written | at most 1.0 s | 127 bytes |
| 161 | 1.8 processor seconds, 712 MB written | at most 1.3 s | 146 bytes |

A queue that falls behind skips lists, so the delay is one pass over the instances. By that rate, 5 s hold for about 400 of them.

| Option | Why it was not built |
|---|---|
| One file, with a hard link in each directory | A workload that can write its own volume could give every other instance an older CRL, and a reload command that edits the file would change all. |
| Fewer writes of a long list | The list takes up to 2.5 s to reach the host, so little of the 5 s is left. |
| A copy that shares blocks (`FICLONE`) | Open. It is safe, and would remove the writes on XFS and Btrfs, but not on ext4. |

Each stream of the Workload API encoded its own copy of the list. They now send the agent's bytes (31ed8ace), which a test checks and no run has timed.

## The rules of the state machine

An instance ID stays blocked, for all hosts, until at most a day after the enrolment of its last host ends.
A revoked host's record leaves the state within a day of the end of its tokens. Eight bytes remain of each host key and token.

A revocation ignores the instance's sequence number, so a host cannot outrun it. A new CRL is logged
in every batch that revokes a certificate or changes the parameters, a quarter of a lifetime after the last one, and when time steps back
before its start. A serial number leaves the CRL once both the age and the start of the previous list have passed its expiry.

The number of a host's certificates is bounded, which bounds the CRL. Each instance may
hold four unexpired ones. Further ones, and those of a lease that the host has released, count toward its allowance of 8 × `max_instances`, at least 2,048,
until they expire (rounded up by at most a quarter), and are refused beyond it. With the default grant, revoking a host lists at most 12,000.

A certificate can be revoked for one `certificate_lifetime` of age. One that was issued while all
clocks were far ahead becomes valid when that date arrives, so revoke it within that period.
