//! No restore or merger shortens the life of a result, and a later limit does.

use super::lab::Lab;
use super::mergers::{HOUR_S, commit, idle_for_two_hours, save, take_in, take_in_as};
use super::restores::{allow, new_cluster, restore};
use crate::ledger::*;
use ebbtide_comm::testing::Dice;
use ebbtide_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

fn retention(keep_s: u64) -> Allowance {
    Allowance { keep_s: Some(keep_s), ..Allowance::default() }
}

#[test]
fn a_restored_retention_takes_no_result_that_was_there_until_the_operator_sets_it() {
    let (mut other, mut ours, mut next) = (new_cluster(5), new_cluster(1), new_cluster(6));
    allow(&mut other, 5, None, retention(HOUR_S));
    let earlier = save(&mut ours, Some(1), 1);
    restore(&mut ours, 1, &other);
    let later = save(&mut ours, Some(1), 2);
    commit(&mut ours, 1, 1, Command::Mend(earlier));
    restore(&mut next, 6, &ours);
    for mut ledger in [ours, next] {
        idle_for_two_hours(&mut ledger);
        assert_eq!([earlier, later].map(|job| ledger.saved.contains_key(&job)), [true, false]);
        allow(&mut ledger, 1, None, retention(HOUR_S));
        idle_for_two_hours(&mut ledger);
        assert!(ledger.saved.is_empty());
    }
}

/// The default retention, and Ada's own.
type Retentions = [Option<u64>; 2];

/// A new cluster that is given a release's backups, each with its era and stamp.
fn restored_from(backups: &[(Era, Stamp, Retentions)]) -> Ledger {
    let mut ledger = new_cluster(1);
    for &(era, stamp, retentions) in backups {
        let mut old = Lab::new(1, 8);
        for (user, keep_s) in [None, Some("ada")].into_iter().zip(retentions) {
            let allowance = Allowance { keep_s, ..Allowance::default() };
            let change = Change::Allow { user: user.map(Into::into), allowance, reset: false };
            old.change("admin", change).unwrap();
        }
        let rights = old.ledger.rights().or_as_of(Moment { era, stamp });
        commit(&mut ledger, 1, 1, Command::MergeRights(rights, Vec::new()));
    }
    ledger
}

/// The same for two with a restart between them, in each order.
fn restored_in_both_orders(earlier: Retentions, later: Retentions) -> [Ledger; 2] {
    let (earlier, later) = ((5, 5, earlier), (6, 6, later));
    [[earlier, later], [later, earlier]].map(|backups| restored_from(&backups))
}

#[test]
fn a_releases_backup_from_before_a_retention_costs_no_result() {
    for mut ledger in restored_in_both_orders([None, None], [Some(15), Some(24 * HOUR_S)]) {
        let job = save(&mut ledger, Some(1), 1);
        allow(&mut ledger, 1, None, retention(15));
        idle_for_two_hours(&mut ledger);
        assert!(ledger.saved.contains_key(&job));
    }
}

#[test]
fn a_retention_that_a_release_has_reset_does_not_come_back_with_an_earlier_backup() {
    for ledger in restored_in_both_orders([None, Some(HOUR_S)], [None, None]) {
        assert_eq!(ledger.terms("ada").keep_s, None, "the retention came back");
    }
}

fn all_retentions() -> Vec<Retentions> {
    let with = |default| [None, Some(5), Some(20), Some(40)].map(|own| [default, own]);
    [None, Some(10), Some(30)].map(with).concat()
}

#[test]
fn no_two_backups_of_a_release_keep_less_than_the_later() {
    for later @ [default, own] in all_retentions() {
        assert_eq!(restored_from(&[(5, 5, later)]).terms("ada").keep_s, own.or(default));
        for earlier in all_retentions() {
            for mut ledger in restored_in_both_orders(earlier, later) {
                for _ in 0..2 {
                    let [kept, meant] = [ledger.terms("ada").keep_s, own.or(default)]
                        .map(|keep_s| keep_s.unwrap_or(u64::MAX));
                    assert!(kept >= meant, "{earlier:?}, and then {later:?}");
                    allow(&mut ledger, 1, None, retention(default.unwrap_or(u64::MAX)));
                }
            }
        }
    }
}

#[test]
fn a_backup_from_before_a_retention_does_not_erase_it() {
    let mut later = new_cluster(5);
    let earlier = later.clone();
    allow(&mut later, 6, Some("ada"), retention(HOUR_S));
    for backups in [[&earlier, &later], [&later, &earlier]] {
        let mut ours = new_cluster(1);
        backups.into_iter().for_each(|backup| restore(&mut ours, 1, backup));
        assert_eq!(ours.terms("ada").keep_s, Some(HOUR_S), "the retention was lifted");
    }
}

