# An agent checks its own endpoints

**Problem.** A cloned machine has the original's host key and instance IDs, so the log accepts its requests. The
clone replaced or withdrew the original's endpoint. The original's agent remembered only that its own request had
succeeded, and stayed ready until its next renewal, hours later.

**Measurement.** The trie of `internal/names/benchmark_test.go`, 270 changes a second, and a host that uses 100
services and has 4 instances; the mean of 200 hosts, in a throwaway test. Without a check a delta is 6,970 bytes.

| Option | Cost | Detects within |
|---|---|---|
| Watch every own instance | 94 bytes a sync, or 3.5 kB in 30 s | a second |
| Look up, and evict at the next sync (chosen) | 1.9 kB and one more sync in 30 s | 45 s for up to 64 instances |
| Refuse the clone in the log | | never: nothing distinguishes it from a restarted agent |

I had guessed that watches would add a tenth to each delta, and they add 1.3%, so bytes do not decide. A resolver
has at most 2,048 watches, though, which displace the workloads' names under congestion, and a host may have
thousands of instances. Two agents that repair against each other also need a rate limit, which the interval is.

**Rules.**

- A fresh answer may be 5 s old, so an identity is compared only if its last request succeeded before that, and no
  renewal is due, since its lease may then have lapsed in an outage.
- Each of two agents sees its own address about half of the time. A conflict therefore ends only after four matches
  in a row, which a live clone does not allow, and readiness does not flap.
- A clone whose workload is not running fails its health check. If it repeated its withdrawal each time, the healthy
  original would be absent half of the time. It repeats it once, and then only reports.
