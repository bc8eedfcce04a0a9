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

## Which files are replaced

No command overwrites an existing key, token, request, genesis or configuration, also if several run at once. Commands that
sign one file take turns. In a certificate's directory, `septet cert issue` and the agent treat an existing file as follows:

| File | Result |
|---|---|
| The agent's link `current` | `septet cert issue` refuses the directory |
| Another link of the agent, or a file that `septet cert issue` has recorded in `.generated-keys`, or the same certificate or key in DER | replaced |
| A `key.pem` beside a receipt, without `.generated-keys` | kept as `key.pem.<hash>` |
| Any other `key.pem`, file with a private key, or extra file of the agent | refused |
| A directory `current` with a receipt | the agent keeps all but the copies of Septet's files in `current.<random>` |
| Any other file or link | kept as `NAME.<hash>`; of files that add the same PEM blocks to one of Septet's, only the first |

If `septet cert issue` is interrupted, the directory has either the old files or the new ones.

## Shared directories and deleted files

### Shared directories

Links and bind mounts can make the paths of two instances one directory. It then belongs to the instance that its certificate names,
and without such a certificate to neither. The other instance is unready, and `septet config check` names both.
A `directory` below the link `current` of any instance is refused, and so is such a `--out` of `septet cert issue`.

### Deleted files

The agent checks once a second that what it has created still exists, and is unready until it does again. On a large host it checks 400 instances a second, which takes 3 to 4% of a core.

| Deleted or replaced | The agent |
|---|---|
| A credential file or its directory; also an emptied file, or a link in `directory` with a new target | writes the files and runs `reload_command`. It requests a new certificate if the key is lost. |
| The Workload API's socket or its directory | listens again; open streams continue |
| The state directory or a file in it | locks it again, and writes the epoch chain and the ACME accounts from memory |

It repairs an instance 16 times in a row and then once a minute, in case another program keeps replacing the files.
Any other change to a file stays until the next write or [reload](../docs/agent.md#reloading), which repairs at once.

## Why a clone and a mismatched pair cannot be prevented

- **A clone takes over while it lives.** A copy of a machine has its host key, and sends the same bytes as that machine would after a reboot
  with a new address. Only the original's next heartbeat tells the two apart, so a cluster that refused clones would hold up every reboot for
  21 s. The names of the instances that both register show the clone while it is healthy, and return to the original within 30 s of its end. Enrol each
  machine under its own name.
- **A reader of `cert.pem` and `key.pem`** gets a mismatched pair, and so a TLS error, if a renewal falls between its two opens. No layout
  prevents that while each certificate has a new key: that reader and one that started after the renewal open `key.pem` identically, and need
  different keys. The reload that follows each renewal corrects it. Read `combined.pem`, or [resolve `current` once](../docs/agent.md#certificates).
