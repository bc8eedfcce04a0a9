# septet run

An instance needed an entry in the agent's configuration and a reload, which a job of ten seconds cannot afford, and the Go client needs the host key.

| Question | Chosen | Others |
|---|---|---|
| What ends an instance | the end of the request's connection | A TTL that the caller renews needs a timer on both sides, and leaves a killed caller's endpoint for that long. The kernel closes a socket at once. |
| The protocol | HTTP and JSON on a socket of its own | gRPC on the Workload API's socket needs generated code in every caller. One socket for both needs sniffing. |
| Who writes the files | the caller, with the agent's code | The agent would need the right to give files away, a directory that the caller can see (not so in a container), and a cleanup after its own restart. |
| The Workload API | a private socket, whose connections `septet run` hands to the agent | The shared socket identifies a caller by its user. Two jobs of one user would both get the first one's identity by default, and a claim would change what the user's other processes get. |
| The process | a parent that passes on signals | Replacing itself with the command passes everything on exactly, but the claim then needs a child that the command does not expect, and a program that waits for all its children hangs. |
| An instance that is both claimed and configured | the configuration takes it | The registry first refused the later one, so any allowed user could have blocked the agent's reloads. |

A terminal sends Ctrl-C to the parent and to the command, and a forwarded copy would be a second one, which many programs take as an order to abort. Go does not say who has sent a signal.
The parent first dropped the terminal's signals while its standard input was a terminal in whose foreground it ran. That also dropped `kill -INT`, and doubled Ctrl-C with a redirected input.

| Option | Result |
|---|---|
| Give the command its own foreground group, as tini does | Ctrl-C no longer reaches a calling script or the rest of a pipeline, and the parent must emulate job control. |
| Read `si_code`, with signalfd or a handler | The runtime unblocks `SIGINT` on every thread, and a handler needs cgo or assembly. |
| **A further process in the group, which a signal to the group ends** | Chosen. It is `sh`, which any fatal signal ends. The parent closes its input and reads its exit status. |

The first test sent `kill -INT` microseconds after a Ctrl-C, and failed in 3 of about 400 runs on overloaded cores: the two merged while pending, as standard signals may.

A claim replaced the endpoint of `septet name register`, and removed it at the end. The cluster now [refuses such a claim](exclusive-claims.md).

A restart of the agent needs no stored state. The agent releases what it has not declared 6 s after it has opened its socket, and callers claim again twice a second.
