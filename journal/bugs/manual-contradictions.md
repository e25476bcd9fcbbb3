# The manual contradicted itself, and the packages lacked the changelog

Status: current.

**Found by** a model that listed the promises of every page. Ten pairs of statements disagreed, such as the thresholds of a late write, a full disk and a slow disk.
The independent model-run check `procedures` found that `upgrading.md` in the packages refers to a changelog that they lacked.

**Cause.** A figure or rule was repeated on several pages, and changed on one.

**Fix.** Each statement was compared with the code, and now agrees with the page that defines it or links to it. No behaviour changed. `scripts/release.sh` includes `CHANGELOG.md`.
No test compares prose.
