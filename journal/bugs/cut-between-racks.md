# A cut between two racks was found one machine at a time

**Seen.** Two of three zones lost their link, and both still reached the leader. A job on 36 machines took
no step for up to two minutes, and had a recovery for each machine of a zone.

**Who found it.** An independent check of clients' records under faults.

**Cause.** An epoch blames one pair, and the next left out one of the two. A job also remembered only 64
blames, so it could never have got past a larger cut.

**Fix.** Before it logs a blame, the leader has both ends call all the other nodes. Those that only one
end misses are the other's side, and the job shuns the smaller side. A machine that cannot fetch its data
takes its own side with it. Past 64 blames, only repeated ones are forgotten.

Going by zones would have needed no calls, but racks need not be named. Having every seat call every
other would take a million calls on a thousand machines.

**Test.** The scene `cut racks`, and `a_job_forgets_no_machine_that_it_shuns`.

**Cost.** A wide cut delays its one recovery by 1.2 s. The log has a new report.

**Workers' ports.** A firewall that stopped only those was still found pair by pair, since the nodes
answered. Both ends now also connect to one of the epoch's workers on each machine. The scene is
`walled racks`, and no real firewall was tried. A spare has no worker, so it is found by the next epoch.
