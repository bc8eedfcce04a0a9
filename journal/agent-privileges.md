# The agent lends its privileges to no workload

**Problem.** The agent is root and acts on paths that workloads control. A workload replaced its directory by a link,
and the agent overwrote another instance's key. Another wrote any number in its pid file, and the agent signalled that
process. A FIFO named `cert.pem` blocked the agent's start, and one unknown owner ended it, with the host's DNS.

## Paths

| Option | Result |
|---|---|
| `os.OpenRoot` on the directory | Confines what is below it, but follows links in the path itself, which was the fault. |
| `O_NOFOLLOW` | Covers only the last element. |
| Refuse every link | Refuses `/var/run`, and a directory that an administrator has moved. |
| Keep the descriptor from the start | Follows a link that is there at a restart, and holds a descriptor per instance. |
| Follow a link that root owns | The link can be swapped between `lstat` and `readlink`. |
| Open each element through its parent's `os.Root`, and follow a link only where no other user can write | Needs read permission on each ancestor, so an agent that is not root failed below a directory of mode 0711. |
| The same with `openat` and `O_PATH`, then `os.OpenRoot` on the resolved path, which must be the same inode | Chosen. |

Stored credentials and the reload command [use the same resolver](bugs/agent/files-reload-command-follows-link.md), and only regular
files are opened.

## Signals

These rules went [with `reload_signal`](agent-refusals.md).

The process must have the pid file's owner, unless that is root, and its group if the group can write the file. A
stale file is the other way to hit a stranger, so a process that started after the file was written is refused. The
two times come from different clocks: a forward step makes a running workload look younger. The check therefore allows
a minute, ignores steps since the agent's start, and reports its refusal. A silent one would let the certificate expire.

## Failures stay with their instance

Owners and directories are resolved at each write, so the existing retry covers them and a user that is created later
needs no restart. A failed directory fsync used to be forgotten, because the retry found the right content and
returned. A second fsync can succeed without writing what the first lost, so the retry now writes a new generation.

## Standard error

A full pipe blocked every goroutine that logged, among them a replica's event loop, and a closed pipe ended the
process by SIGPIPE. `O_NONBLOCK` was not used: it changes the descriptor for the supervisor too, cuts lines, and does
nothing for a file on a stalled disk. Daemons log through one bounded queue, which drops whole messages and counts them.
The cost is that a crash can lose the messages that are still queued.
