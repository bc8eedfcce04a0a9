# A deterministic PBFT core, and serial numbers for durability

## Problem

Consensus libraries fail at the seams between threads, disk and protocol. The issue excerpts that we
collected show it: a decision delivered by both sync and view change (SmartBFT), a restart during a
view change and a checkpoint stored apart from its sequence number (Concord-BFT), a halt after lost
view-change messages (Fabric). We also need to tell a rolled-back disk from an intact one without
giving a liar a way to demote correct replicas.

## Options

- **CometBFT.** Measured with 7 validators on loopback: p50 39 ms and p99 90 ms at 270 requests/s,
  and recurring stalls of 4.1 s with one validator dead (0.5 s when tuned), because the proposer
  rotates through the dead one. SmartBFT was not available to measure.
- **Our own core** in the shape of etcd's `RawNode`, with a stable leader. Chosen, mainly because a
  seeded simulator can then run the production code.

For the high-water mark (argued, not built):

- **Compare (epoch, view, slot).** Votes are not ordered by that triple: slots in a pipeline
  interleave, and compaction forgets old ones. On paper, a liar could show each restarting replica a
  genuine old message that its compacted log lacked, and all of them would demote themselves.
- **A serial number in each signed vote.** Costs 8 bytes per signature in a certificate. Chosen.

## Result

The serial number turned out to do two jobs. It is the rollback evidence, and it is the whole
persist-before-send mechanism: `Ready.Serial` goes to the disk thread, comes back in `MarkDurable`,
and releases the held votes up to it. Retransmission reads only released votes. Making `isReleased`
return true fails 100 of 100 simulator seeds.

Complaints are not persisted and carry serial 0, so they never count as evidence.

A checkpoint is written only in front of the next vote's record. It would otherwise cost a third
fsync per slot, and losing it is harmless because the certificates that it replaces are still in the log.

We considered sending the proposal unsigned before the leader's fsync, to save one fsync (0.2 to
0.8 ms measured) per slot. A leader that crashed could then propose two payloads for one slot and
force a view change. Not built.
