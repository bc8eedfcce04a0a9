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
