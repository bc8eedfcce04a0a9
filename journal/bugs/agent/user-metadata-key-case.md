# The keys of `[[service]] metadata` lost their case

**Found by** an independent tester who followed the manual (`user-metadata-key-case`).

**How it showed.** `{Team = "Payments"}` appeared as `team` in Consul's API, while the same key from `septet name register` kept its case.

**Cause.** `lowercaseKeys` converted every key of the file, to detect a setting in two spellings.

**Fix.** It stops at a key `metadata`, in an inline table, a dotted key or a table header. The other maps have DNS labels as keys.

**Cost.** A consumer that relied on the lower case must use the spelling of the file.

**Test.** `TestMetadataKeysKeepTheirCase` in `internal/config`.
