# A page of the archive that could not be read was rewritten as empty

**Seen.** Machines booted once without their disks, and 36 of 120 filed results were then gone for their owner.
New jobs hung on a page whose holders were dead, and `results_missing` did not count filed results.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** A page that no node had counted as empty when receipts were next filed on it. A submission waited for its page
for ever. The audit went through only the receipts in the ledger.

**Fix.** A page that cannot be read is never replaced, and its new receipts stay in the ledger. It counts as lost just
when a result would, and a submission then gets another id. The audit reads the pages too.

**What failed.** That still lost 11 of the 120. A page that could be read was rewritten onto the stand-in disks, and went
when those did. So the controllers now get a copy of each page too.

**Test.** The scenes `pages away`, `refiled` and `filed loss`.

**Cost.** Up to five more copies of each page. A lost page counts as one missing result, whatever it held.
