# A reader got ENOENT while `cert issue` replaced its files

**Found by** an independent tester of the fixes to keys and authority.

**Symptom.** Two readers in a loop had 91 failed opens of `cert.pem` during 150 runs.

**Cause.** To switch all files at once, the names are briefly links into `.septet-issue`. Each target was then renamed over its link, so an open that had just read the link found nothing.

**Fix.** A hard link of the target replaces the link, and the staged files stay for 100 ms more.

Leaving them until the next run lost: it keeps a hidden copy of the key, in a directory that another user's run could not remove.

**Cost.** A run that replaces files takes 100 ms longer. An open that is suspended within its path lookup for longer than that can still fail.

**Test.** `credentials.ReaderThatHasReadALinkFindsItsTarget`.
