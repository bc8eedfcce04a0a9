# Spreading one client's requests over the replicas

## Problem

One Go client took 16 to 18 s for 160,000 certificates, and 1,000 clients 9 s. It was the worst gap among the
interfaces. A client sent everything to its home replica, which then coordinated every signature: it computed each group
commitment, which the other signers only check, and built every reply. The other six had processors to spare.

## Options

Loopback, `septet-fleet storm --instances 160000 --hosts 1`, three runs each, in turn. The first run of each row was
on a machine that had just started, where the first use of a page is slow.

| Requests in flight | Seconds | Processor seconds of all replicas |
|---|---|---|
| 1,024 at the home replica | 23.3, 16.7, 16.1 | 300, 254, 241 |
| 128 at each of five | 16.3, 16.0, 15.6 | 312, 309, 297 |
| 256 at each of five | 13.7, 12.7, 12.5 | 261, 250, 246 |
| **512 at each of five** | 12.2, 11.2, 11.2 | 237, 220, 219 |

I expected the spreading alone to be the gain. With 128 each it gained nothing: a slot then gives each coordinator
too few requests for large signing sessions, and the replicas spend a quarter more. 512 is also what a replica
forwards before it waits for execution. With eight clients the change made no difference (9.9, 8.7, 7.9 s at 256
against 9.4, 8.6, 8.3 s).

The replicas fill in the order of the client's ranking, so a host with up to 512 requests still opens one
connection, and replicas that have failed come last. Round robin would have given every small host seven connections.

## Left

An agent has 256 requests in progress, to bound its memory ([agent-memory.md](agent-memory.md)). That is more than a
dense host has instances, so it stays at one replica.
