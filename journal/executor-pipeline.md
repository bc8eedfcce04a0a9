# Execution is a pipeline of three stages

## Problem

One job ran a batch's rules, hashed its tries, and then appended and synced it. On a replica with eight cores to itself those took 17, 13 and 13 µs
for each certificate, in sequence, so more than five cores gained nothing. The target is 6 µs in any one stage.

## Options

| Option | Decision |
|---|---|
| Run requests in parallel, by key | Rejected: log indexes, quotas and service layouts cross keys |
| Take roots on trust and hash later, as a replay does | Rejected: the seal is an entry, and has the roots |
| A state root only every 16 slots | Rejected: 0.4 µs for each key, and a new state version |
| Goroutines and channels inside the ledger | Rejected: the simulator could not order them |
| **Three jobs of the scheduler, with an overlay** | Built, b9db655b |

No rule depends on a hash. So `Machine.Run` writes a batch's records to a hash table, and reads through the tables of the unsealed batches to the last
merged trie. `Seal` merges a table, and encodes the name leaves and the certificates, on several goroutines. `Ledger.Append` takes all that is sealed, with one fsync.
The executor publishes a View, a tree and outcomes only after that, so cosignatures and shares still follow the fsync without any change of their own.

Scans were the difficulty: the old editor merged and hashed before each. A table now sorts one kind of record when a scan needs it, and merges later additions into
that order, so thousands of releases in a batch, each of which scans and writes, stay linear. At most two groups of slots await their seal, which bounds the tables that a read passes.

Looking for reads of the previous View's trie found [a bug in the replay](bugs/storage/replay-drops-barring-tombstone.md).

## Each change

`GOGC=300 go test ./internal/state -run xxx -bench Storm -benchtime 1x -cpu 4`, in µs for each of 160,000 first certificates. The first two rows are three alternating runs on an idle
AMD EPYC virtual machine. The others are single runs on a busy Xeon, with `-incarnations -hosts 16000`.

| | Run | Seal | Allocations | Bytes |
|---|---|---|---|---|
| The pipeline, on tries in an arena | 8.9 to 9.4 for both | | 15.3 | 4,150 |
| Keys hashed with the checks, name leaves in the seal, and reused records, 8a92185a | 3.9 to 4.5 | 3.5 to 3.7 | 6.3 | 3,350 |
| Requests of a process, as an agent sends them | 14.7 | 5.1 | 28.3 | 5,040 |
| The same with cached incarnations, cbfb0bb6 | 11.0 | 4.9 | 18.0 | 4,650 |

**The pipeline alone made no storm faster** on one machine: 4.9 and 5.3 s before it, 5.4 and 5.5 s after it. Seven replicas and the generator
keep 27 of its 32 hardware threads busy, so processor time is the limit there. It removes the next limit, which a replica with more cores meets.

## What failed

- I expected the codec to be the rest of the serial stage, since encoding is a third of its profile. Separate code for each integer width changed a record's 130 to 180 ns by less than the noise.
  In a storm a record takes three times as long, which is the first write to new memory. That code is not in the history.
- A release takes 25 to 31 µs in the serial stage: it decodes and encodes its host three times, and scans for pages. At 1,000 a second that is 3% of a core, so I left it.
