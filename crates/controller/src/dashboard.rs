//! What the web page asks of the leader. Lists are sifted and cut here, so that an open page costs
//! little however long the queue is.

use super::Controller;
use super::clock::Time;
use super::ledger::{Claim, Course, Job, Ledger, Owners, Stamp, State};
use super::status::{former_claim, known, left_to_others};
use super::telemetry::{longest_wait_s, queued, seconds};
use ebbtide_protocol::{Access, Error, Iterate, JobId, Kind, Result, Status, Verdict};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;

const PAGE: usize = 50;
/// Of a longer series, the latest.
const CURVE_POINTS: usize = 2000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DashboardQuery {
    Cluster,
    Seats,
    Jobs(Filter),
    Series(Filter),
    Curve(Series),
    Iterates(Series),
    History(JobId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Filter {
    state: Option<Category>,
    /// The start of an id, or part of the name of a user, a series, a model or inputs.
    find: String,
    skip: usize,
    /// The whole names of a series and of its user.
    name: Option<String>,
    owner: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series {
    owner: String,
    name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Category {
    Running,
    Queued,
    Saved,
    Failed,
    Cancelled,
}

/// What a list needs to know of a job, whether or not it is saved.
#[derive(Clone, Copy)]
struct Entry<'a> {
    id: JobId,
    category: Category,
    owners: &'a Owners,
    /// Those who had left a job that is saved.
    former: Option<&'a Owners>,
    submitted: Stamp,
    ended: Option<Stamp>,
    misfit: Option<f64>,
    failure: Option<&'a Error>,
    kind: Option<Kind>,
}

/// The search that a series stands for just now.
struct Shown<'a> {
    course: Option<&'a Course>,
    is_finished: bool,
    verdict: Option<&'a Verdict>,
    refusal: Option<&'a String>,
    /// If it ran in the cluster, and is saved.
    result: Option<Entry<'a>>,
}

/// The ledger, as one user may see it.
struct Viewer<'a> {
    ledger: &'a Ledger,
    user: &'a str,
}

impl Controller {
    pub(super) async fn query(&self, user: &str, query: DashboardQuery) -> Result<Value> {
        if let DashboardQuery::History(job) = query {
            return self.with_job(job, |ledger, _| self.history(ledger, user, job)).await?;
        }
        let viewer = Viewer { ledger: &self.ledger.borrow(), user };
        Ok(match query {
            DashboardQuery::Jobs(filter) => {
                let places = self.soft_state.lock().unwrap().queue.places.clone();
                viewer.jobs(&filter, &places, |id| self.status(viewer.ledger, user, id))?
            }
            DashboardQuery::Seats => viewer.seats(),
            DashboardQuery::Series(filter) => viewer.series(&filter),
            DashboardQuery::Curve(series) => viewer.curve(&series),
            DashboardQuery::Iterates(Series { owner, name }) => {
                let entries = Vec::from_iter(viewer.within(&owner, &name));
                let shown = viewer.shown(&owner, &name, &entries);
                json!(shown.course.map_or(&[][..], |course| &course.iterates))
            }
            _ => viewer.cluster(self.time(viewer.ledger)),
        })
    }

    fn history(&self, ledger: &Ledger, user: &str, id: JobId) -> Result<Value> {
        let status = self.status(ledger, user, id)?;
        let (mut attempts, reverses) = match (ledger.saved.get(&id), ledger.jobs.get(&id)) {
            (Some(receipt), _) if status.was_saved => {
                let attempts = receipt.attempts.clone();
                let spent = attempts.last().and_then(|last| last.spent);
                (attempts, spent.is_some_and(|spent| spent.reverse_s > 0.0))
            }
            (_, Some(job)) if left_to_others(ledger, user, job).is_none() => {
                let (mut attempts, soft_state) =
                    (job.attempts.clone(), self.soft_state.lock().unwrap());
                let epoch_status =
                    job.epoch().and_then(|epoch| soft_state.epoch_status.get(&epoch.id));
                if let Some(last) = attempts.last_mut() {
                    last.spent = epoch_status.map(|epoch_status| epoch_status.spent).or(last.spent);
                }
                (attempts, job.spec.reverses())
            }
            _ => (Vec::new(), false),
        };
        // The ledger has them as stamps, in seconds.
        let date = |seconds: f64| ledger.calendar.seconds((1e6 * seconds).round() as Stamp);
        for attempt in &mut attempts {
            (attempt.began, attempt.ended) = (date(attempt.began), attempt.ended.map(date));
        }
        let searches = status.kind == Some(Kind::Calibration);
        Ok(
            json!({ "status": status, "reverses": reverses, "searches": searches, "attempts": attempts }),
        )
    }
}

impl<'a> Entry<'a> {
    /// As it stands in a series, which may have asked for it long after it was saved.
    /// A calibration itself stands last if it has stopped, or has been asked for again.
    fn within(self, series: &str, claim: &'a Claim) -> Self {
        let (entry, is_search) = (self.under(Some(claim)), self.kind == Some(Kind::Calibration));
        let submitted = claim.entry_into(series).unwrap_or(entry.submitted);
        let asked_again = claim.series.as_deref().filter(|&it| it == series).map(|_| claim.asked());
        let submitted =
            entry.ended.max(asked_again).filter(|_| is_search).unwrap_or(0).max(submitted);
        Self { submitted, ended: entry.ended.map(|ended| ended.max(submitted)), ..entry }
    }

    /// That is a series' result, and none of its runs.
    fn is_saved_search(&self) -> bool {
        (self.kind, self.category) == (Some(Kind::Calibration), Category::Saved)
    }

    /// As it stands for the owner of this claim.
    fn under(self, claim: Option<&'a Claim>) -> Self {
        let Some(claim) = claim.filter(|claim| claim.is_withdrawn) else { return self };
        Self {
            category: if claim.failure.is_some() { Category::Failed } else { Category::Cancelled },
            submitted: claim.asked(),
            ended: claim.withdrawal(),
            misfit: None,
            failure: claim.failure.as_ref(),
            ..self
        }
    }

    fn is_cancelled(&self) -> bool {
        self.category == Category::Cancelled
    }
}

impl<'a> Viewer<'a> {
    /// Totals over all users, which name none.
    fn cluster(&self, now: Time) -> Value {
        let Self { ledger, user } = self;
        let up = ledger.up().count();
        let used = ledger.epochs().map(|epoch| epoch.cores() as u64).sum::<u64>();
        let (free, drained) = ledger.unheld(|part| part.cores as u64);
        json!({
            "user": user,
            "now": seconds(0, now.stamp.saturating_add_signed(now.offset)),
            "running": ledger.epochs().count(),
            "queued": queued(ledger).count(),
            "longest_wait_s": longest_wait_s(ledger, now.stamp),
            "machines_up": up,
            "machines_down": ledger.members.len() - up,
            "cores": used + free,
            "cores_used": used,
            "cores_drained": drained,
            "express": ledger.epochs().filter(|epoch| epoch.is_express()).count(),
        })
    }

    /// What runs on each machine. Of a job that the user may not see, only its size is told.
    fn seats(&self) -> Value {
        let Self { ledger, user } = *self;
        let mut seats = Vec::new();
        for (id, job) in &ledger.jobs {
            let Some(epoch) = job.epoch() else { continue };
            let owners = known(ledger, user, &job.owners).filter(|(_, claim)| !claim.is_withdrawn);
            let owners = Vec::from_iter(owners.map(|(owner, _)| owner));
            seats.extend(epoch.seats.iter().map(|seat| {
                json!({
                    "address": seat.address,
                    "job": (!owners.is_empty()).then_some(id),
                    "owners": owners,
                    "cores": seat.as_used().share.cores,
                    "express": epoch.is_express(),
                })
            }));
        }
        seats.into()
    }

    /// Those that run, oldest first, then those that wait, by their places, and then the rest, latest first.
    fn jobs(
        &self,
        filter: &Filter,
        places: &BTreeMap<JobId, usize>,
        status: impl Fn(JobId) -> Result<Status>,
    ) -> Result<Value> {
        let find = filter.find.to_lowercase();
        let is_found = |entry: &Entry| {
            let mut claims = self.claims(entry);
            find.is_empty()
                || entry.id.to_string().starts_with(&find)
                || claims.any(|(owner, claim)| {
                    let names = claim.names.model.iter().chain(&claim.names.inputs);
                    mentions(owner, claim.all_series().chain(names), &find)
                })
        };
        let lots = [
            Category::Running,
            Category::Queued,
            Category::Saved,
            Category::Failed,
            Category::Cancelled,
        ];
        let mut counts = BTreeMap::from(lots.map(|category| (category, 0)));
        let mut found = Vec::new();
        for entry in self.own_entries().filter(is_found) {
            *counts.entry(entry.category).or_default() += 1;
            if filter.state.is_none_or(|category| category == entry.category) {
                let order = entry.ended.map_or(entry.submitted, |ended| Stamp::MAX - ended);
                let place = places.get(&entry.id).filter(|_| entry.category == Category::Queued);
                let place = place.copied().unwrap_or(usize::MAX);
                found.push((entry.category.min(Category::Saved), place, order, entry.id));
            }
        }
        found.sort_unstable();
        let page = found.iter().skip(filter.skip).take(PAGE).map(|&(.., id)| status(id));
        let jobs = page.collect::<Result<Vec<_>>>()?;
        Ok(json!({ "counts": counts, "matching": found.len(), "jobs": jobs }))
    }

    /// The one that was last added to comes first.
    fn series(&self, filter: &Filter) -> Value {
        let (entries, find) = (Vec::from_iter(self.entries()), filter.find.to_lowercase());
        let mut all = BTreeMap::<_, Vec<Entry>>::new();
        for entry in &entries {
            for (owner, claim) in self.claims(entry) {
                for name in claim.all_series() {
                    all.entry((owner, name)).or_default().push(entry.within(name, claim));
                }
            }
        }
        all.retain(|(owner, name), _| mentions(owner, [*name], &find));
        let is_meant = |given: &Option<String>, own| given.as_ref().is_none_or(|it| it == own);
        all.retain(|&(owner, name), _| {
            is_meant(&filter.owner, owner) && is_meant(&filter.name, name)
        });
        let latest = |jobs: &[Entry]| jobs.iter().map(|job| job.submitted).max().unwrap_or(0);
        let mut all = Vec::from_iter(all);
        all.sort_by_cached_key(|(_, jobs)| Stamp::MAX - latest(jobs));
        let page = all.iter().skip(filter.skip).take(PAGE).map(|((owner, name), jobs)| {
            let mut saved = Vec::from_iter(
                jobs.iter().filter(|job| job.category == Category::Saved && !job.is_saved_search()),
            );
            let Shown { course, is_finished, verdict, refusal, result } =
                self.shown(owner, name, jobs);
            let iterates = course.map_or(&[][..], |course| &course.iterates);
            saved.sort_by_key(|job| job.submitted);
            // A search's jobs may be trials, or each one of several events, or another search's.
            let misfits = match iterates {
                [] if result.is_some() => Vec::from_iter(result.and_then(|search| search.misfit)),
                [] => Vec::from_iter(saved.iter().filter_map(|job| job.misfit)),
                iterates => Vec::from_iter(iterates.iter().map(|it| it.misfit)),
            };
            let gradients =
                saved.iter().filter(|job| job.kind == Some(Kind::Gradient)).count() as u64;
            let last = jobs.iter().max_by_key(|job| job.submitted);
            json!({
                "owner": owner,
                "name": name,
                "start": iterates.first(),
                "reached": iterates.last(),
                "result": result.map(|search| search.id),
                "saved": saved.len(),
                "gradients": course.and_then(Course::gradients).unwrap_or(gradients),
                "jobs_s": time_in(&saved),
                "unfinished": jobs.iter().filter(|job| job.ended.is_none()).count(),
                "failure": last.and_then(|job| job.failure).map(Error::to_string),
                "cancelled": last.is_some_and(Entry::is_cancelled),
                "finished": is_finished,
                "verdict": verdict,
                "refusal": refusal,
                "first_misfit": misfits.first(),
                "least_misfit": misfits.iter().copied().reduce(f64::min),
                "latest": self.ledger.calendar.seconds(latest(jobs)),
            })
        });
        json!({ "matching": all.len(), "series": Vec::from_iter(page) })
    }

    /// The jobs of a series, as they stand in it.
    fn within(&self, owner: &str, name: &str) -> impl Iterator<Item = Entry<'a>> {
        self.entries().filter_map(move |entry| {
            let (_, claim) = self.claims(&entry).find(|(by, _)| *by == owner)?;
            claim.all_series().any(|its| its == name).then(|| entry.within(name, claim))
        })
    }

    /// A saved search that is asked for again runs no job, and logs nothing of its course. That may
    /// still stand in any series that it has been in, and is known by the misfit at which it ends.
    fn shown(&self, owner: &str, name: &str, jobs: &[Entry<'a>]) -> Shown<'a> {
        let ends_at = |series: &str, search: &Entry| {
            self.iterates(owner, series).last().is_some_and(|it| Some(it.misfit) == search.misfit)
        };
        let last = jobs.iter().max_by_key(|job| (job.submitted, job.is_saved_search()));
        let conclusion = self.ledger.conclusion(owner, name, last.map_or(0, |job| job.submitted));
        let Some(search) = last.filter(|job| job.is_saved_search() && conclusion.is_none()) else {
            let searches = jobs.iter().filter(|job| job.is_saved_search() && ends_at(name, job));
            let result = searches.max_by_key(|job| job.ended).copied();
            return Shown {
                course: self.course(owner, name),
                is_finished: conclusion.is_some_and(|end| end.is_finished()),
                verdict: conclusion.and_then(|end| end.verdict.as_ref()),
                refusal: conclusion.and_then(|end| end.refusal.as_ref()),
                result,
            };
        };
        let claims = self.claims(search).filter(|(by, _)| *by == owner);
        let all = claims.flat_map(|(_, claim)| claim.all_series().map(String::as_str));
        let own =
            Vec::from_iter(all).into_iter().chain([name]).rfind(|series| ends_at(series, search));
        let conclusion = own.and_then(|series| self.ledger.conclusion(owner, series, 0));
        Shown {
            course: own.and_then(|series| self.course(owner, series)),
            is_finished: true,
            verdict: conclusion
                .filter(|end| end.is_finished())
                .and_then(|end| end.verdict.as_ref()),
            refusal: None,
            result: Some(*search),
        }
    }

    fn course(&self, owner: &str, name: &str) -> Option<&'a Course> {
        self.ledger
            .course(owner, name)
            .filter(|_| self.ledger.allows(owner, self.user, Access::Read))
    }

    fn iterates(&self, owner: &str, name: &str) -> &'a [Iterate] {
        self.course(owner, name).map_or(&[], |course| &course.iterates)
    }

    fn curve(&self, Series { owner, name }: &Series) -> Value {
        let mut jobs =
            Vec::from_iter(self.within(owner, name).filter(|job| !job.is_saved_search()));
        jobs.sort_by_key(|job| job.submitted);
        let latest = jobs[jobs.len().saturating_sub(CURVE_POINTS)..].iter();
        let last = jobs.last().map_or(0, |job| job.submitted);
        Value::from_iter(latest.map(|job| {
            let conclusion =
                self.ledger.conclusion(owner, name, last).filter(|_| job.submitted == last);
            let date = |stamp| self.ledger.calendar.seconds(stamp);
            let (submitted, ended) = (date(job.submitted), job.ended.map(date));
            json!({
                "job": job.id,
                "submitted": submitted,
                "ended": ended,
                "kind": job.kind,
                "misfit": job.misfit,
                "failure": job.failure.map(Error::to_string),
                "cancelled": job.is_cancelled(),
                "finished": conclusion.is_some_and(|end| end.is_finished()),
                "verdict": conclusion.and_then(|end| end.verdict.as_ref()),
                "refusal": conclusion.and_then(|end| end.refusal.as_ref()),
            })
        }))
    }

    /// As they stand for the viewer, for whom a job may have ended while it went on for others.
    fn own_entries(&self) -> impl Iterator<Item = Entry<'a>> {
        let Self { ledger, user } = *self;
        let has_left =
            move |id| ledger.results.left.get(&id).is_some_and(|it| it.former.contains_key(user));
        let own = self.present().filter(move |entry| !has_left(entry.id)).map(move |entry| {
            entry.under(match entry.category {
                Category::Saved => former_claim(ledger, user, &ledger.saved[&entry.id]),
                _ => left_to_others(ledger, user, &ledger.jobs[&entry.id]),
            })
        });
        own.chain(self.removed())
    }

    /// For series, each of which stands as it does for its owner.
    fn entries(&self) -> impl Iterator<Item = Entry<'a>> {
        self.present().chain(self.removed())
    }

    fn present(&self) -> impl Iterator<Item = Entry<'a>> {
        let ledger = self.ledger;
        let unsaved = ledger.jobs.iter().map(move |(&id, job @ Job { owners, .. })| {
            let (category, failure) = match &job.state {
                State::Running(_) => (Category::Running, None),
                State::Queued => (Category::Queued, None),
                State::Failed(error) if *error == Error::CANCELLED => (Category::Cancelled, None),
                State::Failed(error) => (Category::Failed, Some(error)),
            };
            let ended = (!job.is_live()).then_some(job.changed);
            let (submitted, former, misfit) = (job.submitted, None, None);
            Entry {
                id,
                category,
                owners,
                former,
                submitted,
                ended,
                misfit,
                failure,
                kind: Some(job.spec.kind()),
            }
        });
        let saved = ledger.saved.iter().map(move |(&id, receipt)| Entry {
            id,
            category: Category::Saved,
            owners: &receipt.owners,
            former: Some(&receipt.former),
            submitted: receipt.submitted,
            ended: Some(receipt.ended),
            misfit: receipt.kind().misfit(receipt.misfit),
            failure: None,
            kind: Some(receipt.kind()),
        });
        unsaved.chain(saved).filter(|entry| self.claims(entry).next().is_some())
    }

    /// Those that had ended for the viewer, and whose results the others have removed since.
    fn removed(&self) -> impl Iterator<Item = Entry<'a>> {
        self.ledger.results.left.iter().filter_map(move |(&id, left)| {
            let (category, owners, submitted, kind) = (Category::Failed, &left.former, 0, None);
            let (former, ended, misfit, failure) = (None, None, None, None);
            let entry =
                Entry { id, category, owners, former, submitted, ended, misfit, failure, kind };
            Some(entry.under(Some(left.former.get(self.user)?)))
        })
    }

    fn claims(&self, entry: &Entry<'a>) -> impl Iterator<Item = (&'a String, &'a Claim)> {
        let all = [entry.owners].into_iter().chain(entry.former);
        all.flat_map(|owners| known(self.ledger, self.user, owners))
    }
}

/// The seconds for which any of these jobs was unfinished. They are in the order of their submission.
fn time_in(jobs: &[&Entry]) -> f64 {
    let add = |(total, reached): (Stamp, Stamp), job: &&Entry| {
        let ended = job.ended.unwrap_or(job.submitted).max(reached);
        (total + ended - job.submitted.max(reached), ended)
    };
    seconds(0, jobs.iter().fold((0, 0), add).0)
}

fn mentions<'a>(
    owner: &'a String,
    series: impl IntoIterator<Item = &'a String>,
    lowercase: &str,
) -> bool {
    [owner].into_iter().chain(series).any(|text| text.to_lowercase().contains(lowercase))
}
