# RSA roots in the history checker

`internal/testing/history` checks each certificate's issuer and extra names against the author's grant and the root's `Permitted`, and its RSA root against the logged key and name.
A log has only the hash of a `Bundle`, so the checker does not see a root become active or retire on schedule. It accepts any certified root that no request has retired, and no certificate of one whose successor was activated or has issued.

Replaying the state's RSA tests through it showed a rule that it and `docs/formats.md` lacked: ReplaceRoot sets the `_crl` leaf to its own index.
