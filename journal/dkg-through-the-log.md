# Key generation and resharing through the log

## Problem

The CA key and the log key must never exist in one place, and their holders change. Without
resharing, two shares leaked in each of three epochs give away a 5-of-7 key. A ceremony must survive
a crash at any step, two dead or lying members, and the loss of a data directory.

## Decisions

**The log is the broadcast channel.** Pedersen's protocol needs everyone to see the same dealings
and complaints. The log already provides that, so the ceremony has no timer and no message of its own.

**The first five dealings are used.** Waiting for all seven would block on a dead member that is
being replaced. Later dealings are refused. If a complaint excludes a dealer, another one deals.

**All seven must acknowledge.** Five acknowledgements could be two liars and three honest holders,
which is a dead key. The price is that a withholder stalls the ceremony until the admins replace it;
the old sharing serves meanwhile.

**One encryption key per recipient and dealer.** An earlier draft broke on paper: a liar copies an
honest dealer's ephemeral key, and the complaints against the liar then decrypt the honest dealer's
shares. Now a complaint reveals a key that protects only the accused dealing, and needs no
zero-knowledge proof. The draft also had keys per attempt. They are unnecessary, because a dealer
deals once per ceremony and an excluded one never again. Shares are masked by hashed ElGamal;
`crypto/hpke` was not used because the simulator needs a dealing to be a function of a seed.

**Points are sent divided by 8.** Commitments with torsion can pass the Feldman check and spoil the
group key. A subgroup check takes 67 µs per point. Decoding and multiplying by 8 takes 10.5 µs, and
removes the torsion. Each replica decodes 104 points per ceremony, so by calculation this saves 41 ms
over seven replicas.

**What is durable.** We hoped that one seed per ceremony would do, since the keys, the dealing and
the shares all follow from it and the log. It does not: the dealings leave the state on activation,
so a replica that returns through a snapshot could not recompute its shares. The shares are stored
too, before the acknowledgement.

That opens another failure, found on paper and now a test. A replica with an empty data directory
replays an earlier ceremony, or an earlier set of dealers, and overwrites the shares that it has
acknowledged. So the secrets record the ceremony ID and the number of excluded dealers, and ignore
any state that is older.

## Measurements

Seven members, both keys, on a shared EPYC VM (`go test -bench Resharing ./internal/crypto/dkg`):

| | |
|---|---|
| CPU of all seven replicas for one resharing | 32–34 ms |
| Log entries | 7 key lists of 235 bytes, 5 dealings of 944, 7 acknowledgements of 42 |
| Ceremony in the state, with all dealings | 6,859 bytes; 1.2 ms to decode |
| Secrets during a resharing | 197 bytes |

A liar that deals last in the first key generation can bias the public key, as in any Pedersen
ceremony. It cannot learn or choose the key, and FROST's own key generation accepts the same bias.
