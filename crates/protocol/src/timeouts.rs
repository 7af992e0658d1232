//! How long each part of a cluster waits for another, and why. The compiler checks the orderings
//! that they rely on, which are listed at the end.
//!
//! The store and the links between workers know nothing of a cluster, and pace themselves.
//! A large cluster spaces its heartbeats by its [slack](crate::scaling::slack), but notices a loss as soon.

use std::time::Duration;

/// The leader counts time in ticks that it has lived through, so that its own pause, or a jump of
/// its clock, does not make everyone else look dead.
pub type Ticks = u64;
pub const TICK: Duration = ms(100);

// Raft.

/// Between the leader's calls to the other controllers.
pub const RAFT_HEARTBEAT: Duration = ms(250);
/// Long enough that a leader whose every core computes is not taken for a dead one.
pub const ELECTION_MIN: Duration = secs(1);
/// Candidates draw their time up to this, so that they seldom stand together.
pub const ELECTION_MAX: Duration = secs(2);
/// Controllers that have found their leader silent stand one after another, so far apart.
pub const CANDIDATES_APART: Duration = ms(200);
/// A follower syncs before it answers, which on a slow disk takes many heartbeats.
pub const RAFT_REPLY_PATIENCE: Duration = secs(3);
/// For a follower to take in more of the whole ledger, or to store it.
pub const SNAPSHOT_PATIENCE: Duration = secs(30);
/// How long a new voter may take to copy the ledger.
pub const LEARNER_PATIENCE: Duration = secs(30);
/// In a large cluster, between the rounds that confirm the lead. Requests that come meanwhile share one.
pub const ROUND_INTERVAL: Duration = ms(25);
/// How long the leader waits for a majority.
pub const QUORUM_PATIENCE: Duration = secs(5);
/// How long a restarted node waits for every controller, before it settles for most of them.
pub const REJOIN_GRACE: Duration = secs(3);
/// Between a starting controller's surveys of the others. It delays a new cluster's first leader.
pub const SURVEY_INTERVAL: Duration = ms(100);
/// Between the calls that tell a first controller, which may have been wiped, that its cluster exists.
pub const GREETING_INTERVAL: Duration = ms(500);
/// They begin when a node has had no answer to a heartbeat for this long, before that has failed.
pub const GREETING_SILENCE: Duration = ms(1300);
/// How long a first controller listens for such a call before it founds a cluster.
pub const FOUNDING_GRACE: Duration = secs(2);
/// For each node in a survey. The answer needs no disk.
pub const SURVEY_PATIENCE: Duration = secs(1);
/// How long a Raft log may stay unreadable before it counts as damaged. A lone controller's queue
/// is worth the wait.
pub const LOG_PATIENCE: Duration = secs(20);

// Heartbeats, and finding the leader.

/// How long the leader may sit on a heartbeat that it has no news for.
pub const IDLE_HOLD: Duration = secs(1);
/// Shorter, because a lead's heartbeat carries its job's progress.
pub const LEADING_HOLD: Duration = ms(200);
/// In a large cluster, changes of the members are gathered for this long before nodes are told.
pub const ROSTER_CALM: Duration = ms(750);
/// Besides the hold, for the answer to a heartbeat. Then the node looks for another leader.
pub const LEADER_PATIENCE: Duration = ms(1500);
/// How long a request waits for there to be a leader, and for its answer.
pub const ELECTION_PATIENCE: Duration = secs(6);
/// They start short, because a cluster of one has its leader within milliseconds.
pub const RETRY_PAUSES: (Duration, Duration) = (ms(2), ms(200));
/// How long controllers hold the calls of a node that has no leader, which then asks them again.
pub const LEADER_SEARCH: Duration = ms(750);
/// How long a large cluster's controllers hold the calls that ask whether they lead.
pub const LINK_INTERVAL: Duration = secs(15);
/// How long a node that has only just started makes a request wait.
pub const JOIN_PATIENCE: Duration = secs(6);

// Serving results with no leader.

/// From when a node sends a heartbeat that is answered, no removal or revocation is called done for
/// this long unless the node has heard of it.
pub const LEASE: Duration = secs(5);
/// A leader that has had no majority for this long allows for leases having been renewed.
pub const LEAD_BROKEN: Duration = secs(2);
/// After machines have gone, the leader allows for leases of the former slack for this long.
pub const SLACK_REMEMBERED: Duration = mins(2);
/// Between a node's looks at the controllers, while it has a lease and no leader.
pub const LEASE_RENEWAL: Duration = ms(250);

