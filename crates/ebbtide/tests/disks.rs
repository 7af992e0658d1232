//! A plan keeps to the room of each machine's disk.

use ebbtide::{Aim, Arrays, Grid, GridOptions, Problem, add_misfit, input, time_loop};
use ebbtide_protocol::orders::Room;
use ebbtide_protocol::{Capacity, Layout, Result, Vectors};
use ebbtide_runtime::{CompiledJob, DiskSpace, Goal, Options, Plan};

const MIB: u64 = 1 << 20;
const STEPS: u64 = 300_000;
/// What any disk must keep free.
const SPARED: u64 = 512 * MIB;

fn options() -> Options {
    let goal = Goal::Gradient { wrt: vec!["start".into()] };
    Options { goal, rank_bytes: Some(40 * MIB), ..Options::default() }
}

/// For a model of one rank, and so one block, that keeps to two repeats only with a disk.
fn plan(room: &Room) -> Result<Plan> {
    let inputs = Arrays::default().with("start", &[256, 256], vec![0.5; 256 * 256]);
    let problem = Problem::trace_for(Aim::Both, 1, inputs, |comm| {
        let grid = Grid::new(comm, [256, 256], GridOptions::default());
        let step = |t, _| t * grid.at(grid.exchange(&[t])[0], 0, 1).cos();
        add_misfit(time_loop(STEPS, grid.read(&input("start")), step));
    });
    let job = CompiledJob::new(&problem.unwrap().program, &room.options.goal, true).unwrap();
    ebbtide_worker::fit(room, &job.summary).map(|job| job.plan)
}

fn room(memory_bytes: u64, free: &[u64], is_in_memory: bool) -> Room {
    let machines = vec![Capacity { cores: 1, memory_bytes, vectors: Vectors::Sse2 }; free.len()];
    let disks = free.iter().map(|&free_bytes| DiskSpace { free_bytes, is_in_memory }).collect();
    Room { disks, ..Room::new(&options(), &Layout::default(), 1, &machines) }
}

#[test]
fn a_block_counts_only_on_its_own_machines_disk() {
    let wanted = plan(&room(1 << 30, &[1 << 40], false)).unwrap().disk_snapshot_bytes;
    let free = SPARED + wanted / 2;
    let alone = plan(&room(1 << 30, &[free], false)).unwrap();
    assert!((1..=wanted / 2).contains(&alone.disk_snapshot_bytes), "{alone}");
    let beside = plan(&room(1 << 30, &[free, 1 << 40, 1 << 40], false)).unwrap();
    assert_eq!(beside.disk_snapshot_bytes, alone.disk_snapshot_bytes);
}

#[test]
fn a_job_that_is_under_way_makes_do_with_the_room_that_is_left() {
    let cramped = room(1 << 30, &[SPARED + 2 * MIB], false);
    assert!(plan(&cramped).unwrap_err().to_string().contains("too little room"));
    let resumed = plan(&Room { is_under_way: true, ..cramped }).unwrap();
    assert!(resumed.disk_snapshot_bytes <= 2 * MIB && resumed.recomputed_steps > 2 * STEPS);
    assert_eq!(resumed.max_recompute, 2.0, "its result warns of that");
}

#[test]
fn and_with_no_budget_it_takes_the_memory_that_keeps_its_repeats_few() {
    let mut cramped = Room { is_under_way: true, ..room(40 * MIB, &[SPARED], false) };
    cramped.options.rank_bytes = None;
    let resumed = plan(&cramped).unwrap();
    assert!((2 * STEPS..5 * STEPS).contains(&resumed.recomputed_steps), "{resumed}");
}

#[test]
fn a_folder_in_memory_has_only_what_the_ranks_leave() {
    let taken = |is_in_memory| {
        let plan = plan(&room(100 * MIB, &[1 << 40], is_in_memory)).unwrap();
        plan.total_bytes + plan.disk_snapshot_bytes
    };
    assert!(taken(false) > 100 * MIB && taken(true) <= 100 * MIB);
}

#[test]
fn what_was_heard_of_the_other_disks_is_brought_up_to_date() {
    let disk = |free_bytes| DiskSpace { free_bytes, is_in_memory: false };
    // The first has had 30 freed since. The third is new, and the last has not been heard from.
    let room =
        room(1 << 30, &[0; 5], false).with_disks(disk(100), &[70, 10, 100, 500, 0].map(disk));
    assert_eq!(room.disks, [100, 40, 100, 500, 100].map(disk));
}
