# A small request of a run kept the whole frame alive

**Found by** a second reader of the relay code.

**Symptom.** None was observed. A relay and a replica charge a queued request by its own length, and at least 512 and 640 bytes. Its frame may have 128 KiB, and the other calls of that run may be declined or
cancelled at once. By calculation, one account's 128 MiB could therefore hold 26 GB or more, and at a relay any key has an account. A relay could likewise pad the frame of each receipt that a host keeps to 16 MiB.

**Cause.** Decoded byte strings point into the frame. Before runs, a frame held one message.

**Fix.** The decoders of a run copy each request, entry and certificate. Charging the frame's length to each of its requests lost on paper: an honest run of 256 would pay 256 times.

**Test.** `protocol.TestMessagesOfARunShareNoMemoryWithItsFrame`.