#[test]
fn a_retention_that_a_release_has_reset_after_a_restore_does_not_come_back() {
    let (mut backup, mut ours) = (new_cluster(5), new_cluster(1));
    allow(&mut backup, 5, Some("ada"), retention(HOUR_S));
    ours.edition = Edition::First;
    commit(&mut ours, 1, 1, Command::RestoreRights(backup.rights()));
    assert_eq!(ours.terms("ada").keep_s, Some(HOUR_S));
    limit(&mut ours, 1, Some("ada"), None);
    ours.edition = Edition::default();
    let mut next = new_cluster(2);
    restore(&mut next, 2, &ours);
    for mut ledger in [ours, next] {
        restore(&mut ledger, 1, &backup);
        assert_eq!(ledger.terms("ada").keep_s, None);
    }
}

#[test]
fn a_releases_log_orders_retentions_as_it_did() {
    let mut backups = vec![new_cluster(5)];
    for keep_s in [40, 20] {
        backups.push(backups[backups.len() - 1].clone());
        allow(backups.last_mut().unwrap(), 5, None, retention(keep_s));
    }
    let kept = [Edition::Second, Edition::Third].map(|edition| {
        let mut ours = new_cluster(1);
        ours.edition = edition;
        backups.iter().for_each(|backup| restore(&mut ours, 1, backup));
        ours.terms("ada").keep_s
    });
    assert_eq!(kept, [Some(20), Some(40)]);
}

#[test]
fn nor_do_three_backups_keep_less_than_the_last() {
    let [first, second, last] = [(5, 5, 40), (5, 6, 20), (6, 7, 30)]
        .map(|(era, stamp, keep_s)| (era, stamp, [None, Some(keep_s)]));
    let kept = restored_from(&[last, first, second]).terms("ada").keep_s;
    assert!(kept.is_none_or(|keep_s| keep_s >= 30), "the retention is too short");
}

#[test]
fn a_second_clusters_results_do_not_get_the_retention_of_the_first() {
    let (mut first, mut second, mut ours) = (new_cluster(5), new_cluster(6), new_cluster(1));
    allow(&mut first, 5, None, retention(HOUR_S));
    let job = save(&mut second, Some(6), 1);
    restore(&mut ours, 1, &first);
    restore(&mut ours, 1, &second);
    assert!(ours.saved.contains_key(&job));
    idle_for_two_hours(&mut ours);
    assert!(ours.saved.contains_key(&job), "the other's retention took it");
    allow(&mut ours, 1, None, retention(HOUR_S));
    idle_for_two_hours(&mut ours);
    assert!(ours.saved.is_empty());
}

#[test]
fn only_a_limit_after_the_restore_shortens_a_restored_results_life() {
    // Whose retention the operator sets, whether after the restore, and whether the result then goes.
    let (ada, bob) = (Some("ada"), Some("bob"));
    for (set, is_later, goes) in [
        (None, false, false),
        (ada, false, false),
        (None, true, true),
        (ada, true, true),
        (bob, true, false),
    ] {
        let (mut backup, mut ours) = (new_cluster(6), new_cluster(1));
        let job = save(&mut backup, Some(6), 1);
        allow(&mut ours, 1, set, retention(HOUR_S));
        restore(&mut ours, 1, &backup);
        if is_later {
            allow(&mut ours, 1, set, retention(HOUR_S));
        }
        idle_for_two_hours(&mut ours);
        assert_eq!(ours.saved.contains_key(&job), !goes, "{set:?}, {is_later}");
    }
}

#[test]
fn nor_does_a_result_that_both_backups_have_get_the_shorter_retention() {
    let (mut first, mut second, mut ours) = (new_cluster(5), new_cluster(6), new_cluster(1));
    allow(&mut first, 5, None, retention(HOUR_S));
    let job = save(&mut first, Some(5), 1);
    assert_eq!(save(&mut second, Some(6), 1), job);
    restore(&mut ours, 1, &first);
    restore(&mut ours, 1, &second);
    idle_for_two_hours(&mut ours);
    assert!(ours.saved.contains_key(&job), "the other's retention took it");
}

/// With no retention, it is a reset.
fn limit(ledger: &mut Ledger, era: Era, user: Option<&str>, keep_s: Option<u64>) {
    let (user, allowance) = (user.map(Into::into), Allowance { keep_s, ..Allowance::default() });
    let change = Change::Allow { user, allowance, reset: keep_s.is_none() };
    commit(ledger, era, 1, Command::Change("admin".into(), change, None));
}

