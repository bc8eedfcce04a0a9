# Relays that served a host's other requests held one beyond the bound

**Found by** a second reader of the relay code.

**Symptom.** 16 relays withheld each certificate, and served a registration every 10 s. A renewal took 176 s, against a bound of 160. With 30 relays the timeouts of 30, 60, 120 and 240 s
would all precede a wait of up to 300 s.

**Cause.** The waits of calls with short timeouts add up in one record for each type of message, and any result clears that. All requests have one type.

**Fix.** The wait of a request that has timed out counts for the next one with the same operation and instance. Keeping the whole record after a timeout lost on paper: one slow request would send all of a busy
host's requests to the replicas.

**Cost.** In a real backlog that lasts longer than the bound, a host that gets some results now falls back as early as one that gets none. That was not measured in a large fleet.

**Test.** `sim.TestRenewalReachesTheReplicasWhileRelaysServeOtherRequests`.
