# Short-lived instances and the bound on a host's certificates

Revoking a host lists all its unexpired certificates, so their number is bounded: with the default grant, 4 for each of 1,000 instances and a token bucket of 4,000 that refills once per lifetime, 12,000 in all.
A released certificate takes a token. So a host could start only 4,000 jobs in six hours, and its releases then waited, until its 1,000 leases were used up too.

| Option | Jobs in six hours | Worst CRL of one host |
|---|---|---|
| As it was | 4,000 | 12,000 |
| A bucket of 32,000 | 32,000 | 68,000: three hosts exceed the 190,000 of the Workload API |
| Revoke on release | unlimited | a CRL for every host at the end of every job |
| Charge the bucket in proportion to the lifetime | 256,000 if the job asks for 6 minutes | about 64,000, at 22 minutes and 6,000 operations a minute: the burst grows as the charge shrinks |
| Count unexpired certificates exactly | 8,000, or about 400,000 if the job asks for 6 minutes | 12,000 |
| **That, and shorten certificates as the count grows** | over 100,000 without any setting (computed) | 12,000 |

The counts are in the host's record, by expiry. An expiry is rounded up by at most a quarter, to a multiple of a power of two, so a typical host has under ten elements and none can have 255.

Asking for a short lifetime in `septet run` alone would have left Go programs and commands at the old limit, and would cost every job its tolerance of outages, also on a quiet host. A client that reacts to the
refusal is too late: the allowance is then full of long certificates. The state machine sees the count, so it shortens, and only beyond the 4,000 at which releases used to wait. A request that names a lifetime is never
shortened this way, since Kubernetes rejects a certificate of under an hour.

My first rule shortened only an instance's first certificate. A job of three minutes then renews once, gets six hours, and fills the allowance as before. A renewal now gets four times what remains of its predecessor, which doubles it at
half-life and needs no new field. A server that renews on time keeps the whole lifetime.

Mixed lifetimes opened a hole. An instance's first four certificates are free, and the record moved its oldest ones to a page when it had 16. Twelve certificates of ten seconds would have pushed four long ones out of the
count, again and again. The record now keeps those that expire last (`TestMixedLifetimesDoNotLiftTheBoundOnCertificates`).

## The rules as built

A certificate lasts for the least of `certificate_lifetime`, its grant's `max_lifetime` and what its request asks for (`--lifetime`, or `lifetime` in the agent's configuration), in whole seconds
and at least 10. That includes the time by which it is backdated: `max_clock_skew`, or a fifth of the lifetime if that is less. A shorter lifetime leaves the [lease](../docs/authorization.md#leases) as it is.

A host that has used over half of its [allowance](../docs/authorization.md#revocation), by starting thousands of short jobs, gets shorter certificates unless a request names a lifetime: half the usual one, and
half of that for each further sixteenth of the allowance, down to 1/64 or five times `max_clock_skew`. Each renewal doubles the lifetime again, so an instance that has run for long keeps the whole.
With the default grant and six hours, a host can start four jobs a second without end.
