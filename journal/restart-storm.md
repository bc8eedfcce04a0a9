# A storm that restarts one datacenter

## Problem

A storm created every service from nothing, so most cached names were absent at its start, and its refusals did not say whose
they were. Its instance IDs had at most seven characters, which flatters a sync that carries only changed endpoints. It measured neither
the delay of a change nor the bytes of a resolver.

## Decisions

| Question | Chosen | Not built |
|---|---|---|
| When does a rack restart? | By its hosts' numbers and `--rate`, assuming equal datacenters | A coordinator: shards share only their flags and a start time |
| What does a restarted host keep? | What its state directory would: the chain, a head from the setup, two relays | Downtime, during which a host costs nothing |
| Who observes a change? | Another host of the writer's shard, with one watch, for up to 1,000 of the storm's own changes | Another shard, which needs the receipt's time and a common clock; probe names, which add requests |
| Which bytes are syncs? | All TCP payload of the hosts that make no request | Counters in the client, which would miss TLS, framing and handshakes |

A shard knows the log index of only its own moves. It checks those against each answer's head exactly, and accepts either address
for another shard's. So a shard of hosts that all stay up does not check the age of a moved address.

## First run

Emulated sites on a busy shared machine, 7b8fa3e, one run:

```sh
septet-fleet sites --setup-time 35s -- --instances 32768 --hosts 1500 --resolvers 1500 --lookups-per-second 7500 \
    --rate 270 --restart-datacenter dc2 --rack-size 8 --racks 20 --overflowing-hosts 1
```

None of 91,594 lookups was refused on the hosts that stayed up, none of 5,425 on restarted ones, and none of 1,295 on the overflowing one.
A change took 818 ms at p99, and a host that only synced received 6.0 kB/s.
