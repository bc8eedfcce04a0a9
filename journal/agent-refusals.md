# The agent refuses where it guessed

**Problem.** Five open bugs of the agent had one cause. Where the configuration left something open, the agent guessed, and each fix added
state to guess better: a registry of first writers, a record of link targets, signal masks from `/proc`, and a file of skipped instances. Each fix left a narrower
case. Reconciling against the log cannot help, since two of the bugs need an outage.

| Question | The guess | Now |
|---|---|---|
| Whose is a directory that two instances name? | the first writer's | [its certificate's, or nobody's](bugs/agent/start-reassigns-shared-directory.md) |
| Has the server taken a signal? | from its pid file, age and signal masks | no signals; a command's exit status says it |
| What is the default SVID while the first instance has none? | the next one, if the first was rejected or is new | there is none |
| Does the caller need a CRL that does not fit? | no | it is refused, unless `omit_crl` says so |
| Did the operator mean to move a certificate by changing a link? | yes, at a reload | the path has lost its files, and [gets new ones](agent-resources.md) |

## Signals

A signal has no acknowledgement. [An early one is lost and a late one kills](bugs/connectors/connectors-reload-lost-during-start.md), and a pid file
from a container [names another process](bugs/agent/pid-file-from-a-container.md).

| Option for a configuration that still has `reload_signal` | Result |
|---|---|
| An unknown key | The upgraded agent does not start, and the host loses DNS and all renewals for one line. |
| Keep sending it, with a warning | The wrong results stay, under default settings. |
| Turn it into `kill $(cat pid_file)` | The same, and without the checks that kept a workload from choosing the target. |
| Write the files, send nothing, and be unready with the replacement | Chosen. `septet config check` fails too. |

The recipes had to become commands that fail during a start. `pg_ctl reload` refuses root and reads a pid file, so PostgreSQL gets a role that may call
`pg_reload_conf()`. HAProxy 2.6 does not answer `reload` on its master socket, so the script waits for a new worker. The generic command tests `systemctl is-active` first,
since by our reading of systemd's job rules a reload that meets a running start job is merged into it. We did not test that.

## The default SVID

The skipped list tried to remember which SVID a caller had used before a restart. It was wrong whenever [it could not be saved](bugs/connectors/skipped-stale-entry-changes-default.md)
or [the order changed](bugs/connectors/skipped-reorder-blocks-svids.md). The default is now a function of the configuration alone.

**Cost.** A rejected first instance, or one that a reload puts first during an outage, leaves its callers without an SVID until the operator moves it. An open
go-spiffe source keeps its last SVID meanwhile. We prefer that to a service that silently acts as another.

## The CRL

`omit_crl` always omits, and not only a CRL that is too long: otherwise the response would still depend on a size that the caller cannot see. A caller with several
instances loses the CRL only if all of them say so. While writing the rule we found its other half: a restored certificate without `crl.pem` was served with no CRL in an outage. That is refused too.
