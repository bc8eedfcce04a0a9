# A burst across regions waits for its windows

## Problem

1,000,000 renewals at once, with sites 70 ms apart and two replicas paused, levelled at 21,000 a second with a third of the leader's cores idle. The same replicas do 36,000 a second on loopback.
