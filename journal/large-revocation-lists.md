# Bounding and serving large CRLs

## Problem

The default 6,000 operations a minute let one host hold 2.16 million certificates. After revoking a host with
500,000, CRL signing livelocked on six shared cores and the CRL expired, while every health signal was green. Each
signer encoded the list again for every session, and the coordinator gave up after 2 s and started over. One signing
request that named a list of 20,000 entries 128 times cost 1 s and 450 MiB. From 191,000 entries go-spiffe refused
the Workload API's message.

## The bound

| Option | Verdict |
|---|---|
| A lower default rate | a restart needs the burst, and 100 a minute still allows 36,000 |
| A limit per instance | a process that crashes in a loop and issues at each start is locked out for hours |
| A limit per host | that process blocks the renewals of its neighbours |
| Revoke by instance or host, not by serial number | stock TLS cannot check it |
| **Four per instance, and one token bucket per host for the rest** | chosen |

Renewal at 40% to 60% of the lifetime holds at most three, so it never touches the bucket. The default grant is
bounded by 12,000 certificates, about 260 kB of CRL. The rule needs state version 2.

## Serving

- Execution already encodes the list to hash it. The state's view keeps those bytes, and nothing encodes them again.
- A replica keeps recent lists. Before, a signer could derive only its latest, so a revocation in every batch
  replaced each list before it was signed.
- That would let a request name 128 different lists, so refusing duplicates is not enough: a session may have one
  message over 16 KiB.
- An agent parses and encodes each list once, not once per instance.
- The Workload API omits a CRL that would take its message over 4 MiB. The alternative is no certificate at all.

## Results

One run each, on loopback with `GOMAXPROCS=3`, after `septet-fleet storm --hosts 1` and `septet host revoke`:

| | Before | After |
|---|---|---|
| 20,000 revoked: time to another host's files | 44 s | 0.5 s |
| Peak memory of an agent of 200 instances, from about 29 MB | 134 MB | 49 MB |
| 500,000 revoked, all processes on six cores: time to the files | livelock | 4.1 s |
| One more revocation after that | | 3.6, 4.1 s |
| Peak memory of an agent then | | 547 MB |

The last figure remains high. `client.RevocationList` exposes `x509.RevocationList`, which holds two structures and a
big integer for each entry. A list of that size now takes over 40 hosts at their limit.

## Limits of delivery

- An agent replaces an instance's files at most once a second. After a `reload_command`, it waits 5 seconds, or a tenth of the certificate
  lifetime if that is less, so that the server can finish its reload. The successor of a certificate that is about to expire does not wait.
- Each instance gets its own copy of `crl.pem`, and keeps those of the last 6 seconds. At 150,000 entries that is 4.4 MB a second, and 161 instances take 1.3 s on a fast disk.
- A replica signs a long CRL less often: twice a second at 150,000 entries, and at least once a second.
- An entry takes 22 bytes, so the [Workload API](../docs/workloads.md#spiffe-workload-api) holds about 190,000. Only revocations and [moves](../docs/authorization.md#moves) add entries, each until its certificate
  expires. Stopping an instance adds none. Moving all instances of a lost region adds up to three for each, so give replacements new instance IDs where you can.
- Without a quorum, hosts ask for the CRL about once a minute.
