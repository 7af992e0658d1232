# Four more tables that were misread or refused

**Seen.** `Water level below datum`, with no unit in the title, kept its sign. `Water level below Lock 7 (m)` was refused.
`lat (dd.mm)` was read as decimal degrees. One `datum` was taken from each row in that row's own unit.

**Found by** a tester of the clients.

**Cause.** The pattern for falling levels needed a unit, and that for sites allowed no number or state. `mm` was a known word in a
position's heading. Units were compared between tables, and not within one.

**Fix.** A title that ends in something that levels are measured from needs no unit. A lock may have a number, and a dam a state.
The other two are refused.

**Wrong guess.** The first fix took any words after a dam's comma for a state, and a second tester showed that `below weir, from crest (m)`
then kept its sign. It is one word now.

**Test.** The last four in `python/tests/test_gauge_sources.py`.

**Cost.** None.

**Later.** `Water level below RH2000` kept its sign, since titles had a list of datums of their own. They now use the common one too. Any other abbreviation
in that place is refused, with a message that allows for both meanings. A tester of the fix found that this refused places too. `WWTP` is now known to be one.
`Stage below I95` still needs another title, since it has the form of the Finnish datum `N60`, and passing both would lose a sign in silence.

**No fix for the rest.** With no unit, an unknown zero whose name is spelt out reads just as the town in `Water level below Teddington` does.
