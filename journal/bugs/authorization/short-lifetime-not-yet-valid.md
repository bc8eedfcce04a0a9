# A short certificate of a fast leader was not yet valid

Found by a chaos run with agents and the lie `advance-age`. The script is `listed-short-certificate-not-yet-valid`.

## Symptom

With a lifetime of 10 s and a `max_clock_skew` of 4 s, `crypto/x509` refused 27 of 756 credentials as not yet valid. With a skew of 24 s, an agent had no valid certificate while the leader lied.

## Cause

A leader may date a batch `max_clock_skew` ahead, and a certificate was backdated by at most a fifth of its lifetime. JWTs had the same rule.

## Fix

From state version 5, a certificate or JWT lasts at least five times the skew, as the cluster's own lifetime always had to. A shorter request is raised, so running agents keep renewing.
`max_lifetime` is a limit and is never exceeded: a grant below the minimum is refused, and so is the raise to version 5 while a group has one.

| Option | Why it lost |
|---|---|
| Backdate by the whole skew, and keep the end | A slow leader's certificate of 10 s is then expired on arrival. No dates suit every leader below twice the skew. |
| Refuse a shorter request | The raise would stop the renewals of every agent with such a setting. |
| An agent holds a certificate back until it is valid | That helps against a fast leader only, and its own clock may be the wrong one. |
| Refuse a raise of the skew that conflicts with a grant | That raise is the remedy for three wrong clocks, when no grant can be changed, and any operator could block it. The group's issuance is refused instead. |

**Cost.** Lifetimes below 150 s need a lower skew, and 10 s needs 2 s. The default skew of a cluster with a lifetime of up to 150 s is a fifth of it, so there every certificate has the cluster's lifetime.

The chaos run had avoided the bug with a skew of 3 s and a lifetime of 15 s. It again asks for 10 s under the usual skew.

## Tests

`state.ShortCertificateAndJWTAreValidOnEveryClockThatAcceptsTheirBatch` and `state.NoCertificateExceedsAGrantBelowTheMinimumLifetime`