// Giving up on a node.

/// A node whose heartbeat is this late is probed, to see whether its port is closed.
pub const LATE: Ticks = ticks(ms(200));
/// Between a node's calls to its neighbours, in a large cluster.
pub const PING_INTERVAL: Duration = ms(500);
/// When it tells the leader that one has not answered, its last answer is this old.
pub const MISSED: Ticks = 2 * ticks(PING_INTERVAL);
/// That hint lapses after this long, unless it is repeated.
pub const HINT_KEPT: Ticks = 3 * ticks(PING_INTERVAL);
/// After such a loss, the longest that jobs wait for every node to be heard from or missed, so that
/// one recovery does for all that went together.
pub const LOSSES_GATHERED: Ticks = ticks(secs(3));
/// A closed port answers at once, and the next round of probes must not be held up.
pub const PROBE_PATIENCE: Duration = ms(300);
/// A late node that answers no probe for this long is given up on at once, if a spare can take its
/// work: the recovery then costs about as much as the rest of the wait would.
pub const UNANSWERED: Ticks = ticks(ms(1200));
/// With no spare, a false alarm also costs a job that machine's work for about this long. So the
/// node gets its part of this time besides.
pub const REGROWTH: Ticks = ticks(secs(10));
/// A node that is silent for this long is given no new work,
pub const DOUBTFUL: Ticks = ticks(secs(2));
/// after this long loses what it has,
pub const DOWN: Ticks = ticks(secs(4));
/// and after this long loses its vote.
pub const REPLACED: Ticks = ticks(secs(15));
/// Once a node has been given up on too soon, all get the full time for this long.
pub const WARY: Ticks = ticks(mins(10));

/// Between a node's trial writes to its disk. Two errors on end make it count as failing,
pub const DISK_PROBE_INTERVAL: Duration = secs(2);
/// and so does a write that takes this long, though it waits for no sync.
pub const DISK_PATIENCE: Duration = secs(15);

// A leader that steps aside.

/// For a controller's call to a node that the leader does not hear, which may need a handshake.
pub const REACH_PATIENCE: Duration = ms(600);
/// Besides that, for its answer to the leader.
pub const OPINION_PATIENCE: Duration = ms(200);
/// No entry is applied while a snapshot is awaited. One that the disk takes longer over is put off.
pub const SNAPSHOT_AWAITED: Duration = ms(500);
/// A log that takes this long to write holds the queue up,
pub const SLOW_WRITE: Duration = ms(50);
/// and its leader looks for a faster one for this long before it believes in it.
pub const SLOWNESS_DOUBTED: Duration = secs(2);
/// A log's writes say how fast its disk is for this long.
pub const WRITES_REMEMBERED: Duration = secs(30);
/// A leader whose node gets nothing done for this long, while its Raft runs, lets another be elected.
pub const STALL_BORNE: Duration = secs(5);
/// A controller that has stepped aside is not soon asked to lead again for a slight gain.
pub const STEPPED_ASIDE: Duration = mins(1);

// Jobs that wait.

/// A job that needs a client is paused when none has asked after it for this long.
pub const UNATTENDED: Ticks = ticks(secs(5));
/// How long an upgrade waits for machines that are down, and a job for one that has its build.
pub const BUILD_AWAITED: Ticks = ticks(secs(300));
/// How long a job that names its number of machines waits for them to come up,
pub const MACHINES_AWAITED: Ticks = ticks(secs(10));
/// and its submission for them to join the cluster.
pub const JOINING_AWAITED: Duration = secs(10);
/// A calibration must repeat no gradient, so its search waits for the holders of its state for as long
/// as it has run, within these bounds.
pub const STATE_AWAITED: (Ticks, Ticks) = (ticks(mins(2)), ticks(mins(30)));
/// Between a job's searches for inputs whose holders are down, while the members stay as they are.
pub const INPUTS_SOUGHT: Ticks = ticks(secs(20));
/// A search that has run for so long has read its state, and waits afresh for the next absence.
pub const RESUMED: Ticks = ticks(secs(2));
/// How long a job shuns a machine or a link. Each time that it has gone back doubles this.
pub const SHUNNED: Ticks = ticks(mins(1));
/// Between the attempts of a job that keeps being interrupted.
pub const LONGEST_BACKOFF: Ticks = ticks(secs(3));
/// The least and the most that a job pauses, once kills for lack of memory have become a habit.
pub const MEMORY_AWAITED: (Ticks, Ticks) = (ticks(secs(10)), ticks(mins(5)));
/// A job that has no checkpoint, and goes on finding disks full for this long, is too large for them.
pub const ROOM_AWAITED: Ticks = ticks(mins(30));

