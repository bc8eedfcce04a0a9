# What an auditor may conclude from untrusted heads

## Problem

The auditor has a genesis hash and one address. It must find the other replicas, tell a fork from lag,
never accuse without proof, and never report success for something that it could not check.

## Decisions

[A later entry](audit-completeness.md) tightens the rules for larger heads and for pruning.

| Question | Options | Choice |
|---|---|---|
| Where are the other six heads? | Seven `--log` flags; log addresses in the membership; `GetChain` at the members' TLS addresses | The last. Log listeners are on loopback by default, whereas the TLS port is reachable, and a head proves itself. |
| Whose epoch chain? | One chain that every party extends; one per party | One per party. With a single chain, the first party to present a boundary makes the other side of a fork look like an invalid head. The auditor compares the first boundary in which two chains differ, whose signers both know. |
| Does it store the tree? | All hash tiles, 4 GB at 120 million entries; only its last head | Only the head. Comparisons use the source's tiles, verified against the largest head. |
| A head that is larger than any served? | Ignore it; call it a fork; keep it | Keep it, and exit with 4. It may be lag or a fork, and a heartbeat later it can be compared. Only a quorum's head counts, or one liar could fail every audit. |
| Proof of an unauthorized entry | The index alone; a partial trie; the whole previous state | The whole state, 56 MB for 160,000 instances. Expiry depends on records that a batch does not name, so a partial trie would need a proof that nothing else was due. |
| A source says "pruned" | Believe it; demand an old snapshot | The snapshot must be older than its own retention parameter. Otherwise pruning hides any entry. A resumed auditor that still missed entries exits with 4 once. |

The cost of not storing the tree: if a source is rolled back to a fork that is shorter than the audited
head, nothing can be proven until either side serves a larger tree. That case is exit code 4, with both
heads kept.

## Mistakes

- My first comparison used only the diverging boundary. Colluders who keep that boundary in their log and
  go on signing in the ended epoch passed it, and the auditor's own head was never compared. I found this by
  rereading, and it now has a test. The evidence is built the other way round, under the saved chain.
- The chain was served at `/chain?epoch=N`. A static web server ignores the query, so a mirror would have
  stopped at 64 epochs, nine weeks of rotations. It is now one file per page.
- A log that I had built for measurements stopped replaying at its first certificate when the common name
  of certificates changed, as it should. The golden files exist to catch that after a release.

The Python verifier follows docs/formats.md, but its author had read the Go code too, so it is weaker
evidence than a stranger's would be. Writing it showed one gap: the page specified no way to obtain the chain.
