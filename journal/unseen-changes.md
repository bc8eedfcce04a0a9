# A request overwrites only what its author has seen

## Problem

Two faults looked unrelated:

- Two `parameters set` requests awaited signatures. The second, about key rotation, carried the old
  retention, and reset 400 days to 90.
- A process tried twice to register while nothing committed, and exited. Its successor deregistered under
  the same head, and so with a lower sequence number. One replica then submitted the withheld registration.

Both requests had a higher sequence number than the last one on their object, and neither author knew that
last entry. A sequence number orders the requests of one process, and nothing else.

## Options

| Option | Outcome |
|---|---|
| A field mask in SetParameters | Fixes one operation of six. SetAdmins, SetOperator, SetGroup, SetMemberAddress and ChangeMembership also replace a whole record. |
| The hash of the expected record in each request | A new encoding of six operations, and a proven read of each record before every change. |
| Store the last sequence number in the client's state file | One fsync for each request. Two processes still race, and the file is optional. |
| Date a deregistration by a quorum's head | Seven connections for each process. It fails if the log has not grown, which is just when requests are withheld. |
| **Compare the log size in the sequence number with the index of the object's last entry** | No new field, call or encoding. |

The upper 44 bits of a sequence number already say which log the author saw, so every request was a
compare-and-swap whose comparison nobody made. State version 2 makes it. The refusal is `superseded`, on which
earlier clients already fetch a newer head and sign again.

## What was wrong at first

- Signing again is the wrong reaction if the operation repeats values that were read. `parameters set`
  therefore signs once, and dates its request by the (f+1)-th largest log size among the members that
  reported those values. The head that it fetches afterwards would hide a change in between.
- The first rule covered every request on an instance. Concurrent certificate requests for one instance would
  then supersede each other, and fail after five attempts. It now covers only those that change the endpoint.

## A change that stops the cluster

`--max-clock-skew 2s` with three clocks 14 s ahead stopped all writes, its own reversal too. Replicas cannot
refuse it in execution, which sees no clock. If backups refused the batch instead, each next leader would
propose the request again. An entry replica's refusal does not bind a faulty one. So the client measures the
members' clocks before the request leaves it.
