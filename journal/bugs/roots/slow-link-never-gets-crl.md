# A long CRL never crossed a slow link, and one above 16 MiB no link

**Found by** an independent tester of the relays (`relays-slow-link-never-gets-crl`), and by the test of the largest encodings.

**How it showed.** An agent at 2 Mbit/s lacked a CRL of 2.2 MB after 200 s, had received 50 MB, and refused lookups for up to 7 s at a time. A list of over 16 MiB was refused to every host without an earlier one.

**Cause.** The list was one frame. Hedges put ten copies on the link, and a connection closed after 10 s without a whole frame.

**Fix.** [Pages](../../paged-transfers.md), which also has the failed attempts and the costs. A relay or replica of 717bba9d still sends one frame.

**Tests.** `TestLongListCrossesASlowLinkOnceAndLeavesRoomForSyncs`, `TestPollOfAQuorumDownloadsALongListOnce`, `TestDownloadContinuesAfterItsConnectionFails`,
`TestLiarsDelayALongListByABoundedFactor` and `TestPagesOfChangingListsLeadToTheLatest`. The script now holds: 10 s and 2.5 MB.
