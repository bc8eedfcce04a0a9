# A change of permissions after a renewal removed a key under its readers

**Found by** a developer, as the recorded cost of [an earlier fix](files-old-owner-reads-key.md).

**Symptom.** A reader resolved `current`. Within its 5 seconds the certificate and `owner`, `group` or `key_mode` changed, and `key.pem` was absent.

**Cause.** An earlier key with other permissions could only become a link to the current key, which does not fit an earlier certificate, or be removed.

**Fix.** While the generation may have readers, the key is replaced with a copy that only those can read who could before and may now. An owner or group
that has changed becomes the agent's, and such a group gets no permission.

**Options that lost.** A copy with the new owner, like `chown`, would give a workload that owns the directory the key in any directory that it renames into place.
`chmod` leaves the file to the previous owner, who can undo it.

**Cost.** A user who could read through one class before and another now, such as a member of both groups, is refused the earlier key.

**Tests.** `agent.PermissionChangeAfterARenewalKeepsTheEarlierKeyForItsReaders`, `agent.CopyOfAnEarlierKeyGivesNobodyNewAccess`.
`agent.NarrowerKeyModeAppliesToTheRetainedGeneration` expected the removal, and now expects the key.
