# A table for each key that a client trusts

## Problem

A certificate cost a client 400 µs, of which the root's signature took 115 and the encoding of the leaf key 17. One host does not notice that. A load generator, a
Kubernetes controller and a relay that checks every reply do.

## Options

| Option | Decision |
|---|---|
| Check the signatures of many certificates together | Rejected: a batch cannot apply the rule of `crypto/ed25519` to a commitment of mixed order, and stock clients apply that rule |
| Skip the signature, since the receipt has the hash of the signed part | Rejected: a lying replica could return a certificate that no peer accepts |
| Build the `x509.Certificate` from a template | Rejected: 17 µs, for a second parser |
| **Multiples of the key, with no doubling** | Built, 9e713096 |

Replicas already checked votes this way, with exactly the standard library's results. The verifier is now safe for concurrent use, and one instance serves all chains of a process, so
a simulated fleet has one set of tables. A table takes 105 kB and 0.5 ms, so a key gets one at its sixteenth check, and a command builds none. ECDSA keys are encoded without reflection, whose deep calls had also grown each new goroutine's stack.

## Results

160,000 certificates from 1,000 hosts, with seven replicas on the same 32-core AMD EPYC virtual machine. The commits ran alternately. Other tenants disturbed the first round, which took 23 and 25 s.

| | Before | After |
|---|---|---|
| One signature, µs | 60 to 62 | 15 |
| Client, µs for each certificate | 401, 399 | 262, 289 |
| Storm, s | 7.2, 7.0 | 4.9, 5.3 |
| Replica, µs for each certificate | 112, 113 | 81, 88 |

I had not expected the last row. The replicas' code hardly changed: probably they share cores with the generator's threads, and get fuller batches from a generator that keeps up.

A longer wait for a shared request signature, up to 1 s in place of 250 ms, changed neither the client's signing (3.2 µs) nor a replica's checks (2 µs).

Two more ideas gained too little for their code, and are not in the history. An inversion with `math/big` took a signature from 17 to 15 µs, and a window of 6 bits added nothing measurable.
Growing a job's stack before it starts took stack copies from 7 to 4 µs.

What remains is flat. Of 230 µs on a busy machine, the signature takes 30, the receipt 21, X.509 parsing 18 and the host's own signatures 19. The event loop takes 67, and sockets, the collector and the generator's goroutines the rest.

## Timers, scopes and profile-guided builds

A certificate allocated about 25 kB in the client, and set three runtime timers, each of which started a goroutine. A loop now keeps its timers in one heap, which the simulator shares.
Scopes link their children and timers without further allocations, a head is hashed without a copy, and an entry is decoded once.

| 160,000 at once, alternating on a 32-core EPYC | Client, µs | Replica, µs | Storm, s |
|---|---|---|---|
| Before | 306, 278, 286 | 102, 89, 93 | 6.5, 5.7, 5.7 |
| With the timers, scopes and heads | 258, 286, 300 | 83, 90, 97 | 4.9, 5.3, 6.0 |
| The same, built with `-pgo` from a replica's and a client's profile of this storm | 322, 324, 332 | 108, 109, 110 | 6.7, 6.7, 6.8 |

The gain is within the variation between runs. I expected 3 to 7% from the profile-guided build. It was 15% slower in all three runs, each of which preceded the plain one, and I did not find out why.

The client's profile is that of a program that waits for memory: the signature takes 33 µs against 15 by itself, and `crypto/x509` 32. The generator has 160,000 goroutines, and its heap grows throughout.