// Sharing the machines.

/// A user who holds no cores has jobs of those who hold too many make way after this long,
pub const PROMPT: Ticks = ticks(secs(2));
/// if they have run for so long.
pub const SETTLED: Ticks = ticks(secs(20));
/// How long a user's first job may be passed.
pub const OVERDUE: Ticks = ticks(secs(30));
/// A job that has run for less makes way for no other user, since each move costs it some seconds.
pub const UNDISTURBED: Ticks = ticks(mins(2));
/// No machines are held on the word of a job that was asked to make way so long ago, and still runs.
pub const MOVE_AWAITED: Ticks = ticks(mins(1));
/// The least and the most that work waits before it asks for a turn that it has given up.
pub const RESTS: (Ticks, Ticks) = (ticks(mins(2)), ticks(mins(16)));
/// A job that is to make way, and ends no step in this time, does so without a checkpoint. Each time
/// that it has done so doubles this, so that it gets through in the end.
pub const STEP_AWAITED: Duration = secs(20);
/// A saved job's seats are kept for the next of its line for a tenth of its time, within these bounds.
pub const SEATS_KEPT: (Ticks, Ticks) = (ticks(secs(1)), ticks(secs(30)));
/// A job is small if one core is foreseen to do it in this time.
pub const SMALL_WORK: Duration = mins(1);
/// One that takes less than this finds room in the express lane when those have filled it.
pub const TINY_WORK: Duration = secs(5);
/// One that is still in the express lane after this long was misjudged, and joins the queue.
pub const EXPRESS_STAY: Ticks = ticks(mins(2));
/// How long a new leader lets small jobs wait for the nodes to find it.
pub const GATHERING: Ticks = ticks(ms(500));
/// Between the leader's searches for running jobs that could have more cores, which take time.
pub const GROWTH_INTERVAL: Ticks = ticks(secs(1));
/// No job moves onto a machine until it has been up for this long for each earlier time that it came,
pub const PROBATION: Ticks = ticks(secs(5));
/// of those within this time.
pub const RETURNS_REMEMBERED: Ticks = ticks(mins(5));
/// About what a move costs a job, with the snapshots that it must make again.
pub const MOVE_COST: Ticks = ticks(secs(5));
/// What a user held this long ago counts half.
pub const HALF_LIFE: Ticks = ticks(mins(10));
/// How long the times that a job took correct the forecasts of later ones.
pub const EXPERIENCE_KEPT: Ticks = ticks(hours(6));

// An epoch.

