# Stock clients run in a private network and mount namespace

**Problem.** glibc's resolver asks only port 53 of the servers in `/etc/resolv.conf`. ACME clients and Java
resolve names through it, and several of the clients contact outside servers by default.

| Option | Result |
|---|---|
| Each client's own override, such as `curl --resolve` | Not built. It does not test DNS, and certbot has none. |
| A namespace for the client, with a relay to the agent outside | Not built. The relay is test code on the path under test. |
| The test binary restarts itself in the namespaces, with the cluster | Chosen. |

The agent listens on 127.0.0.1:53, the manual's examples run with their own ports, and nothing can leave
loopback. Where namespaces are not allowed, the package is skipped.

The shortest certificate lifetime, 10 s, leaves about 4 s between a renewal and the expiry, so "no failed
request" would assert a speed. With 30 s the margin is 12 s. The subtests mostly wait, so they share one
cluster and run at once: 38 s in all, against 133 s for the sum of their times.

**File generations.** Writing the nginx test showed a window by reasoning, not by a failure: a new CRL and a
renewal in quick succession remove the generation that a client has just resolved. Writes are now at least
5 s apart, which also merges the reloads.

**A wrong assumption in the test.** It expected every request after nginx's first refusal of a revoked client
to fail too. One succeeded: during a reload the old worker, with the old CRL, still accepts connections for
a moment.

**A failure on two contended cores.** With about 0.9 of a core in all, one run had renewals take 5 s and
more, and a certificate and a CRL expired. The clients (a Java compilation, two Go links, certbot) all
started at once and competed with the replicas, so they now run under `nice`. The next run on the same two
cores passed in 73 s, with the lifetime and the assertions unchanged. That is one run each, so the cause is
likely and not proven. The failing run also showed that a replica refuses a CRL that the next one replaces
before it is signed. At 170 revocations a second on unpinned cores, 31 of 31 fetches succeeded within 2 s.
