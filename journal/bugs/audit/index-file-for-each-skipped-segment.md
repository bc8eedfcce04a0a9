# A new auditor of a long log wrote a file for each million pruned entries

**Found by** the test of a log of 2^38 entries, which did not end.

**Symptom.** Before its first entry, an auditor wrote and synced one empty index file for each 2^20 entries of its gap: 80,000 after a year of the large fleet. Every start then compared each of their numbers with all others.

**Fix.** The file before a gap says where the gap ends.

**Test.** `audit.LogAndAuditBeyondFourBillionEntries`.
