# A backup deleted a renamed object of the next run

Status: current.

**Found by** a model's reading of the script, and then shown by the test. A run that started just after another's manifest lost the current version of a new key such as `a//b`.
Its manifest still named the version, which a lifecycle rule could then expire.

**Cause.** The earlier run listed the [unreferenced objects](interrupted-backup-kept-renamed-object.md) after the upload of its manifest, when no check excludes another run.

**Fix.** It lists them before that upload. An overlap can now affect only a key that an interrupted run had copied, and that was deleted and is created again at that moment. The next run copies it again.

**Test.** `TestBackupKeepsARenamedObjectOfTheNextRun`.

**Cost.** None.
