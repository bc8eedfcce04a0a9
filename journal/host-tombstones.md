# Tombstones of hosts and their keys last one hour

## Problem

Revoked hosts and retired keys stayed in the state for good. In the first release, three years in which 5,000 hosts
join and leave each day grew the snapshot from 54 MB to 1,010 MB, and a restart from 2.2 s to 46 s. By extrapolation,
one host could add 8.6 million key records a day under the default quota.

## Options

A tombstone must outlast the requests that it blocks. The counts follow from the rules, at 5,000 hosts a day.

| Option | Tombstones of hosts | A delayed RevokeHost |
|---|---|---|
| Permanent | 5.5 million after three years | is blocked by the tombstone |
| 30 days, the validity of an admin request | 150,000 | is blocked by the tombstone |
| **One hour, the validity of an Enroll or RotateHostKey** | about 210 | is blocked by the next enrolment |

An enrolment supersedes each revocation whose author has not seen it, so the name needs no long tombstone.
A bucket of 16 rotations that gains one per 10 minutes leaves a host at most 22 retired keys.

## Cost

A revoked key can be enrolled again after an hour. That needs a usable token, whose holder could enrol a new key anyway.
Keys of operators, admins and members stay: they are few, and a token names the key that created it.
Tombstones written under state version 1 have no deadline, and stay too.
