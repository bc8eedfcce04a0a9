# Swapping credential files

**Problem.** A workload reads a key and a certificate as two files while the agent replaces them. Users
of spiffe-helper (issue 422) saw partial files and mismatched pairs, and a server that loads a
mismatched pair fails every handshake until its next reload.

**Measurement.** A throwaway program replaced two 800-byte files 300 times, 10 ms apart, with fsync on
ext4, while one goroutine read both in a loop. One run per option, on a busy 32-core machine.

| Option | Reads | Partial file | Mismatched pair |
|---|---|---|---|
| Write in place | 202,080 | 10,900 | 9,337 |
| Rename each file | 214,288 | 0 | 19,923 |
| Generation directory behind a link; the reader opens the visible names | 235,384 | 0 | 157 |
| The same; the reader resolves the link once | 180,113 | 0 | 0 |

Renaming each file, the usual fix, only turns partial reads into mismatches, because the window is the
second file's fsync. A crash in that window also leaves the mismatch on disk. With the link, the state
on disk always matches. The 157 are readers whose two `open` calls fell on either side of the rename,
about one for every two swaps in this tight loop. No writer can prevent that, so the reload runs only
after the swap, the link has a visible name (`current`) for readers that poll, and the previous
generation is kept for a reader that has already resolved it.

**Choice.** The agent uses generations. `septet cert issue` leaves regular files instead: people copy those files and
run `stat` on them, which links would break. It [uses links only during the switch](bugs/commands/core-cert-issue-crash-mismatch.md).

**What failed.** The first version used the general durable-write helper for each of the five files: ten
syncs in sequence before the swap. With many test clusters on one disk and a 10-second lifetime, a
certificate that was issued at 43.9 s had still not replaced the one that expired at 46.0 s. Nobody can see
the generation before the swap, so the files need no temporary names. They are now synced concurrently,
then the directory once: two rounds. The syncs are the suspected cause; they were not timed separately.

**Related decisions.**

- The agent verifies and reuses the stored credential at start, so restarting the agents of a whole
  datacenter issues nothing. It still rewrites the files and reloads once, which applies changed owners
  and repeats a reload that a crash lost, with no extra state.
- The client keeps the CRL monotonic only in memory. After a restart a lying replica could serve an
  older signed list, so the agent compares it with the one in the files and keeps the newer.
- Stopping the agent withdraws no endpoint. Otherwise each upgrade would take healthy services out of DNS.
  The cost is that a dead host stays listed until its leases lapse or an operator revokes it.
