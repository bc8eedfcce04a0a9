# Replacing the root instead of listing a long loss

## Problem

A recovery does not know which lost indexes were certificates, so it revokes all of them. A CRL entry has 22 bytes, and a Workload API client
accepts 4 MiB. The CRL was therefore capped at 165,000 entries, and a mirror from the day before, with a million lost entries, left most lost
certificates valid. Raising the cap had only moved the limit.

## Options

| Option | Result |
|---|---|
| List every index | 22 MB per lost day, sent to every host |
| Replace an intermediate CA | The root's path length of 0 excludes intermediates |
| Rotate the root to a new key | Needs a ceremony of all members, just when some are missing |
| Replace the root after every loss | Interrupts every workload for a loss of one entry |
| **List up to 65,536 indexes (1.4 MB); beyond that, the same key under a new name** | Five shares suffice. Verifiers find an issuer by its name, so every earlier certificate fails. A prototype showed that for OpenSSL, Go and Java |

The name has the root's ID. A dropped branch cannot have used the next ID, since a member stores each change of the roots before it releases a share.
The key is the newest unretired one, because a rotation may have been started to leave the older.

The same step is an admin operation, since it is also the only way to empty a CRL that has grown too long.

## The key's ID

A sharing labels its keys with ascending root IDs. Relabelling the key lost: sharings are stored in key directories and hashed into ceremonies, and with a
cancelled root that awaits erasure the labels would not ascend. The state keeps one alias instead, from the replacement's ID to the label. One suffices,
since a replacement leaves one root, and every later key has its own ID.

## Between the retirement and the new certificate

The new root needs a threshold signature, and so a committed entry first. Keeping the old roots until then would have been simpler. After a recovery, though,
the replicas would serve for that moment a bundle under which the lost certificates are valid, and a host that fetched it would keep it. So the state
has no publication in between, and refuses certificates as unavailable. The admin operation takes the same path.

## Checks

`TestReplacedRootEndsEveryEarlierCertificate` runs the command on five of seven replicas, with nginx, curl and OpenSSL.