/// How long a node waits for the leader to tell it of an epoch that its lead already speaks of.
pub const NEWS_PATIENCE: Duration = secs(5);
/// Between a node's reports to its epoch's lead, while only its progress changes.
pub const REPORT_INTERVAL: Duration = ms(200);
/// Longer than the leader takes to notice a dead node, so that this catches only cuts.
pub const REPORT_PATIENCE: Duration = secs(6);
/// Besides that, for each node that passes a task on.
pub const RELAY_PATIENCE: Duration = secs(1);
/// How long the leader holds a blame back, to find out whether the accused node is lost.
pub const BLAME_DOUBTED: Duration = secs(5);
/// For the ends of a cut link to call all the other nodes.
pub const CUT_SURVEY: Duration = ms(1200);
/// Tasks move data, and may take long. A node that is gone fails its reports much sooner.
pub const TASK_PATIENCE: Duration = mins(15);
/// How long a seat holds the lead's call for a checkpoint. A step may take any time, so it is asked again.
pub const CAPTURE_HOLD: Duration = mins(1);
/// How long after a link has failed its cause may still show itself.
pub const LINK_CAUSE_AWAITED: Duration = ms(400);
/// For a node to say whether it has a compiler, which it runs to find out.
pub const COMPILER_QUERY_PATIENCE: Duration = secs(10);
/// For a job to be compiled and planned, at its first try.
pub const PREPARING_PATIENCE: Duration = mins(15);
/// For planning a job as it is submitted. After that it is queued unplanned.
pub const SCREENING_PATIENCE: Duration = secs(12);
/// A job that is over sooner is not worth a second node that could lead it.
pub const STANDBY_AFTER: Duration = secs(2);
/// Time for the workers' pulses to stop saying that a checkpoint is due.
pub const CHECKPOINT_SETTLING: Duration = secs(1);
/// The machines' paces are compared over this long, which evens out a moment's load.
pub const STRAGGLER_WINDOW: Duration = secs(5);
/// A link that takes longer over a trial counts as taking this long.
pub const LINK_TRIAL: Duration = secs(1);
/// Between the lead's notes of how long each machine has worked, and how far it has come.
pub const SPEED_INTERVAL: Duration = ms(500);
/// For how long speeds must call for a new deal before a job moves. It is short while a move is
/// cheap, and the job has made none.
pub const SPEEDS_WATCHED: (Duration, Duration) = (secs(2), mins(2));
/// The stretch at a job's end by which its machines are rated for the next.
pub const SPEEDS_AVERAGED: Duration = secs(30);
/// Then a machine counts as a usual one again, or one that was slow once might never be tried.
pub const SPEED_KEPT: Duration = mins(15);
/// A job that has been interrupted this often on average expects more of it.
pub const FAULTS_FREQUENT: Duration = secs(20);
/// About what a last checkpoint and the start of the next epoch take.
pub const RESTART: Duration = ms(1500);
/// Time for every node to delete the checkpoints that a full disk has made a job shed.
pub const SHEDDING: Duration = secs(5);
/// A result that has found no room by then is dropped, so that other jobs can have its cores.
pub const SAVING_PATIENCE: Duration = mins(5);
/// How long the payloads that a node has kept for a job wait for its next epoch.
pub const PAYLOADS_KEPT: Duration = secs(30);
/// How long a node's copy of an input outlasts its epoch, in case the job or its series goes on.
pub const INPUTS_KEPT: Duration = secs(10);
/// The same for a streamed input, which takes long to fetch, while the disk has room to spare.
pub const STREAMS_KEPT: Duration = mins(10);
/// Time for a disk to free such copies.
pub const COPIES_DROPPED: Duration = secs(1);

// Workers.

/// Between a worker's signs of life, which carry its progress.
pub const PULSE_INTERVAL: Duration = ms(200);
/// A worker that sends nothing for this many seconds of its node's own life has hung.
pub const WORKER_SILENCE: Duration = secs(6);
/// A link that is silent between workers for this long, or takes none of a bulk request, has been cut.
pub const LINK_STALL: Duration = secs(8);
/// For a worker whose socket has closed to end, and so show how.
pub const DEATH_AWAITED: Duration = secs(5);

// The store, and saved results.

/// A chunk may queue behind many others, on the link and on the disk. For a write this counts from
/// when its node last took more in.
pub const SHELF_PATIENCE: Duration = secs(30);
/// A node that has waited so long for its disk says so, just before its caller gives up.
pub const DISK_HUNG: Duration = ms(29_500);
/// A long reading of an upload's copies holds for this long, so that the client's next try finds it done.
pub const PROOF_KEPT: Duration = mins(10);
/// A compiled job whose holders are silent for this long is made again.
pub const COMPILED_SILENCE: Duration = secs(2);
/// Between a node's questions about which of its blobs are still wanted.
pub const UPKEEP_INTERVAL: Duration = secs(2);
/// Between a node's writes of what it knows of the cluster, while that changes.
pub const RECORD_INTERVAL: Duration = ms(500);
/// Time for the leader's latest news to arrive, or for a disk to recover.
pub const REVOCATION_RETRY: Duration = secs(1);
/// Between the leader's looks for receipts to file or to remove.
pub const ARCHIVE_INTERVAL: Duration = secs(1);
/// A user is not kept waiting for longer by a search for a result's copies.
pub const SEARCH_PATIENCE: Duration = secs(2);
/// Between searches for the results that are missing.
pub const SEARCH_INTERVAL: Duration = secs(5);
/// All results at hand are looked for when the members change, and this often besides.
pub const AUDIT_INTERVAL: Duration = hours(1);
/// How long machines that are down may take to come back with a result.
pub const RESULT_AWAITED: Duration = mins(5);
/// The next leader's time goes on from the last command, so an idle one writes this often while the
/// holders of results are awaited.
pub const ABSENCE_NOTED: Duration = secs(5);
/// The longest between two commands that have the ledger forget what is old.
pub const EXPIRY_INTERVAL: Duration = mins(10);
/// Uploads whose job has not come by then make way, if their user's quota has no room for the next.
pub const UPLOADS_AWAITED: Duration = secs(30);
/// With too few clocks to outvote a wrong one, a jump forward is believed once it has lasted so
/// long.
pub const JUMP_DOUBTED: Duration = mins(1);

