# Refusing earlier programs

## Problem

Four open bugs existed only because programs of ef92d7e and 17dd522 had to keep working. The worst were an old agent that restored a lost address only after 30 s, and
one host that could keep a new root pending for ever by sending requests in the first format. Each new rule also needed a second path, and `docs/upgrade.md` had
three tables of exceptions. State version 4 changes what a chain and an endpoint are, so an old program would misread replies instead of failing.

## Options

| Option | Result |
|---|---|
| Let old programs fail on what they cannot decode | No code. But they fail late and obscurely: an old agent resolves names until the first recovery, and then reports an undecodable link. |
| A new ALPN protocol, `septet-client/2` | The handshake fails with "no application protocol", which carries no text. The old program prints "it has too many clients or is not a replica". Servers also could not serve both kinds before the raise without two configurations. |
| A version field in each call | Old servers refuse the longer frames, and every call pays for it. |
| A second ALPN entry, `septet-state/4`, that is offered and never selected | **Chosen.** It costs 15 bytes per connection, and hedges and compression already use that method. The handshake succeeds, so the refusal can be a sentence. |

A client that offers no version counts as version 3. The three released programs cannot be told apart in the handshake, and need not be: all are refused from the same moment.
The server compares the offer with the version of the log, not with its own, so the rule also serves the next upgrade.

The refusal has the code `Unavailable`. `Unauthorized` would tell a released agent that its enrolment has ended. The check is in the socket layer of the replica and the relay, before the frame's
type matters, so no call can be forgotten. It is no security check: a hostile host can offer any version, and the state machine must not rely on it. That is why version 4 also
stops waiting for hosts that omit the certificate terms, whatever the genesis.

Raising the version cuts off every program that was missed, and cannot be undone. The gauges of outdated connections show them beforehand.

## Deleted

`GetEstimate`, `EstimateReply`, `CheckKeys` as a call, `KeysReply`, the estimate in `Accepted`, and the overload signal for resolvers of the first release.
The plain delta format stays, since snapshots use it.
