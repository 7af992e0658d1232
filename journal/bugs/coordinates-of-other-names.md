# Coordinates with another name than their axis were ignored

**Seen.** A falling `y(ny)` ran mirrored, and a tide on `time(obs)` was taken step by step whatever
its times.

**Found by.** A tester of the clients.

**Cause.** Only a variable with its axis's name, or a latitude or longitude, counted as its
coordinate.

**Fix.** A variable that CF or its name marks as time, y or x places an axis that has no real
coordinate of its own. A bare `x(n)` may be the unknowns of a model, and stations have positions
too, so those are left alone. The coastal model checks a 2-D or plain `y` and `x`, and any times
along its tide. That is a new question in a program, so saved ones keep their answers.

**Test.** `python/tests/test_layouts.py`.

**Cost.** An array such as `(depth, cast)` with `time(cast)` now has time first. An even series in
shuffled order needs `sortby`.
