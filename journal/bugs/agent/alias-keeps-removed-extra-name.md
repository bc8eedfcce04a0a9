# A reload kept a certificate with a removed extra name

**Found by** an independent tester of the agent and its interfaces (script `clients5-alias-keeps-removed-extra-name`).

**How it showed.** After a change from the extra name `wiki.example.com` to the alias `wiki`, the agent was ready with the old certificate.

**Cause.** `matchesContents` took any name with the first label of an alias for that alias.

**Fix.** It compares the whole name, with the domain of the certificate's SPIFFE ID.

**Cost.** None.

**Test.** `renewal.TestExtraNameDoesNotMatchAnAliasWithItsFirstLabel`.
