# Following the manual as a new user, and shortening it

## The walk-through

A model that had read no code and no other page followed three pages as printed, at 83329d92.

| Page | Setting | Result |
|---|---|---|
| README's quick start, without the test command | a fresh clone, in a network namespace | Every command worked. It leaves `w1/` and `w2/`, with private keys, untracked in the checkout. |
| deployment.md | 12 machines as network and mount namespaces on a bridge, with the default ports and paths; one host | Every block worked. The text around them had the gaps below. |
| kubernetes.md | the node of `kubernetes/test`: Kubernetes 1.34, kubelet, containerd, cert-manager | Every block that was run worked, one of them only 5 s later. The text had the gaps below. |

Not followed: the systemd units, the push to a registry, `kubectl edit` of the Corefile (CoreDNS ran outside the cluster), the
call from a pod to a machine, and RSA. The tests cover the last two.

| Page | What went wrong | Change |
|---|---|---|
| deployment | `GENESIS_HASH` was never defined, and the command prints eleven values of 64 hexadecimal digits. The reader took the wrong one. | The page names the line. |
| deployment | With that wrong hash, `genesis verify` failed and **the replica started anyway**, since the two lines were independent. | They are joined by `&&`. |
| deployment | "`septet doctor` checks a machine after any step" gave exit code 2 on a replica, which needs `--config`. | The page gives that command. |
| deployment | "Anyone submits it" failed for Bob, who has no configuration. Nothing said that the file travels to him and back. | Both are stated. |
| deployment | It did not say that the commands need root, how to start the unit, or what shows that a host works. | Added. |
| kubernetes | Step 2 was refused on the cluster of deployment.md, for Alice (1 of 2 admins) and for the deploy system (scope). "With the admin keys" meant two keys on one machine, which that page avoids. | An operator with the scope `*` can run it, as a run confirmed. |
| kubernetes | `septet.internal` is both the example's domain and the fixed name of the signer and the API group. The reader's domain was `loma.internal`. | The page says which to replace. |
| kubernetes | The advice to remove `relay.yaml` came after the command that applies it. | It comes first. |
| kubernetes | `curl` directly after `rollout status` could not resolve the name. The test waits for it. | The page gives the 5 s. |

The tests run the same blocks, and missed all of these. They supply the variables, the keys and the waits that the text omitted.
No fault of the product showed.

The blocks of rsa.md, jwt.md, names.md, auditing.md and the fleet view, which no test runs, were then run in that order on
`septet dev`. jwt.md reused the name `plan.json` of rsa.md, which is not overwritten, and its `group set` removed the RSA issuer from
the same group. The page now has its own file name, and says that the command replaces the grant.

## Shortening

docs/ had 54,000 words at 846c52b0 and 65,400 at 83329d92, by `wc -w`. Most bug fixes had added their special case to a user's
page, often as a clause of an existing sentence.

| Option | Outcome |
|---|---|
| Compress the sentences | Rejected. Earlier rounds did, and the result could be read only with the code beside it. |
| Delete the internal rules | Rejected. Many are the only prose statement of a limit. |
| Keep what a user decides or observes, and move each mechanism's exact rules to its journal entry | Chosen. Those sections are mostly titled "The rules as built", and describe 83329d92. |

Tables that repeated `--help`, `/metrics`, `go doc` or `.golangci.yml` were cut to the rows that a user starts with. formats.md
kept everything that is signed or logged. The test blocks are unchanged, but for the `&&`.

That left 42,700 words. Most of the difference moved to the journal, `tools/fleet/README.md` and
`internal/testing/history/README.md`, so the repository is not that much shorter.

## The shortened pages

At 8027f5a7 a model followed deployment.md in network and mount namespaces, without systemd, and every block worked. Of
kubernetes.md it ran the image build, `kubectl kustomize` and the `septet` commands, and only read the rest against the manifests.
`cert issue billing` was refused, since deployment.md grants only `billing-*`. The call from a pod lacked `name register`, which the
test supplies. `log get` lacked `--log`, and `group set --issuer` needs the whole grant again. The pages now state these, and that
each new shell needs `SEPTET_CONFIG`. No fault of the product showed.

## Open

- No test compares the moved rules with the code. The code's comments are the reference.
- Of the shortened pages, only those two have been followed as a new user.
