# Relays in the log

## Problem

40,000 hosts refused 13% of their lookups at 270 requests a second with two replicas paused, and none with 24 relays
(ef92d7e, separate machines, one run each). But every host needed a `relays` list, so adding a relay meant editing
40,000 files. And any enrolled host could set the bit that gave a sync a relay's priority.

## The grant

| Option | Result |
|---|---|
| An ordinary service, `relay` | Not built. Every `*` or `re*` grant would cover it, and so would an existing service of that name. |
| A flag in the grant, with operations of its own | Not built. It changes the request format, and repeats leases, networks and rate limits. |
| The literal `_relay` among a grant's services, and the ordinary Register | Chosen, 9f54477. No prefix pattern can start with `_`, and a host's `*` is not consulted. Version 1 logs cannot contain it. |

The name is `_relay.<datacenter>/<host>`, and the state machine accepts no other. With free instance IDs, one relay
could register its group's whole `max_instances` and attract nearly every resolver. An ID from the host key
would not do either, since a host can rotate its key. A host's configuration lacks its name, so the status reply carries it, and
the relay takes the name and lease lifetime that f+1 members report.

Other endpoints outlive a narrowed grant until their lease ends. A relay's must not, because hosts use it without
being asked. I first found a group's relays by scanning the host records. The auditor's replay keeps those in a hash table and cannot scan
them, which the state tests showed at once. So each registered relay has a small record of its own.

## Discovery

The list is one more watched name of the resolver, so it is proven and fresh like any other, and a relay that hides its own
removal fails verification. An ordinary watch would have kept every idle Go client syncing, so this one does not count as a use.

A resolver prefers the relay with the least hash of its own key and the relay's host name. The calling policy would give each
new server a random rank. A paused relay could then deregister and register again, and draw a new share of the hosts each time. With ranks drawn again at each
change of the list, hosts of the other relays were affected 14 times in `TestFaultyRelayAffectsOnlyItsOwnHosts`; with the hash, never.

Discovery needs one sync, and in a datacenter restart that would wait for a replica's handshake. So a host keeps two addresses
beside its state file. They are not in that file, whose earlier readers reject further fields. I did not measure this gain.

## Priority

A claim counts only from a granted host, and for one sync at a time on all its connections. Without the second rule, a correct relay's
reply came after all 500 that a corrupt one had queued (`TestOnlyAGrantedRelayHasPriorityAndForOneSyncAtATime`).
A relay without the grant still serves the hosts that list it, as an ordinary mirror.

## Faults

Virtual time, 4 relays, 24 hosts, 270 changes a second for 12 s. No answer was refused, wrong or more than 5 s old.
Without relays the hosts would send 360 syncs. This counts syncs, and models no bandwidth.

| Fault | Syncs at the replicas: one relay faulty | All faulty |
|---|---|---|
| Killed | 0 | 356 |
| Paused | 0 | 244 |
| Replies 2 s late | 0 | 210 |
| Hides changes | 0 | 360 |
| Paused, and registers again every 3 s | 0 | 251 |

With real processes on loopback, 1,000 hosts discovered three relays, which had 330, 338 and 333 connections. At 270 requests a second I
killed one, and paused the others 6 and 12 s later. None of 166,720 lookups was refused or wrong, and a change took 3.2 s at p99 (one run).

## Not done

A host does not use the relays of another datacenter.

## The rules as built

- A join token carries up to 16 relays, so a host enrols without a connection to a replica.
- Syncs carry the relay list of the host's `datacenter`. Once the host knows any relay, they also carry those of up to three other datacenters with a replica.
- The host ranks the relays by a hash of their names and its key, which spreads hosts evenly: two local ones first, and then remote and local ones in turn.
  It keeps connections to the first two that work, and stores eight beside its state file.
- It stays with a connected relay for up to two minutes after that has left the list, since every lease has lapsed after a long outage.