// What the ledger forgets. A later release applies the same log, so these must not change.

/// After their last use, so that a user's next job need not send them again.
pub const UPLOADS_KEPT: Duration = hours(1);
/// How long the next job of a series may take to come and have the last one's turn and machines.
pub const PREDECESSORS_KEPT: Duration = mins(10);
/// With their checkpoints, in case they are submitted again.
pub const STOPPED_JOBS_KEPT: Duration = hours(7 * 24);
/// For a member that cannot lapse sooner. After this, what only that machine holds counts as lost.
pub const ABSENT_MEMBERS_KEPT: Duration = hours(24);
/// The least for which a removal is remembered, however many follow it.
pub const BURIALS_KEPT: Duration = hours(2 * 24);

// Connections and clients.

/// For a connection and its TLS handshake, with a node that a thousand others call at once.
pub const HANDSHAKE_PATIENCE: Duration = secs(10);
/// A shared connection whose packets get nowhere for this long is replaced, since after a cut TCP
/// would pause for as long again. A busy or paused node's system takes them only until its buffer is
/// full, so snapshots go another way.
pub const UNACKNOWLEDGED: Duration = secs(2);
/// While a bulk request is slow to arrive, its sender is told this often that more has.
pub const TRICKLE_TOLD: Duration = ms(250);
/// A caller that takes longer over a large reply no longer keeps others waiting for theirs.
pub const REPLY_TURN: Duration = secs(1);
/// A connection between nodes that brings no request for this long is closed.
pub const IDLE_LIMIT: Duration = mins(10);
/// After a port has failed to accept, most likely for want of file descriptors.
pub const ACCEPT_RETRY: Duration = ms(50);
/// The longest that a request for a job's status is held.
pub const STATUS_HOLD: Duration = secs(2);
/// How long the rest of a refused form is read for, so that its sender gets the answer.
pub const REFUSED_FORM_READ: Duration = secs(1);
/// A client dials the next node as well when one has not answered in this time.
pub const DIAL_STAGGER: Duration = ms(150);
/// A client that has had no answer for this long checks that its node lives, by a handshake,
pub const LIFE_CHECK: Duration = secs(1);
/// and goes to another if that takes this long.
pub const NODE_SILENCE: Duration = ms(1500);
/// A node answers a client within this, besides the time for moving data, even with no leader.
pub const ANSWER_PATIENCE: Duration = secs(20);
/// How long a cluster may be out of a client's reach: long enough for an election,
pub const CLIENT_PATIENCE: Duration = secs(10);
/// and, once it has that client's job, for its machines to boot again.
pub const FOLLOWING_PATIENCE: Duration = mins(30);
/// For a leader after `salvage --for-good`, since the last controllers start again and then elect one.
pub const SALVAGE_PATIENCE: Duration = secs(30);
/// For the next bytes of a request's body, and for a client to take the next of an answer.
pub const TRANSFER_PATIENCE: Duration = secs(60);
/// How long a user's request waits, twice, for a busy leader, before its client must try again.
pub const TURN_PATIENCE: Duration = ms(2500);
/// How long a client goes on offering a job to a cluster whose disks are full.
pub const FULL_DISK_PATIENCE: Duration = secs(45);
/// Between the times that a client shows how its job stands.
pub const WATCH_INTERVAL: Duration = ms(100);
/// Time for `ebbtide web` to pass on to the next node. The page itself tries again, and says so.
pub const PAGE_PATIENCE: Duration = secs(1);

