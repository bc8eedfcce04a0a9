# What a replica stores, and where

Three small decisions that shape the start path. None was measured; each removes crash cases.

## The transport key is never stored

Storing it would let a restarted replica skip the recovery channel. It would also add a file that can
be older or newer than the log, and make the cold restart, the case that has broken other systems, a
path that runs once in years. With the key in memory only, every restart is a cold restart. The cost
is one log entry and about 100 ms before the replica serves.

## The learner mark is in the key directory

The first plan put it in the data directory. But that is the directory that gets lost or rolled back,
so a second loss could erase the mark, or bring back an old one. In the key file, the mark, the
pending key and the fact that the key is newer than the mark change in one atomic write.

## A learner runs no consensus core

It follows by fetching committed entries, like any replica that is behind. "Never votes" is then a
property of structure and not a flag to be checked at each vote, and a new member, a wiped member and
a slow member share one mechanism. The cost is that a learner is about 100 ms behind.

## Clients authenticate replicas by signing key

The design had replicas present their transport certificates to clients too. Checking one needs a
correct wall clock, and a resolver with a wrong clock must get the same answers. Status and the epoch
chain must also be served without a valid certificate. So clients compare the TLS key with the epoch
chain, and transport certificates are for replicas alone.

## A bug that the random simulation found

I started the core only when the executed state was in the chain's epoch. After a power loss between
executing a boundary batch and committing it, the replicas that had executed it were one epoch ahead
and did not vote, and the others could not decide the batch again without them: a deadlock. My
scenario tests, which cut power at ten moments of a rotation, had missed it (fixed in 347f6a9).
