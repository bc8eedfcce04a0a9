# The RSA issuer

Chromium, NSS, Java 11 and PostgreSQL's channel binding reject every certificate with an Ed25519 signature, so each user needed a second CA.

## The scheme

| Scheme | Shares that give the key | Assessment |
|---|---|---|
| Honest-majority ECDSA | 3 | one site of a 3+2+2 placement would hold the key |
| CGGMP | 5 | hundreds of milliseconds per signer (recalled, not measured) |
| DKLs23 | 5 | no dealer, but three rounds and an estimated 200 kB per signer; no maintained Go library was found |
| One intermediate per replica | 1 | one liar issues outside the log |
| **Shoup's threshold RSA** | 5 | one message, no nonce; needs a dealer, and has no resharing |

CIRCL's `tss/rsa` is deprecated, takes variable time and cannot verify a share. Secret exponents here go through `filippo.io/bigmod`.
A share takes 4.1 ms and a combination 0.8 ms (`go test -bench Signature ./internal/crypto/thresholdrsa`, on a loaded machine).
Signatures equal those of `crypto/rsa` for every quorum, which checks the arithmetic but not the lengths in the proof.

A search for safe primes that sieves p and (p−1)/2 together by the primes below 2^20 found a key of 2,048 bits in 0.4 s and 0.9 s on four threads.

## Comparison with Protocol 1

The code was written from a recollection of the paper. A second reading had only the paper's abstract and the start of its introduction, so **nobody has compared the code with the paper's text**.
It was compared line by line with three independent implementations:

- A: `shoup.py` of github.com/oreparaz/shoup at 3724fd63, which is Protocol 1.
- B: `PlayerSignerImpl.java` of NIC Chile's TsCrypto, a signer that cites the paper's first version, IBM RZ3121.
- C: `key_share.go` of github.com/niclabs/tcrsa at 0b5046a7, a signer of the variant without Δ, with a proof of the same form.

| Step | Here | Agrees with |
|---|---|---|
| Key | n = pq of safe primes, m = p'q', a prime e above l, de = 1 mod m | A |
| Shares | f(0) = d, k−1 coefficients uniform below m, s_i = f(i) mod m | A |
| Verification keys | a random square v, and v_i = v^s_i | A, which also checks that v is a unit. The chance of another is 2^−1023 |
| Signature share | x^(2Δ·s_i), with Δ = l! | A, B |
| Challenge | H'(v, x̃, v_i, x_i², v^r, x̃^r), with x̃ = x^(4Δ) | A; B also in the order. Here each has a fixed length, after a label |
| Nonce r | L(n) + 2·L1 bits, with L1 = 128 | C, with L1 = 256. B takes L(n) + 3·L1. A takes r below n, which would not hide s_i·c |
| Response | z = s_i·c + r over the integers | A, B, C. It fits its field: s_i·c < 2^(L(n)+L1), so r hides it within 2^−128 |
| Verification | v^z·v_i^−c and x̃^z·x_i^−2c | A. A value without an inverse is refused here |
| Combination | w = ∏ x_i^(2λ), y = w^a·x^b for 4Δ²·a + e·b = 1 | A |

Two further searches of stored public pages and repositories found no text of the paper either. A third reading followed the first. It checked each line of `thresholdrsa` against the table above and
its own recollection of the paper, and derived the equations again: the exact division in λ, w^e = x^(4Δ²), gcd(4Δ², e) = 1 for up to 16 holders, and the lengths of r and z. It found no fault.

No difference in the arithmetic was found. Three things differ by design: the hash to x is the padding of PKCS #1 v1.5, proofs are sent only on demand, and five must sign although only two may be faulty.

The last matters for the proof of security. As recalled, the paper proves Protocol 1 for k = t+1, and needs Protocol 2 to show that a forger must obtain k−t shares of correct members. With t = 4 the former says that
nothing is signed for which *no* correct member has released a share. Septet needs no more, since each correct member releases a share only for an entry of its own log. No argument may rely on three correct members having done so.

## Wrong shares

