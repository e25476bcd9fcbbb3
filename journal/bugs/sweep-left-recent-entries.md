# A sweep left the entries of a recent head

Status: fixed before its release. `TestMarkedHeadWithEntriesIsAbandonedAtAnyAge` fails without the fix. No data was lost.

In seed 3002740, the usage lacked one version for good. Its holder had lost power 0.1 s after the write, before it stored the head's entries as rows. Only rows count towards the usage.
The sweep came 6 s later, and took the head for a write in flight, as it does with every record under 10 s old. The next sweep was an hour away, and in production it is weeks.

The age matters only for an unmarked revision, whose recovery would abort a running write. The sweep now rewrites a marked head with entries at any age.
That costs a key that is busy at that moment one new lock for each disk and sweep. About one in 350 seeds with versions had this schedule.
