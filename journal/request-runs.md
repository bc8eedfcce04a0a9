# A run of requests is one frame

## Problem

Each request was its own frame, loop callback, acknowledgement and reply, and each reply repeated the head and most of the proof.
A relay's batch of many hosts' requests needs the same savings as a dense host's, and the relay must be able to cut the reply apart.

## Options

| Option | Why not |
|---|---|
| One call for 32 requests, with one reply | One slow request holds up the others. Hedges, cancellations and rejections concern one request, so the calling policy would need a second form. |
| A true multiproof, without the hashes that follow from the entries | It saves 64 bytes a certificate, of about 900, but a relay must hash before it can cut a reply. |
| **Frames packed per loop turn, each with its own call ID** | Chosen. Sessions, the calling policy and verification still see single calls. |

A receipt in a reply omits its head if that is the previous one's, and the end of its proof that equals the previous one's.

## Signatures

A host signed its first eight concurrent requests alone, so a small host that starts ten instances made every replica check nine signatures. The certificate
requests of one loop turn now share one, and further ones wait from a backlog of four on. Other operations cannot share a signature.
