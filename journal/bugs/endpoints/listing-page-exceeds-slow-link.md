# One page of a listing could take 4 MB

**Found by** a review of every transfer that grows with the fleet. It was not run on real processes.

**Cause.** A page had 512 registrations, each with up to 8 KiB of labels. At 2 Mbit/s that takes 16 s, and a connection closes after 10 s without a frame. Every renewal of the process waits for its listing.

**Fix.** From state version 5 a page also [ends at 128 KiB](../../paged-transfers.md#mirrors-and-listings), and the later pages are hedged only after a second. Such a listing takes up to 32 round trips.

**Test.** `TestPagesOfLongRegistrationsAreShort`.
