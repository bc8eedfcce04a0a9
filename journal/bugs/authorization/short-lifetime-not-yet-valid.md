# A short certificate of a fast leader is not yet valid

Open. Found by a chaos run with agents and the lie `advance-age`.

## Symptom

With a lifetime of 10 s and a `max_clock_skew` of 4 s, `crypto/x509` refused 27 of 756 credentials as not yet valid. With a skew of 24 s, an agent had no valid certificate while the leader lied.

## Cause

A leader may date a batch `max_clock_skew` ahead, and a certificate is backdated by at most a fifth of its lifetime. JWTs have the same rule.

## Options

- Backdating by the whole skew, within the lifetime, leaves a 10 s certificate expired at its issuance. No dates suit every leader if the lifetime is below twice the skew.
- Raising a lifetime to five times the skew, or refusing a shorter one, is right. It changes a rule of the state, so it needs the next state version.
- An agent could hold a certificate back until it is valid. That helps against a fast leader only, and its own clock may be the wrong one.

`TestKnownBugShortCertificateOfAFastLeaderIsNotYetValid` shows it.
