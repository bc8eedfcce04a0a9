# `septet crl` needed a key

**Found by** a developer, from a lead. The release has it too.

**How it showed.** With a configuration that names no key, `septet crl` exited with "the configuration has no host_key". The manual requires an enrolled key
only for writes and name reads, and replicas serve the CRL to anybody.

**Cause.** The command loaded its key as `name lookup` does.

**Fix.** The key is optional, as in `cert verify`. **Cost.** Without one, the command fetches the CRL from a quorum of members.

**Test.** `cli.TestRevocationListNeedsNoKey`.
