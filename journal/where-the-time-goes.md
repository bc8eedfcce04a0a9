# Where the time goes in the large fleet

## Questions

One machine is saturated by the full size, so its shares of time say nothing about a fleet. [The last runs on separate machines](large-fleet-on-separate-machines.md) left these open:

1. In a burst, a cold restart and peak churn, do the machines compute or wait, for what, and who finishes last (H8, H9, H1)?
2. Why did `revocation` not finish (H7), and why did a cold restart mark three hosts?
3. What do two lying replicas with lying relays cost, and a region that is partitioned and not only paused (H1, H6)?
4. Does a replica's memory level off below 4 GB in an hour of churn (S6)?
5. Do 250,000 hosts keep a replica below 500 connections (H5), what is H2, and at which churn does the fleet break?
6. What do today's changes gain, alternating with 83329d92 on the same machines?

The fleet takes the 145 cores of the earlier runs. Question 4 needs the full state and rate but few hosts, so it gets a second fleet of 43 cores with 10,000 hosts.