| Option | Cost |
|---|---|
| A proof with each share, as in the paper | triples a signer's work, and the coordinator spends 12 ms on each of five |
| Try the other subsets | 21 for seven members, but 4,368 for sixteen |
| **Combine first, and challenge every share of the job after a failure** | one more round trip, once per liar in 10 minutes |

A member's shares are ignored until it proves the one in doubt. The third reading checked that this is sound:

- **Unforgeability** does not use the proofs, and only a verified signature is returned. A challenge names any message, but is answered only if it has the right share. That is an oracle for equality, and whoever
  can make it say yes for an unsigned message, with the four shares that the proof of security grants, already has a forgery.
- **Two liars cannot stop signing.** Five right shares always combine, also if a liar multiplies its own by a square root of 1, since every exponent is even. So each failure has a wrong share, which cannot be proven,
  and its sender is ignored for 10 minutes. A correct member proves its share from the challenge alone, and the challenge is repeated. Two failures therefore leave five correct members.
- **One exception.** A member that is still on a branch that a recovery has dropped sends a share for another entry at that index, and is then ignored for 10 minutes like a liar, even once it has caught up.

Wrong guess: that a challenge could name the log entry. A CRL leaves the history within seconds, so an honest member would have stayed in doubt. It names the
digest and the share instead, and a member proves only a share that equals its own. That signs nothing for a peer that lacks the share.

## The state

An RSA root is apart from the FROST roots, whose list assumes one key ceremony and consecutive IDs. Its ID is a log index, which a recovery never reuses.
Each certificate entry repeats the root's name, key identifier and modulus, about 350 bytes, so that a receipt still verifies alone and for ever. A batch has at most 128, since a fetch must hold any batch.

Shares and certificate are two operations. One would have been simpler, but a company's CA takes days, and some member rotates the key that its share is encrypted to about once a day.
The encrypted shares stay in the log, so a member's signing key of that day is as valuable as its share.

## The CRL

| Option | Against |
|---|---|
| A third list in each publication | a root without five holders would stop every revocation, or a relay could omit the list unnoticed |
| Log each signature | a second entry per CRL, and hosts could rarely match it to their list during a mass revocation |
| **Derive it from the logged list, and fetch only its signature** | a second call for the hosts that trust an RSA root |

## Who trusts it

A dealer or a parent CA is outside the five promises. Putting the root in every bundle would have extended that to the whole fleet, so a workload opts in.

Under a company's CA the bundle at first had that CA's root, so `rsa retire` did not end trust while a successor is under the same anchor.

| Option | Result |
|---|---|
| The RSA root's own certificate as the anchor | Retirement would be final, but OpenSSL needs `-partial_chain` for that, which libpq and nginx do not set. |
| The dealer's self-signed certificate as the anchor, and the CA's chain only for outside stores | [Chosen for state version 5](bugs/roots/grants-company-crl-extends-rsa-trust.md). The CA must keep the subject and the key identifier. |
| State it in the trust model | Chosen at first. A retired root's CRL leaves `crl.pem`, so a peer that checks CRLs rejects it at once. |

## Further names

An operator sets networks freely. If any host could certify an address in its networks, an operator could get a certificate for any database's address. So that, and each DNS suffix, takes the admins.
`RotateRoot` first had a list of names. Deriving the constraints from the grants needs no flag, and cannot disagree with them.
The grant covers a whole host, so the agent gives a workload only the names that its configuration lists: `extra_names` of the `[[service]]` for ACME, and of the `[[claim]]` for `septet run`.

## Capacity

The first version [counted its own backlog as other load](bugs/roots/rsa-backlog-counts-as-load.md).
Seven replicas with `GOMAXPROCS=4` on one idle machine of 32 cores (AMD EPYC), sites 20 ms apart, two members that send wrong shares, 1,000 hosts and 50,000 lookups a second. Three alternating runs each; no request failed.

