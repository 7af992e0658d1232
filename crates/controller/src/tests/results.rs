//! Quotas, retention and the archive.

use super::lab::{Lab, job};
use crate::ledger::*;
use ebbtide_comm::testing::Dice;
use ebbtide_protocol::timeouts::EXPIRY_INTERVAL;
use ebbtide_protocol::*;
use ebbtide_store::{Blob, Fate, Hash};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A lab whose store has the archive's pages, and whose jobs take no time.
struct Shelved {
    lab: Lab,
    pages: BTreeMap<Hash, Page>,
}

impl Shelved {
    fn new() -> Self {
        Self { lab: Lab::new(1, 8), pages: BTreeMap::new() }
    }

    fn recalling(&self, id: JobId) -> Option<Command> {
        let page = self.lab.ledger.page_for(id)?;
        Some(Command::Recall(page, [(id, self.pages[&page.hash].get(&id)?.clone())].into()))
    }

    fn filing(&mut self) -> Option<Command> {
        let filing = self.lab.ledger.filing_except(|_| false)?;
        let (page, filed) = (filing.page, filing.stamps());
        let old = self.lab.ledger.results.pages.get(&page).copied();
        let receipts = filing.onto(old.map_or_else(Page::new, |old| self.pages[&old.hash].clone()));
        let upload = Upload::of(&wire::encode(&receipts));
        self.lab.apply(Command::PinPage(upload)).unwrap();
        self.pages.insert(upload.hash, receipts);
        Some(Command::File { page, old, new: self.lab.ledger.pinned(upload).unwrap(), filed })
    }

    fn receipt(&self, id: JobId) -> Option<&Receipt> {
        let filed = || self.pages[&self.lab.ledger.page_for(id)?.hash].get(&id);
        self.lab.ledger.saved.get(&id).or_else(filed)
    }

    /// Gives the result too, if it had to be computed.
    fn gradient(&mut self, user: &str, spec: &Spec) -> Result<(JobId, Option<Blob>)> {
        let id = self.lab.ledger.id_for(user, spec);
        self.recalling(id).map(|recall| self.lab.apply(recall));
        let id = self.lab.offer(user, spec, self.lab.ledger.page_for(id).map(|page| (id, page)))?;
        let seats = vec![Seat {
            borrowed_cores: 0,
            boot: 1,
            address: "1".into(),
            share: self.lab.ledger.members[&1].capacity,
        }];
        let begun =
            self.lab.apply(Command::Begin { job: id, seats, impatient: false, is_shrunk: false });
        Ok((id, begun.ok().map(|_| self.lab.save(id, self.lab.ledger.stamp, 1000))))
    }
}

#[test]
fn a_quota_counts_what_is_saved_and_what_is_to_come() {
    let mut shelved = Shelved::new();
    shelved.lab.allow("ada", Allowance { storage_bytes: Some(4100), ..Allowance::default() });
    let specs: Vec<_> = (0..4).map(|_| shelved.lab.vary(job(1, 1), 1000)).collect();
    let (first, _) = shelved.gradient("ada", &specs[0]).unwrap();
    shelved.lab.offer("ada", &specs[1], None).unwrap();
    let refusal = shelved.lab.offer("ada", &specs[2], None).unwrap_err();
    assert!(
        matches!(refusal, Error::Refused(why) if why.starts_with("ada would pass a storage quota"))
    );
    assert_eq!(shelved.gradient("ada", &specs[0]), Ok((first, None)), "it takes no more");
    shelved.gradient("bob", &specs[3]).unwrap();
    shelved.lab.change("ada", Change::Remove { job: first, saved_by: None }).unwrap();
    shelved.lab.offer("ada", &specs[2], None).unwrap();
}

#[test]
fn each_input_that_arrives_keeps_the_rest_awaited() {
    let (mut lab, uploads) = (Lab::new(1, 8), [b"a", b"b", b"c"].map(|bytes| Upload::of(bytes)));
    lab.allow("ada", Allowance { storage_bytes: Some(100), ..Allowance::default() });
    lab.apply(Command::Reserve("ada".into(), uploads.into())).unwrap();
    for upload in uploads {
        lab.now += 20;
        lab.apply(Command::Sent("ada".into(), lab.ledger.pinned(upload).unwrap())).unwrap();
        assert_eq!(lab.ledger.stranded("ada", lab.ledger.stamp), []);
    }
}

