# A join of a second cluster destroyed the first cluster's host key

**Found by** an independent tester of authorization and the command line.

**How it showed.** `host join --config DIR/staging.toml` beside an enrolled `DIR/septet.toml` exited with 0 and replaced
`host.key`. The first cluster then refused the host, also when it joined again.

**Cause.** Every new configuration named `host.key`, and `host.key.enrolled` recorded the key but not the cluster. The second
cluster's `unauthorized` therefore looked like an ended enrolment, after which a join replaces the key.

**Fix.** The marker lists the genesis hashes. A new configuration gets `host-<hash>.key` if the marker, or a configuration in
the same directory, ties `host.key` to another cluster; the second source covers the markers that exist already. An existing
configuration that names such a key is refused. Neither source sees an old marker whose configuration is elsewhere, so a
replaced key is always kept as `host.key.<public key>`.

**Options that lost.** Naming the key after the configuration file would change the name for everyone who has one cluster and
another file name. A backup alone saves the key, but still takes the host out of the first cluster.

**Cost.** Whoever edits `genesis_hash` in place must now also change `host_key` or move the key. Each ended enrolment leaves
one small file.

**Test.** `TestJoinKeepsTheKeyOfAnotherCluster` and `TestJoinKeepsAKeyWhoseEnrolmentHasEnded` in `internal/cli`.
