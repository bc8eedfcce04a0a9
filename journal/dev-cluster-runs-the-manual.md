# The development cluster runs the manual

**Problem.** `septet dev`, the end-to-end tests and the load generator all need a cluster on one machine.
A shortcut there (a dealer for the CA key, a host enrolled in the genesis) would be a second start path
that hides bugs in the real one.

| Option | For | Against |
|---|---|---|
| Seven replicas in one process | no child processes | no `kill -9`, no pause; one heap hides memory use |
| Processes, with files written by library calls | fewer process starts | a second implementation of the ceremony |
| Processes, set up by running `septet` commands | every start tests the documented commands | 15 more process starts |

Only the third was built. I expected the process starts and the key generation to take a few seconds.
Time from launch to the line `ready`, three runs each, on a 32-core machine with a load average near 50:

| | First boot | Resume |
|---|---|---|
| All cores | 893, 928, 918 ms | 268, 292, 261 ms |
| `taskset` to 2 cores | 1,440, 1,393, 1,549 ms | 663, 591, 594 ms |

That is cheap enough for each end-to-end test to have its own cluster.

**What failed.**

- The harness probed ports with `net.Listen` and `Close`, and one test in 16 then found its own port in
  use. The likely cause is that another test forked while the probe was open, and the child held the
  socket until its `exec`. The probe now only binds, and holds `syscall.ForkLock`.
- The first version gave up after two minutes. A resumed cluster that has lost three disks waits for an
  admin, and giving up would stop the replicas that `septet recover` needs. It now prints what it waits for.
- The parent wrote each `pid` file, in the first plan. That is stale as soon as someone restarts a replica
  by hand, so the replica writes it, under a lock that also makes a second start fail without overwriting it.

**What the first end-to-end tests found.** Two defects. An oversized frame closed the connection with no
reason given. And after the third replica died, a survivor that had coordinated no signature had no
checkpoint at all to serve, since the origin signature was made on demand and needs a quorum; replicas
now sign ahead. That test was also wrong: it expected the very last receipt under a survivor's checkpoint,
although the replica that completed that head may be the one that died.
