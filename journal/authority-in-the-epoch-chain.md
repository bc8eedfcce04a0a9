# The root certificate and the log key live in the epoch chain

## Problem

A client starts from the genesis hash. The root certificate and the log key do not exist at genesis:
they come from the first key generation. The client needs them, authenticated, without a quorum,
and for ever, although entry bodies are pruned after 90 days.

FROST signatures are randomized, so seven replicas that each sign the logged root would also hold
seven different root certificates.

## Options

1. **A receipt for the root's log entry.** The entry is pruned after 90 days, so it would need an
   exception in the storage layer.
2. **A proof into the state trie.** Survives pruning, but clients would then depend on the layout of
   internal state, and need a second kind of proof.
3. **A field of the membership.** Publishing the root ends epoch 0, and the chain that clients
   already verify and persist carries it from then on.

## Choice

Option 3. The first `PublishAuthority` to commit fixes the root's bytes. One verified object, the
epoch chain, gives a client the members, their addresses, the root, the log key and so the
tlog-policy. It costs about 500 bytes per epoch. As a side effect every first boot crosses an epoch
boundary, so that path runs in every test.