#[test]
fn a_limit_survives_a_merger_and_takes_only_the_results_that_it_knew() {
    for is_limit_ours in [false, true] {
        let (mut backup, mut limited) = (new_cluster(5), new_cluster(1));
        let restored = save(&mut backup, Some(5), 1);
        restore(&mut limited, 1, &backup);
        let mut other = limited.clone();
        let unknown = save(&mut other, Some(2), 2);
        limit(&mut limited, 3, None, Some(HOUR_S));
        let (mut ours, theirs) = if is_limit_ours { (limited, other) } else { (other, limited) };
        take_in(&mut ours, &theirs);
        idle_for_two_hours(&mut ours);
        assert_eq!([restored, unknown].map(|job| ours.saved.contains_key(&job)), [false, true]);
        limit(&mut ours, 1, None, Some(HOUR_S));
        idle_for_two_hours(&mut ours);
        assert!(ours.saved.is_empty());
    }
}

#[test]
fn a_page_that_is_lost_during_a_merger_keeps_its_retention() {
    let mut ours = new_cluster(1);
    let mut theirs = ours.clone();
    let job = save(&mut theirs, Some(2), 1);
    let filed = theirs.saved.remove(&job).unwrap();
    limit(&mut ours, 1, None, Some(HOUR_S));
    let mut merger = Merger::new(&ours, &theirs);
    for (number, _) in merger.pages() {
        merger.merge_page(number, [Some(Page::new()), (number != job.page()).then(Page::new)]);
    }
    let merged = merger.finish();
    commit(&mut ours, 1, 0, Command::TakeIn(merged.into()));
    assert_eq!(ours.keep_s("ada", &filed.owners["ada"]), u64::MAX);
}

#[test]
#[should_panic = "it outlives its retention"]
fn a_merger_gives_no_result_the_life_of_the_other_ledgers() {
    let (mut backup, mut ours) = (new_cluster(5), new_cluster(1));
    allow(&mut backup, 5, None, retention(HOUR_S));
    save(&mut ours, Some(1), 1);
    let mut theirs = ours.clone();
    restore(&mut theirs, 2, &backup);
    let job = save(&mut theirs, Some(2), 2);
    commit(&mut ours, 1, 1000, Command::Mark);
    restore(&mut ours, 1, &backup);
    take_in(&mut ours, &theirs);
    let life = |ledger: &Ledger| ledger.keep_s("ada", &ledger.saved[&job].owners["ada"]);
    assert_eq!(life(&theirs), HOUR_S);
    assert_eq!(life(&ours), HOUR_S, "it outlives its retention");
}

/// Of two limits that do not know of each other the longer may hold, whichever results it has known.
fn any_job() -> JobId {
    ebbtide_store::Hash([0; 32]).into()
}

/// A ledger, and a plain account of the lives that its results have been promised.
#[derive(Clone)]
struct Cluster {
    ledger: Ledger,
    era: Era,
    /// Ledgers are merged only within one cluster, which is named by its first era.
    name: Era,
    /// Each with the turn in which it was made, and the seconds.
    promises: BTreeSet<(JobId, u64, u64)>,
    /// The same for what is not owed, but may be given: the retention that Ada had at some turn.
    leave: BTreeSet<(JobId, u64, u64)>,
    /// Those of both that a limit has known of.
    ended: BTreeSet<(JobId, u64, u64)>,
    /// The turns in which each result was saved, or got its life from a backup.
    made: BTreeSet<(JobId, u64)>,
}

impl Cluster {
    fn new(era: Era) -> Self {
        let (promises, leave, ended, made) = Default::default();
        Self { ledger: new_cluster(era), era, name: era, promises, leave, ended, made }
    }

    fn retention_s(&self) -> u64 {
        self.ledger.terms("ada").keep_s.unwrap_or(u64::MAX)
    }

    fn lives(&self) -> BTreeMap<JobId, u64> {
        let life = |receipt: &Receipt| self.ledger.keep_s("ada", &receipt.owners["ada"]);
        self.ledger.saved.iter().map(|(&job, receipt)| (job, life(receipt))).collect()
    }

    /// What each result has if its ledger's retention is all that it has.
    fn terms(&self, turn: u64) -> Vec<(JobId, u64, u64)> {
        self.ledger.saved.keys().map(|&job| (job, turn, self.retention_s())).collect()
    }

    fn longest(&self, job: JobId, of: &BTreeSet<(JobId, u64, u64)>) -> Option<u64> {
        of.difference(&self.ended).filter(|it| it.0 == job).map(|it| it.2).max()
    }
}

