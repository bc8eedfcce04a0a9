# A mirror from before a share refresh restored nothing

Found by a reading of the recovery's design, and shown on real processes by an independent tester.

## Symptom

All key directories were intact, and `recover --accept-loss` was refused with "a resharing after size 67 has erased the key shares".
The refresh is weekly, so every mirror was useless from then until its next run.

## Cause

Only the lost entries held the public part of the sharing whose shares the members had.

## Fix

A member stores that part in the same file as its shares. After a recovery it votes for it with a `RestoreSharing`, and state
version 3 activates a later sharing of the same keys and holders once more than f members have sent the same one. The earlier
shares are still erased.

| Option | Result |
|---|---|
| Keep the earlier shares until a mirror has the refresh | Not built. The refresh exists to erase them, and the members do not know their mirrors. |
| Accept one member's sharing if its public keys match | Not built. A liar could name a sharing that nobody holds, and every member would erase its shares for it. |

The first version also accepted a truncation while survivors still had the activation, which `sim.TruncationKeepsTheActivationOfASharing`
caught. That is refused as before. It also restored the sharing after a liar had got a recovery without a signed loss accepted
(`sim.RecoveryWithoutSharesErasesNoSigningKey`), so a member now votes only after `--accept-loss`. A lost change of the members or of the roots cannot be restored, since the state would lack more than the sharing.

## Tests

`sim.RestoreFromBeforeAShareRefreshKeepsTheCAKey`, `state.SharingIsRestoredOnlyByMoreThanFEqualVotes`
