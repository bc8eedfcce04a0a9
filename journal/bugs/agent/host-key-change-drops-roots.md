# An agent with a new host key removed roots from valid files

**Found by** a developer, as the recorded cost of [an earlier fix](delivery-upgrade-drops-roots.md).

**Symptom.** The host key had changed while the agent was stopped. It started without a state file and obtained no CRL, and `bundle.pem` lost the roots that it could not verify.

**Cause.** A MAC under the earlier key looked like that of altered roots.

**Fix.** `.bundle-mac` also holds a plain digest of the roots. If the digest differs, the roots were altered. If only the MAC differs, they are treated as if there were none:
they stay in their files until a replica supplies a CRL, and get no other consumer. Forging the digest gains no more than deleting the file does.
A key ID in the file lost, since it would keep an appended root after a change of the key.

**Tests.** `agent.FilesKeepTheirRootsAfterAHostKeyChange`, `agent.OnlyTheHostKeyVouchesForTheRootsInTheFiles`. `agent.RestartRemovesARootThatTheAgentHasNotWritten` stood for an
appended root with a MAC under another key, which is exactly this case. It now appends the root and leaves the MAC of the earlier roots.
