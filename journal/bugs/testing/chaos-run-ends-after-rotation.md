# A chaos test failed once after about 180 s, with a key rotation as its last output

Seen once by a developer, in `TestChaosRunCoversRecoveriesHostileHostsAndRelays` on a loaded machine. Its records were not available. Not reproduced, and nothing was changed.

## Attempt

35 runs of that scenario list and 46 further episodes of `hostile-hosts` all ended. Some had only two to four shared cores.

## Possible causes

| Cause | Evidence | How to recognize it |
|---|---|---|
| The harness killed the run after its two minutes | A run takes 73 to 107 s under load, and prints nothing for 10 s after that line. The test's duration also includes the build and the wait for slots, and passing tests took up to 272 s. | `exited with -1` |
| The cluster or the runner's client stalled | The admins' request and the final log each have a timeout of 90 s. | `FAIL` with `progress` from `septet-fleet chaos` itself. In the test the harness would kill that run too. |