#[test]
fn a_wrong_clock_hurries_no_retention() {
    let mut shelved = Shelved::new();
    shelved.lab.allow("ada", Allowance { keep_s: Some(3600), ..Allowance::default() });
    let spec = shelved.lab.vary(job(1, 1), 8);
    let (id, _) = shelved.gradient("ada", &spec).unwrap();
    shelved.lab.now += 1_000_000_000;
    for _ in 0..7 {
        assert!(shelved.receipt(id).is_some());
        shelved.lab.apply(Command::Expire(EXPIRY_INTERVAL)).unwrap();
    }
    assert!(shelved.receipt(id).is_none());
}

#[test]
fn a_wrong_clock_has_no_machine_forgotten() {
    let mut lab = Lab::new(2, 8);
    lab.apply(Command::Down(2)).unwrap();
    lab.now += 1_000_000_000;
    for _ in 0..=24 * 6 {
        assert_eq!(lab.ledger.members.len(), 2);
        lab.apply(Command::Expire(EXPIRY_INTERVAL)).unwrap();
    }
    assert_eq!(lab.ledger.members.len(), 1);
}

/// Filings and recalls are committed long after they were made, among submissions and removals of
/// the same few jobs. A plain table says who owns what.
#[test]
fn filing_and_removing_never_race_with_a_commit() {
    const USERS: [&str; 3] = ["ada", "bob", "fleeting"];
    for seed in 0..200 {
        let (mut dice, mut shelved) = (Dice::new(seed, 0), Shelved::new());
        shelved.lab.change("admin", Change::List(dice.below(4))).unwrap();
        shelved.lab.allow(USERS[2], Allowance { keep_s: Some(1000), ..Allowance::default() });
        let specs = std::iter::repeat_with(|| shelved.lab.vary(job(1, 1), 8));
        let specs: Vec<_> =
            specs.filter(|spec| JobId::from(spec.identity()).page() < 2).take(5).collect();
        let mut owned = BTreeMap::<JobId, (Blob, BTreeMap<&str, u64>)>::new();
        let (mut late, mut gone, mut lived) = (Vec::new(), Vec::new(), 0);
        for _ in 0..300 {
            let (user, spec) = (USERS[dice.below(3) as usize], &specs[dice.below(5) as usize]);
            let id = JobId::from(spec.identity());
            match dice.below(8) {
                0 | 1 => {
                    let (_, computed) = shelved.gradient(user, spec).unwrap();
                    if let Some(result) = computed
                        && let Some((old, owners)) = owned.insert(id, (result, BTreeMap::new()))
                    {
                        assert!(
                            owners.iter().all(|(&u, at)| u == USERS[2] && lived >= at + 1000),
                            "seed {seed}"
                        );
                        gone.push(old);
                    }
                    owned.get_mut(&id).unwrap().1.insert(user, lived);
                }
                2 => {
                    shelved.recalling(id).map(|recall| shelved.lab.apply(recall));
                    _ = shelved.lab.change(user, Change::Remove { job: id, saved_by: None });
                    owned.get_mut(&id).map(|(_, owners)| owners.remove(user));
                }
                3 => late.extend(shelved.filing()),
                4 => late.extend(shelved.recalling(id)),
                5 => {
                    lived += 300;
                    shelved.lab.apply(Command::Expire(Duration::from_secs(300))).unwrap();
                }
                _ if late.is_empty() => {}
                _ => {
                    let command = late.remove(dice.below(late.len() as u64) as usize);
                    late.extend((dice.below(4) == 0).then(|| command.clone()));
                    _ = shelved.lab.apply(command);
                }
            }
            let mut results = BTreeMap::new();
            for (&id, (result, owners)) in &owned {
                let receipt = shelved.receipt(id);
                let listed: BTreeSet<_> =
                    receipt.iter().flat_map(|r| r.owners.keys()).map(|u| &**u).collect();
                let may_lapse = |user: &str| user == USERS[2] && lived >= owners[user] + 1000;
                assert!(
                    owners.keys().all(|user| listed.contains(user) || may_lapse(user)),
                    "seed {seed}"
                );
                assert!(listed.iter().all(|user| owners.contains_key(user)), "seed {seed}");
                assert!(receipt.is_none_or(|receipt| receipt.result == *result), "seed {seed}");
                assert_eq!(shelved.lab.ledger.fate(result.group) == Fate::Dead, receipt.is_none());
                listed.into_iter().for_each(|user| *results.entry(user).or_insert(0) += 1);
            }
            for (user, usage) in shelved.lab.ledger.users("admin").users {
                let count = results.get(&*user).copied().unwrap_or(0);
                assert_eq!(
                    (usage.results, usage.result_bytes),
                    (count, 1000 * count),
                    "seed {seed}"
                );
            }
            let ledger = &shelved.lab.ledger;
            assert!(gone.iter().all(|old| ledger.fate(old.group) == Fate::Dead), "seed {seed}");
            assert!(
                ledger.results.pages.values().all(|page| ledger.fate(page.group) != Fate::Dead)
            );
        }
    }
}

