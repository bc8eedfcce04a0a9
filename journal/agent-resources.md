# What the agent has created, it creates again

**Problem.** A tester deleted the Workload API's socket. The agent stayed ready, and not even a reload brought it back. Reading the start-up code for others of
that kind gave the socket's directory, the state directory with its lock, state file and ACME accounts, and the credential files, which waited for the next CRL.

| Option | Result |
|---|---|
| Check in the readiness handler | A hung volume would hang the probe, and nothing is repaired without one. |
| inotify | A watch for each instance and each ancestor, against a limit for each user. It misses unmounts above the watch and network file systems, and macOS needs another. Not built. |
| Read and verify all files periodically | Five signatures for each instance in each pass. |
| `stat` once a second, at most 400 instances at a time | Chosen. A `readlink` and six `stat` calls for each instance, in its own delivery task, so a hung volume blocks only its queue. |

## Cost

An agent with 4,000 instances, on an overloaded machine, so only CPU time and memory mean something. Three runs each.

| | 846c52b0 | Now |
|---|---|---|
| Idle, share of one core | 0.3 to 0.4% | 3.1 to 4.2% |
| CPU time of a reload that adds one instance, with the next 2 s | 0.44 to 0.53 s | 1.07 to 1.15 s |
| Peak memory of the first start | 69 to 77 MB | 78 to 81 MB |

The reload now checks every instance's files and resolves every directory. The idle cost grows up to 400 instances, and is constant beyond.

## What counts as damage

Reload commands edit the files: they append a key to `cert.pem`, or convert it. Repairing each difference would loop, with a reload of the server every five
seconds. So the periodic check repairs only a missing or empty file, and a `current` that is not the generation that the agent wrote. The last covers a link with a new target,
a restored backup and a new mount, and replaced the code that tracked link targets. A reload also repairs any change since the last reload command, by a hash of the files' status.

The files are usually the only copy of the key, so a repair needs a new certificate. Two agents that share a volume would replace each other's files once a second,
with a log entry each time. An instance gets 16 repairs and then one a minute, and is unready while it waits.

## The socket

Listening again at run time lets whoever can write the directory trigger the `chmod` at will, and race a symbolic link into its place. The mode is therefore set through
the directory's `os.Root`. The agent recognizes its socket by the inode. The first version's test failed because a closed listener frees that inode for the next socket, so
the comparison counts only while the listener is open.

A hung state directory still leaves the agent ready, and so does a first write of the state file that fails: the agent works without the file.
