# Files with no faces were joined across a gap

**What was wrong.** If a row or a column of tiles was left out, `eb.open` joined the rest without a word unless they had MITgcm's faces. Cells that were far apart became neighbours. A missing month of forcing, a missing level and the tiles at a grid's edge passed too.

**The cause.** [The first mending](a-gap-between-tiles.md) knew one sign of a gap, and took all other joins to be whole, since uneven coordinates can be meant.

**The mending.** The burden is reversed, in `files/seams.py`. Each step from one file to the next must be shown to be a step between neighbours: by a shared cell or face, by bounds that meet, or by being no longer than the steps beside it. Tiles that state their grid's size must fill it. `allow_gaps=True` settles the rest.

Time has a milder rule, which refuses only a broken beat. Each record bears its date, and the strict rule would refuse every list of observations. At first the beat was the shortest step, and one long step within a file ended the check. So one lost day hid a missing month, and the short last step of a year refused whole eight-day means. The beat is now the lower quartile of the steps, and a tenth of those within the files may be long.

**Tests.** `test_a_missing_file_is_refused_until_it_is_allowed`, `test_uneven_files_must_show_that_they_meet` and `test_tiles_must_fill_the_grid_that_they_state`.

**Cost.** Tiles of a sharply stretched grid with only their centres, and uneven levels in a file each, need the word.

**What is left.** The files hold no sign of a gap in irregular times, of gaps that leave even steps, or of a missing first or last file if they state no size.