/// `EBBTIDE_DAYS=1000` runs for longer, and `--nocapture` shows the sizes.
#[test]
fn the_ledger_levels_off_at_two_thousand_gradients_a_day() {
    let days = std::env::var("EBBTIDE_DAYS").map_or(20, |days| days.parse().unwrap());
    let (mut shelved, mut sizes, mut first) = (Shelved::new(), Vec::new(), None);
    for number in 1..=2000 * days {
        shelved.lab.now += 43;
        let spec = Spec {
            series: Some(format!("series {}", number / 50)),
            request: Some(number),
            ..job(1, 1)
        };
        let spec = shelved.lab.vary(spec, 8);
        let (id, _) = shelved.gradient(&format!("user{}", number % 400), &spec).unwrap();
        first.get_or_insert((id, spec));
        while let Some(filing @ Command::File { old, .. }) = shelved.filing() {
            shelved.lab.apply(filing).unwrap();
            old.map(|old| shelved.pages.remove(&old.hash));
        }
        if number % 14 == 0 {
            shelved.lab.apply(Command::Expire(EXPIRY_INTERVAL)).unwrap();
        }
        if number % (500 * days) == 0 {
            sizes.push(wire::encode(&shelved.lab.ledger).len());
        }
    }
    let page = shelved.pages.values().map(|page| wire::encode(page).len()).max();
    println!(
        "the ledger after each quarter of {days} days: {sizes:?} bytes; the largest page: {page:?}"
    );
    assert!(sizes[3] < 3_000_000 && sizes[3] < sizes[1] + sizes[1] / 50);
    let (id, spec) = first.unwrap();
    assert_eq!(shelved.gradient("ada", &spec), Ok((id, None)));
}

#[test]
fn the_job_that_was_saved_last_is_listed() {
    let mut lab = Lab::new(1, 8);
    let long = lab.submit("ada", job(1, 1), 100.0);
    lab.pass(2);
    let short = lab.submit("ada", job(1, 1), 1.0);
    [short, long].into_iter().for_each(|job| lab.finish(job, 200));
    assert_eq!(*lab.ledger.last_saved("ada", 1)[0].1, long);
}

#[test]
fn a_repeat_joins_its_own_users_twin() {
    let (mut lab, mut specs) = (Lab::new(1, 8), [("ada", job(1, 1)), ("bob", job(1, 2))]);
    specs.iter_mut().for_each(|(_, spec)| (spec.fresh, spec.request) = (None, None));
    let offer = |lab: &mut Lab| specs.clone().map(|(user, it)| lab.offer(user, &it, None).unwrap());
    let ids = offer(&mut lab);
    assert_ne!(ids[0], ids[1]);
    for job in ids {
        let share = Capacity { cores: 1, memory_bytes: 1, ..lab.ledger.members[&1].capacity };
        let seats = vec![Seat { borrowed_cores: 0, boot: 1, address: "1".into(), share }];
        lab.apply(Command::Begin { job, seats, impatient: false, is_shrunk: false }).unwrap();
        lab.apply(Command::Report(job, lab.ledger.stamp, Report::Planned(vec![1]))).unwrap();
    }
    assert_eq!(offer(&mut lab), ids);
}

#[test]
fn a_save_is_counted_though_its_lead_has_not_stayed_for_the_answer() {
    let mut lab = Lab::new(1, 8);
    let id = lab.submit("ada", job(1, 1), 1000.0);
    lab.pass(5);
    let epoch = lab.ledger.jobs[&id].epoch().unwrap().id;
    let ledger = tokio::sync::watch::Sender::new(lab.ledger.clone());
    let result = lab.save(id, epoch, 8);
    let saved = Report::Saved { result, steps: 1, misfit: 0.0, spent: Default::default() };
    let news = || crate::telemetry::News::of(&Command::Report(id, epoch, saved.clone()), &ledger);
    let count = crate::metrics::METRICS.endings.with_label_values(&["saved"]);
    let before = count.get();
    drop(news());
    assert_eq!(count.get(), before);
    let waiting = news();
    ledger.send_replace(lab.ledger.clone());
    drop((waiting, news()));
    assert_eq!(count.get(), before + 1);
}
