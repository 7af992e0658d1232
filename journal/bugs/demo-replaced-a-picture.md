# The demo and the tutorial replaced a user's picture

**Seen.** A project's own `out/maps.png` was overwritten.

**Found by** an independent test of the clients.

**Cause.** Pictures were written with no check of their place.

**Fix.** They bear `Software: Ebbtide`, replace only one that does, and are written whole.

**Test.** `test_the_demo_replaces_no_picture_but_its_own`, `test_the_tutorial_replaces_no_files_but_its_own`.

**Cost.** A picture from an earlier release must be removed by hand once.
