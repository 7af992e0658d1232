# A new leader that could not write a transcript withheld recent results

**Seen.** With one of three controllers drained and the leader dead, results of the last five minutes could not be fetched.

**Who found it.** A tester, in the first form of the [transcripts](../transcripts.md).

**Cause.** A new leader does not know how far the last one's transcript went, and waited for two copies of its own.

**Fix.** Until it has written one, the leader of several controllers serves results though the writing fails.

**Test.** The scene `one taker`.

**Cost.** Such a result may rest on the controllers' logs alone.
