# Hung volumes

**Problem.** A system call on a hung volume, or a lookup in a hung user database, cannot be interrupted. Testers found five ways in which
one such call stopped other instances, and a search found three more: the stored CRL was read under the mutex that every write needs,
the users of `[[claim]]` were looked up without a timeout, and an owner's lookup could take all workers of a working device.

**Rule.** Such a call holds no shared mutex, runs in a queue that tolerates stalls, and has a timeout if other instances wait for it.
A result that comes later is applied then. `internal/agent/blockingcalls.go` has the functions.

## Queues

| Option | Result |
|---|---|
| A queue for each device only | The device is unknown for a volume that is mounted later, and says nothing of the user database. |
| No devices, and a slot that is freed after a delay | One volume with 10,000 instances would exhaust Go's threads, and a slow disk would get ever more writers. |
| Both, with a slot freed only when the whole queue has stalled (chosen) | A disk that makes progress keeps its 16 writers. |

A queue stalls when tasks are pending and none has started or ended for 100 ms (reads) or 250 ms (deliveries). Its running tasks then
stop counting, up to 1,024 for a queue and 2,048 for all deliveries. The concurrent writes within deliveries add at most 1,024 threads.
With 200 instances on a hung volume, a starting agent served another instance after 4 s, instead of 63 s, and its status after 4 s, instead of 73 s.

## Waits

| Who waits | For what | At most |
|---|---|---|
| An update | a user, a group, an ACME key, a directory's claim, the users of `[[claim]]` | 2 s each |
| The listeners | the start of the instances | 4 s |
| An instance, and other replaced instances of its reload | its stored credential | 10 s |
| `config check`, and the check of a changed instance | each instance | 10 s |

## What remains

- A volume that is mounted after the start shares the queue of its mount point. With over 1,040 hung instances it still stops that queue.
- Each hung read of a start, a reload or a check keeps a thread after its timeout.
- While the lookup of a user is late, that user's processes get only the instances that select their group.
- While the users of `[[claim]]` are unknown after a start, the agent is unready. It keeps only [the stored claims](bugs/agent/restart-forgets-claims.md) of its predecessor.