| Offered | Code | Certificates a second | p50, ms | p99, ms |
|---|---|---|---|---|
| 250 a second for 8 s | before | 180, 199, 195 | 1,476, 1,091, 1,242 | 5,335, 3,691, 4,178 |
| | after | 248, 248, 248 | 79, 79, 79 | 137, 145, 153 |
| 800 a second for 5 s | before | 196, 199, 192 | 7,449, 7,382, 7,751 | 18,790, 18,254, 19,059 |
| | after | 355, 369, 352 | 2,567, 2,349, 2,500 | 9,194, 8,657, 9,395 |

The target of 250 a second at a p99 of 150 ms was met in two runs and missed by 3 ms in the third. "After" has all the fixes of the second reading; they were not timed apart.
"Before" has the rate of one worker, as the idle second worker predicts.

```sh
GOMAXPROCS=4 septet-fleet sites --json --setup-time 4s --rsa-issuer --fault bad-shares --fault-after -1s -- \
    --hosts 1000 --lookups-per-second 50000 --issuer rsa --rate 800 --instances 4000
```

## Capacity as built

A certificate costs each replica 4 ms of processor time at 2,048 bits, and several times that with more. A replica computes shares on three quarters of its cores, on a quarter within 100 ms of a FROST certificate, and on one during a backlog of other requests. Each admits 64 RSA
requests at a time, at most half of them from one host or relay, and hosts repeat the others. Keep the bulk of a large fleet on the default issuer.

With sites 20 ms apart and two liars, seven replicas on one 32-core machine sign 250 a second at the [p99 in performance.md](../docs/performance.md#latency), and at most about 360 (`tools/fleet/measure-floors rsa`, three runs).

## The tail, and the workers

`SECONDS_EACH=10 tools/fleet/measure-floors rsa`, alternating three times on a 32-core EPYC, gave a p99 of 135, 142 and 143 ms at cb02a3fa, and 157, 158 and 154 ms at b2bada0a, with the same median.
Beside a flood of RSA requests, the p99 of other certificates was 83 to 89 ms instead of 66 to 69.

The slowest request of each second showed the cause of the first: 211 to 230 ms in the first second, and about 95 ms in a later one of a quiet run. The p99 is the 25 slowest of 2,500 requests, and those are the ones
that wait while each coordinator finds the liars. That took two rounds of proofs if the second liar's share had not been among the first five, and the order of arrival decides that. So the figure varies by run: b2bada0a's
successor also gave 144 and 164 ms. No commit was shown to have caused the difference. Wrong guess: the bulk workers' time slice. Reverting it did not help.

These are runs of 8 s on a busy host, whose processors waited 361, 331 and 92 s in all. Each figure is a p99 in ms.

| Variant | 250 RSA requests a second, two liars | Others, beside the flood |
|---|---|---|
| Two workers, as before | 190, 170, 193 | 117, 125, 96 |
| One worker | | 91, 95, 79 |
| Three workers | 173, 154, 135 | 150, 171, 140 |
| Two workers; every share of the job is challenged at once, and the proof reuses the cached share | 174, 155, 137 | |
| The same with three workers | 143, 129, 133 | |
| The same with two, and jobs try the 21 subsets while they wait for the proofs | 154, 158, 150 | |

Those three variants also spared the coordinator its own proof. That was not kept, since a coordinator whose own share is wrong would then never sign. The subsets gain nothing certain, as the proofs still take the workers.

No fixed number of workers meets both targets. A share holds a core for 4 ms, Go has no priorities, and `bigmod` cannot yield within an exponentiation. Threads with a low priority would stall each collection on a busy machine.
So the number follows the other traffic. The price is that a replica of four cores signs only about 190 RSA certificates a second beside 30 or more others.

With both changes, three runs of `SECONDS_EACH=10 tools/fleet/measure-floors rsa rsa-flood` gave 137, 121 and 120 ms with two liars. Beside the flood they gave 74, 94 and 89 ms, while the processors waited 13, 66 and 65 s for their host.
The healthy case was not run beside them, so the flood's own part of the two misses is unknown.

## Open

- Nobody has compared the code with the text of the paper.
- Time `healthy` and `rsa-flood` alternately on a quiet host.
- A healthy cluster computes seven shares where five suffice. Asking five first would give 40% more capacity, and a retry after each silent member.
