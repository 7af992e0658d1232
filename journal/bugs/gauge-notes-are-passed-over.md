# Notes that count downwards were passed over

**Found by** an independent test of how data is read.

**How it showed.** A well's levels `under surface`, or the same in German or French, were read as rising.

**Cause.** The words that raise this doubt were few, and English.

**Fix.** The list has the words of ten more languages. No list covers all.

**Test.** `test_a_note_may_count_downwards_in_other_words` in python/tests/test_gauge_verticals.py.

**Cost.** A title with such a word in a place's name needs `positive`.
