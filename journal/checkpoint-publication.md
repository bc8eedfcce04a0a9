# Keeping the published checkpoint current without a quorum

## Problem

Stock tlog clients need the threshold origin signature on a checkpoint, and it cannot be made once the
quorum is lost. The log must stay readable then. The first end-to-end test killed three replicas a
second after boot, and the survivors had no checkpoint at all.

## Options

1. **Sign once a second, and on request.** The first version. Everything committed in the last second
   before the loss stayed above the checkpoint.
2. **Sign within 200 ms of each commit.** Narrows the gap and cannot close it. The test was then
   changed to ignore receipts of the last two seconds. That hid a real gap, and was undone.
3. **Serve the newest head with cosignatures only.** Breaks the clients that the signature is for.
4. **Broadcast each origin-signed head before answering the client.** A receipt's head has an origin
   signature by construction, so every survivor can serve it.

## Choice

Option 4 (92a1b66), with option 2 for batches that hold no certificate, [until their replies waited too](bugs/storage/core-checkpoint-omits-committed.md). It adds about a tenth to the
messages at 270 requests a second. Receivers keep only each peer's latest and verify it every 100 ms.

## A confirmed registration or revocation is stored by a quorum

The broadcast reached only the peers' memory, and [a crash of all replicas](bugs/storage/followup-checkpoint-omits-reply-after-crash.md) lost it.
Four members can neither cosign nor sign the head again.

| Option | Verdict |
|---|---|
| The entry replica stores the head before it replies | It need not be among those that restart. This is all that state version 4 does, since the last release has no message for more. |
| Peers store each broadcast, without an acknowledgement | The reply can precede the broadcast's arrival by half a round trip. |
| Signers store their shares, or send them to all members | Four members never have five shares, unless a message arrives that nobody has acknowledged. |
| Serve a head with cosignatures only | Option 3 above, and that head is not stored before the reply either. |
| Two slots that are overwritten in place | One sync in place of two, but a second file with the same heads, and its own repair. |
| **Peers store the head in `heads` and acknowledge it** | Chosen. |

The entry replica sends `StoreCheckpoint` with the signed head. A peer verifies it, waits until it has committed it, replaces its file of heads, and answers
`CheckpointStored` with the stored size. One write runs at a time, and serves all requests that it covers. The reply needs a quorum of the latest members.
Requests are repeated every 100 ms. While a replica has no quorum, it sends its checkpoint to its peers as often.

**Safety.** Five of seven have acknowledged, so any three members include one of them, and that one passes the head on. A false acknowledgement is one of
the two faults: three correct members then hold the head. A peer stores only a verified head of its own log, so a liar can cause no more writes than there are heads.
The five correct members suffice for the acknowledgements, as they do for the signature. A lying entry replica can still reply early, and no client can check that.

**Cost.** A `Register`, a `Deregister` and a revocation take one more round trip between replicas and two syncs. Each replica verifies and writes at most one head for each batch
that holds one. No certificate waits for any of this. So the address in a certificate's request has only the broadcast, and the checkpoint in its receipt.

In the simulator, with sites 70 ms apart, one registration through a relay took 160 to 165 ms before, and 235 to 245 ms with the storage. A backlog of 2,560 took 2.2 s and 2.8 s, because a
relay's window for one host is bounded. That made the host dial replicas, and failed `sim.RelayServesAQuietHostDuringAnothersBacklog`. The head of such a request is now signed early, as
that of a certificate is, which gives 230 to 235 ms and 2.4 s.
