# Error bars were deaf to Ctrl-C

**Seen.** The first use of `posterior.std` ran on for 42 s after the signal.

**Cause.** All the probes ran in one native call.

**Fix.** It looks for signals between batches of probes, as does the measuring of a smoothed prior.

**Test.** `test_a_signal_stops_the_probing_of_a_large_smoothed_field`.

**Cost.** Not measured.

**Found by.** An independent test of calibrations and their error bars.
