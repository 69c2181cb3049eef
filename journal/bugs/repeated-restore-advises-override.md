# A repeated restore advised the override that forks the chain

**ID:** new in [the fix of two originals](restore-leaves-two-originals.md). No release had it.

**Found by:** a model testing that fix, on real processes.

**How it showed.** A pool was restored from `pool/`, abandoned its site, and published revisions 5 to 7 with another. The same restore was then repeated.
It printed "Unless the original answers the recovery, add --no-other-copies", and the manual said to do so "if the command says so". With that option the first site got other revisions 5 to 7.

**Cause.** The original never answers unless the operator runs `pool reconcile` with it. The advice named neither that step, nor the first restore's output, nor the option's condition.

**Fix.** The restore names all three, and the manual allows the option only if the original is lost. The option remains the operator's statement, which no program can check.

**Cost.** None. With the first output's `admin/`, the same case waits for the second site.

**Test.** `tests/administration/test_copied_directory.py::test_second_restore_from_the_same_directory_does_not_answer_for_the_administrator`