// Starting and stopping a node.

/// For a node in the background to join, or to say why it cannot.
pub const START_PATIENCE: Duration = mins(1);
/// Between a node's looks at its folder, for storage that has come back or a lock that is free.
pub const FOLDER_POLL: Duration = ms(200);
/// For the controller of a shared folder to take a call, before another node takes its place.
pub const TENANT_PATIENCE: Duration = secs(3);
/// Before a node that has failed starts again. A disk that is full may not stay so.
pub const RESTART_PAUSE: Duration = secs(2);
/// Nodes that are told to leave together need each other's disks and votes until the last
/// checkpoint is committed. This is time for the leader to hear from them all.
pub const LEAVING_LINGER: Duration = secs(2);
/// Controllers whose signals come within this time count as stopping together.
pub const STOPPING_TOGETHER: Duration = secs(1);
/// Before the controllers become fewer, those that seem to stay may get their signal too, or be
/// found dead.
pub const SHRINKING_DOUBTED: Duration = secs(3);
/// For a node to hand over its jobs, chunks and vote. Slurm sends SIGKILL 30 s after SIGTERM.
pub const HANDOVER_LIMIT: Duration = secs(25);
/// For a stopping node's threads to come back from the disk.
pub const SHUTDOWN_PATIENCE: Duration = secs(5);
/// For an embedded node to hear what it may delete. Its last client waits meanwhile.
pub const CLEANING_PATIENCE: Duration = secs(1);
/// How long `ebbtide down` waits for nodes before it kills them.
pub const STOP_PATIENCE: Duration = secs(30);
/// A process that is starting or ending holds its folder for a moment without showing it.
pub const OWNER_PATIENCE: Duration = secs(2);
/// Only for an embedded node that hangs. Deleting checkpoints on a shared file system may take many
/// seconds.
pub const EXIT_PATIENCE: Duration = mins(2);

/// Fails the build unless each is shorter than the next.
macro_rules! ascending {
    ($($time:expr),+) => {
        const _: () = assert!(is_ascending(&[$($time),+]), stringify!(out of order: $($time),+));
    };
}

