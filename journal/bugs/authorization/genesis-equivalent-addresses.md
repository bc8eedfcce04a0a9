# Two members could have equivalent addresses

**Found by** a developer who checked a lead.

**How it showed.** `genesis create` accepted port 07701 beside 7701 on one host, and `[0:0::1]` beside `[::1]`.

**Cause.** `Membership.Validate` compares addresses as strings, and the commands normalized only their case.

**Fix.** `config.NormalizeAddress` canonicalizes the port and the IP in configuration files, member files, `replica init` and
`member set-address`. The rules of the log are unchanged.

**Cost.** None.

**Test.** `TestGenesisCreateRejectsEquivalentAddresses` in `internal/cli`.
