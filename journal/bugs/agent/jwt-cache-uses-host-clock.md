# The agent dated JWTs by the host's clock

Found by the chaos scenario `wrong-host-clocks`: 221 of 1,000 JWTs had expired when the agent served them.

## Symptom

A host whose clock was behind by half of a JWT's lifetime, under three minutes by default, served expired JWTs. One that was ahead by a lifetime
served none, and logged a new one for each audience every second. Certificates were renewed correctly on both.

## Cause

The cache compared `exp` with the local wall clock.

## Fix

The receipt's head gives the cluster's time at some moment of the call, so the cache converts `exp` to the local clocks.
Counting from the reply alone was rejected: a lying relay could then prolong a token on a correct host by delaying it.
`TestWrongLocalClockNeitherDelaysNorRepeatsRenewal` failed for all four clock errors.