// A controller that is wiped in an instant is greeted before it founds a second cluster.
ascending!(IDLE_HOLD, GREETING_SILENCE, FOUNDING_GRACE.saturating_sub(GREETING_INTERVAL));
// A lost heartbeat starts no election, and a request outlasts one.
ascending!(RAFT_HEARTBEAT.saturating_mul(3), ELECTION_MIN, ELECTION_MAX, ELECTION_PATIENCE);
// A follower that is slow to sync still counts, and the node that asked hears if none does.
ascending!(RAFT_REPLY_PATIENCE, QUORUM_PATIENCE, ELECTION_PATIENCE, CLIENT_PATIENCE);
// A node whose heartbeat the leader holds is never doubted.
ascending!(LEADING_HOLD, sum(IDLE_HOLD, time(LATE)), time(DOUBTFUL), time(DOWN), time(REPLACED));
// One that its neighbours miss has time to show that it is sound.
ascending!(sum(time(MISSED), ROSTER_CALM), time(DOUBTFUL));
// After a loss, there is time to hear from the sound nodes and to miss the rest.
ascending!(sum(time(MISSED), ROSTER_CALM), time(LOSSES_GATHERED));
// One whose leader has died looks for the next before that one gives up on it.
ascending!(sum(IDLE_HOLD, LEADER_PATIENCE), time(DOWN));
// A node has the time to renew its lease, and a removal to outwait one.
ascending!(sum(IDLE_HOLD.saturating_mul(2), LEAD_BROKEN), LEASE, ELECTION_PATIENCE);
// A spare is brought in only after several probes, and saves time.
ascending!(PROBE_PATIENCE.saturating_mul(3), time(UNANSWERED), time(DOWN));
// The other controllers have had their say by the time that a node could be given up on.
ascending!(sum(REACH_PATIENCE, OPINION_PATIENCE), time(UNANSWERED));
// Whoever knows most about a fault speaks first, so that no sound link or machine is blamed.
ascending!(time(DOWN), NEWS_PATIENCE, REPORT_PATIENCE, LINK_STALL, TASK_PATIENCE);
ascending!(sum(CUT_SURVEY, LEADER_PATIENCE).saturating_mul(2), ELECTION_PATIENCE);
ascending!(CAPTURE_HOLD, TASK_PATIENCE);
ascending!(time(DOWN), BLAME_DOUBTED, ELECTION_PATIENCE);
ascending!(PULSE_INTERVAL.saturating_mul(10), WORKER_SILENCE, LINK_STALL);
ascending!(REPORT_INTERVAL, LINK_CAUSE_AWAITED, REPORT_PATIENCE);
// A small job that takes as long as foreseen keeps its place.
ascending!(TINY_WORK, SMALL_WORK, time(EXPRESS_STAY));
// A job that is slow to end a step, or has nearly ended, is still counted on to leave.
ascending!(STEP_AWAITED, time(MOVE_AWAITED));
// A job that makes way has had time to tell how far it has to go.
ascending!(time(PROMPT), STRAGGLER_WINDOW, time(SETTLED), time(OVERDUE), time(UNDISTURBED));
// A worker's news reaches the lead before the next checkpoint is decided on.
ascending!(sum(PULSE_INTERVAL, REPORT_INTERVAL), CHECKPOINT_SETTLING);
// Each half of the shortest watch has news from every worker.
ascending!(sum(PULSE_INTERVAL, REPORT_INTERVAL), SPEED_INTERVAL, SPEEDS_WATCHED.0, SPEEDS_AVERAGED);
// Every node has asked what to delete before a result is written again.
ascending!(UPKEEP_INTERVAL.saturating_mul(2), SHEDDING, SAVING_PATIENCE, time(ROOM_AWAITED));
// A client that is following its job counts as waiting for it, and gets its answer.
ascending!(STATUS_HOLD, time(UNATTENDED));
ascending!(sum(STATUS_HOLD, SEARCH_PATIENCE), ELECTION_PATIENCE);
// A client has left a silent leader by the time that there is another, and its job is still attended.
ascending!(sum(LIFE_CHECK, NODE_SILENCE), sum(ELECTION_MAX, ELECTION_MIN), time(UNATTENDED));
// A client hears what went wrong before it gives up on the node.
ascending!(sum(JOIN_PATIENCE, ELECTION_PATIENCE), ANSWER_PATIENCE);
ascending!(JOINING_AWAITED, SCREENING_PATIENCE);
ascending!(sum(ELECTION_PATIENCE, SCREENING_PATIENCE), ANSWER_PATIENCE);
ascending!(TURN_PATIENCE.saturating_mul(2), ELECTION_PATIENCE);
ascending!(DISK_PATIENCE, sum(DISK_HUNG, TRICKLE_TOLD), SHELF_PATIENCE);
// Uploads outlast a client's attempts to submit them.
ascending!(FOLLOWING_PATIENCE, UPLOADS_KEPT);
// A machine that is remembered has missed no removal, and a result waits for no forgotten one.
ascending!(ABSENCE_NOTED, RESULT_AWAITED, ABSENT_MEMBERS_KEPT, BURIALS_KEPT);
ascending!(LINK_INTERVAL, IDLE_LIMIT);
// A command hears why its node cannot start, and kills none that is handing over.
ascending!(LOG_PATIENCE, START_PATIENCE);
ascending!(time(DOUBTFUL), SHRINKING_DOUBTED, HANDOVER_LIMIT.saturating_sub(LEASE));
ascending!(LEAVING_LINGER, HANDOVER_LIMIT, STOP_PATIENCE, EXIT_PATIENCE);

const fn is_ascending(times: &[Duration]) -> bool {
    match times {
        [first, rest @ ..] if !rest.is_empty() => {
            first.as_nanos() < rest[0].as_nanos() && is_ascending(rest)
        }
        _ => true,
    }
}

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

const fn mins(count: u64) -> Duration {
    Duration::from_mins(count)
}

const fn hours(count: u64) -> Duration {
    Duration::from_hours(count)
}

const fn sum(first: Duration, second: Duration) -> Duration {
    first.saturating_add(second)
}

const fn ticks(time: Duration) -> Ticks {
    (time.as_millis() / TICK.as_millis()) as Ticks
}

const fn time(ticks: Ticks) -> Duration {
    TICK.saturating_mul(ticks as u32)
}
