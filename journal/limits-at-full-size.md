# The limits at full size

## Questions

One machine saturates at 100,000 hosts, so these need separate machines:

1. Does a replica's memory level off in two hours of peak churn, and at which size?
2. Does a burst of 250,000 hosts with two paused replicas still mark live hosts, or exceed 500 sockets?
3. How long does a burst take while relays lie?
4. What happens when a lost region returns?
5. Why are correct leaders deposed?
