# The compression level of entry bundles

## Problem

Compression starts only when 200,000 entries await their files, so small storms never showed it. In a profile of 1,200,000 certificates it took 11 µs for each.
The default level's hash table has 1 MB, and in a storm the other work evicts it between two bundles.

## Options

| Level | µs per certificate, in that profile | Bytes |
|---|---|---|
| Default | 11 | |
| **Fastest** | 4 | 0.4% more |

An entry is mostly keys, signatures and hashes, so a better search finds little. Compressing after the storm was not built: the entries would wait in memory and in the journal, which a restart reads whole.

## Result

In whole storms of 480,000, a replica took 165, 194 and 130 µs per certificate before, and 140, 158 and 130 after. Only the last pair ran on a quiet host, so the gain
is not shown there. That machine was an AMD EPYC, and the profile's an Ice Lake. See [trie-arena.md](trie-arena.md#measurements).

## One table, and no entropy coding

One encoder with a concurrency of four rotated through four tables, and found each out of the cache. For synthetic entries of 397 bytes that took 3.6 µs, one encoder 2.2, and one without entropy coding 1.7.
All three gave 170 bytes, and the log of `logbench` has the same size to the byte. [execution-cost.md](execution-cost.md) has the gain in a storm.
