# What two faulty replicas can add to a request

This page derives the bound for a light load and five correct members that keep up; it omits processing time.
[A search in the simulator](../docs/testing.md#the-worst-case) tests it.

| Symbol | Meaning | Sites 20 ms apart |
|---|---|---|
| R | round trip between two sites | 22 ms |
| P | the [leader's deadline](leader-monitor.md#the-rules-as-built) for a proposal, and its budget of lateness | 55 ms |
| D | its deadline for a decision | 80 ms; 110 ms once a stall has filled the queues |
| H | time after which a signing session gets a competitor: 2R + 15 ms | 59 ms |

## For every request: D + 3R + 12 ms, or 158 ms

| Step | At most | Because |
|---|---|---|
| To a correct entry replica and back | R | The host asks f+1 at once. A dial adds 2R. |
| Until all members time the request | R/2 + 6 ms | The entry replica sends it to each, with its next message or after 6 ms. |
| Until three correct members have decided | D | Otherwise three others complain, which ends the view. |
| Until the last two have decided | R/2 + 6 ms | Members relay proposals and decisions. |
| Cosignatures and shares | R | The correct members are a quorum, and the fastest signers are chosen. |

## Once, if two leaders in a row withhold proposals: 3P + 11R/2, or 286 ms

| Step | At most |
|---|---|
| Until all members time the request | R/2 |
| The first faulty leader uses its deadline, and the budget that both share | 2P |
| The second uses one deadline for its view change and its first proposal together, [from the last correct member's entry](view-change-latency.md) | P |
| Two rounds of complaints, and the correct leader's view change | R + R |
| Its first proposal is decided together with the carried-over slots | 3R/2 |
| Cosignatures and shares, which are not requested from the two deposed leaders | R/2 |
| To a correct entry replica and back | R |

Leaders whose proposals some correct members prepare and others refuse get D in place of two P, which adds up to 80 ms.

Each faulty replica can also spoil a signing session, which adds 2H to that request. It is chosen again only when the
timeouts that it has caused, which halve every minute, cost less than a correct member does.

## Outside the bound

- A slow write or event loop adds three times its duration to P, five times to D, and up to ten times to the budget.
- A faulty replica can draw 8 MiB/s of [state sync](../docs/storage.md#backfill) from each member. Links must have room for two of those,
  and for whatever valid messages it sends.
- A prepared certificate in the last of a member's 32 slots makes a new leader's first proposal wait for 2R.
- With two faulty replicas every correct one is needed, so a pause of any of them delays requests.