#[test]
fn a_result_lives_as_long_as_it_was_promised_through_any_backups_restores_mergers_and_limits() {
    let seeds = std::env::var("EBBTIDE_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(check_lives);
}

/// The fault of `a_merger_gives_no_result_the_life_of_the_other_ledgers`, as it was found.
#[test]
#[should_panic = "outlives what it was promised"]
fn so_it_does_at_the_first_seed_that_fails() {
    check_lives(4400);
}

fn check_lives(seed: u64) {
    let mut dice = Dice::new(seed, 0);
    let (mut all, mut backups) = (vec![Cluster::new(1)], Vec::<Cluster>::new());
    let mut story = Vec::new();
    for turn in 2..50 {
        let [at, other_at] = [0; 2].map(|_| dice.below(all.len() as u64) as usize);
        let (mut it, other) = (all[at].clone(), all[other_at].clone());
        // Stamps must not order what two ledgers do.
        commit(&mut it.ledger, it.era, dice.below(1000), Command::Mark);
        match dice.below(12) {
            0 | 1 => {
                // Different clusters compute the same jobs.
                let (before, number) = (it.lives(), dice.below(5));
                let id = Spec { fresh: Some(number), ..super::lab::job(1, 1) };
                if !before.contains_key(&it.ledger.id_for("ada", &id)) {
                    let job = save(&mut it.ledger, Some(it.era), number);
                    it.promises.insert((job, turn, it.retention_s()));
                    it.made.insert((job, turn));
                    story.push(format!("{at} saves {job}"));
                }
            }
            2..5 => {
                let user = (dice.below(2) == 0).then_some("ada");
                let keep_s = [None, Some(u64::MAX), Some(10), Some(20), Some(30), Some(40)];
                let keep_s = keep_s[dice.below(6) as usize];
                limit(&mut it.ledger, it.era, user, keep_s);
                // The default is hers if she follows it.
                let mut probe = it.ledger.clone();
                limit(&mut probe, it.era, None, Some(1));
                if user.is_some() || probe.terms("ada").keep_s == Some(1) {
                    it.ended.extend(it.promises.union(&it.leave));
                    it.promises.extend(it.terms(turn));
                    it.leave.insert((any_job(), turn, it.retention_s()));
                }
                story.push(format!("{at} limits {user:?} to {keep_s:?}"));
            }
            5 => {
                backups.push(it.clone());
                story.push(format!("{at} is backed up as {}", backups.len() - 1));
            }
            6 | 7 if !backups.is_empty() => {
                let number = dice.below(backups.len() as u64) as usize;
                let before = it.lives();
                restore(&mut it.ledger, it.era, &backups[number].ledger);
                for (job, keep_s) in backups[number].lives() {
                    assert!(it.lives()[&job] >= keep_s, "seed {seed}: {story:#?}");
                    if before.get(&job) < Some(&keep_s) {
                        it.leave.insert((job, turn, keep_s));
                        it.made.insert((job, turn));
                        if !before.contains_key(&job) || keep_s > it.retention_s() {
                            it.promises.insert((job, turn, keep_s));
                        }
                    }
                }
                let is_kept = |(job, keep_s)| it.lives()[&job] >= keep_s;
                assert!(before.into_iter().all(is_kept), "seed {seed}: {story:#?}");
                story.push(format!("{at} is given {number}"));
            }
            8 if all.len() < 5 => {
                let copy = Cluster { era: turn, ..it.clone() };
                all.push(if dice.below(3) == 0 { Cluster::new(turn) } else { copy });
                story.push(format!(
                    "{at} is followed by one of cluster {}",
                    all[all.len() - 1].name
                ));
            }
            9.. if at != other_at && it.name == other.name => {
                // Two claims that become one cannot tell later which of them a limit has known.
                let made = BTreeSet::from_iter(it.made.union(&other.made).copied());
                for (job, keep_s) in it.lives().into_iter().chain(other.lives()) {
                    let of_job =
                        |all: &BTreeSet<(JobId, u64)>| all.iter().filter(|it| it.0 == job).count();
                    if of_job(&made) > 1
                        && of_job(&made) > of_job(&it.made).min(of_job(&other.made))
                    {
                        it.leave.insert((job, turn, keep_s));
                    }
                }
                take_in_as(&mut it.ledger, it.era, &other.ledger);
                it.made = made;
                it.promises.extend(other.promises);
                it.leave.extend(other.leave);
                it.ended.extend(other.ended);
                story.push(format!("{at} takes in {other_at}"));
            }
            _ => {}
        }
        it.leave.extend(it.terms(turn));
        let lives = it.lives();
        for (&job, &life) in &lives {
            let allowed = [job, any_job()].map(|of| it.longest(of, &it.leave));
            if allowed[0] < Some(life) && Some(life) <= allowed[1] {
                it.leave.insert((job, turn, life));
            }
        }
        for &(job, ..) in &it.promises {
            let [least, most] = [&it.promises, &it.leave].map(|of| it.longest(job, of));
            let life = lives.get(&job).copied();
            assert!(life >= least, "seed {seed}: {job} has {life:?} of {least:?}: {story:#?}");
            assert!(
                life <= most.max(least),
                "seed {seed}: {job} outlives what it was promised: {story:#?}"
            );
        }
        all[at] = it;
    }
}
