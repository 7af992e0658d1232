# A job that came before any machine was accepted, and then failed

**Found by.** An independent test of accepted work.

**How it showed.** A job and a detached calibration were accepted while the cluster had no machine for jobs. Both failed when
the first to join had no compiler. A job whose `memory` fitted no schedule was accepted too, and refused later.

**Cause.** With no machine to plan for, the submission did not screen the job. Its lead took a job that had not been screened for
one whose client still waited for the verdict.

**Fix.** Such a job counts as accepted, and so waits for a compiler. The submission plans it for one machine with ample memory and
disk, which refuses only what the job's own settings rule out.

**Tests.** The two in `tests/test_accepted.py` that have `before_any_machine` in their names.

**Cost.** Such a submission now waits for its plan, as others do. A program that is too large for the controllers to differentiate
is still judged only by its lead.
