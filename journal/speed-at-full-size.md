# The speed changes at full size

## Questions

One machine is saturated by 100,000 hosts, and has no real distance between its sites. So these need separate machines:

1. What are H1, H8 and H9 at 717bba9d when a faulty phase strikes the current leader and its successor, and idle cores do not poll?
2. Where does a replica's time go in those runs, by its profile, before and after each group of changes?
3. What do the changes gain, alternating with 717bba9d on the same machines?
4. Does a replica stay below 500 sockets in a burst and a cold restart?

The fleet takes the 145 cores of [the earlier runs](where-the-time-goes.md#set-up), which is the least on which its generator does not lag.
