# 100,000 hosts on one machine

## Problem

Every figure for the design with relays needed a fleet of 100,000 hosts with 1,000,000 instances. The storm generator gave each host a
`blocking.Client`: its own event loop, a goroutine for each pending request, and a resolver as soon as it had heartbeats. A host with a resolver
took 2.6 MB and 1.8 ms a second, so a 32-core machine held about 10,000. The generator also had no churn, and checked answers only against the
receipts of its own process, so it could not tell whether another process's stopped instance was still in DNS.

## Options

| Option | Cost of 100,000 hosts | Why not |
|---|---|---|
| Real agents | 45 MB each, 1,000 machines for 1,000 hosts | the pool has no such size |
| A `blocking.Client` with a resolver each | 260 GB and 180 cores (estimate from the figures above) | ten machines for every run |
| A model of a host that speaks the protocol | least | it would lack hedging, fallback and backoff, which is where a fleet collapses (see below) |
| **Real cores that share a loop; resolvers on 2,000** | see the results | chosen |

The host core takes its scheduler and its network from its configuration, so 5,600 cores share one `sched.Loop`. Three things had to give:

- **The reconciler watches its own incarnation**, which starts a resolver. The generator wraps the reconciler's `Cluster`, so that `Watch` does nothing.
  Such a host does not notice a mark until a request is refused. A mirror therefore compares every endpoint with the receipts after each phase.
- **An `Identity` starts the CRL tracker.** 100,000 copies of a CRL of 150,000 entries do not fit. An instance is instead a `reconcile.Owner` that calls
  `Host.RenewCertificate`, the same call as an `Identity`, and the schedule replaces the renewal timer. 96 hosts follow the CRL.
- **A process may open 20,000 files**, and a host has two connections, so there are 18 processes of hosts and 18 relays.

## Checking answers across processes

Sending each receipt to 17 other processes would be 60,000 messages a second, and a late message would make a right answer look wrong.
The receipts are instead rows of atomic integers in a file that all processes map. A stop is marked as requested before it is sent, so an answer
under a head whose receipt has not arrived yet is right either way. Instances and their hosts come from a seeded plan that each process derives alone,
also after a cold restart.

## What failed

**Starting all hosts at once collapsed.** The first full run had not finished its first issuance after five minutes. The machine was saturated, so
relays looked silent to starved hosts, and those fell back to the replicas. A replica spent 140 of its 305 processor seconds on TLS handshakes, hosts
concluded that there was no quorum, and live hosts were marked down. That was partly the generator's fault, since real hosts do not share their processors
with the relays, and partly the product's: nothing slowed the fallback of a whole fleet. The set-up now keeps 36,000 requests pending. A burst of
1,000,000 renewals collapsed likewise (323,000 in 193 s, with the hosts on 20 cores), and so did a cold restart whose hosts started over 30 s, so both can have a window too. A model of a host would not have shown this.

**A set-up from a snapshot** was considered and not built. Each run would still open 200,000 connections and adopt 100,000 incarnations, and the snapshot would belong to one commit.
Phases instead follow each other on one fleet, so one set-up serves most targets. Enrolments go over an operator's connections, which saves a handshake for each host: 100,000 take 11 s.

**A test that a killed agent leaves DNS waited for ever.** The last endpoints of a service stay in DNS by design, so a check for NXDOMAIN could neither pass nor detect a
false mark. Each service of the process tests now has a second endpoint without heartbeats.

**A run of the overload on too few instances** cancelled requests before their timeout, since the schedule came back to an instance within 5 s. The generator now refuses that.
