# `genesis create` accepted a member's signing key as an admin key

**Found by** a developer who checked a lead.

**How it showed.** `--admin` with the `signing_key` of a member file exited with 0. That key is online, and its first rotation erases it.

**Cause.** Members and admins were validated separately.

**Fix.** The command refuses the key. `Genesis.Validate` is unchanged, so that every existing genesis still loads.

**Cost.** None.

**Test.** `TestGenesisCreateRejectsAMemberKeyAsAnAdminKey` in `internal/cli`.
