//! What the web page asks of the leader. Lists are sifted and cut here, so that an open page costs
//! little however long the queue is.

use super::Controller;
use super::clock::Time;
use super::ledger::{Claim, Job, Ledger, Owners, Stamp, State};
use super::telemetry::{longest_wait_s, queued, seconds};
use ebbtide_protocol::{Access, JobId, Result, Stage, Status};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;

const PAGE: usize = 50;
/// Of a longer series, the latest.
const CURVE_POINTS: usize = 2000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DashboardQuery {
    Cluster,
    Jobs(Filter),
    Series(Filter),
    Curve(Series),
    History(JobId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Filter {
    state: Option<Category>,
    /// Part of an id, of a user's name or of a series's.
    find: String,
    skip: usize,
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
    /// Or cancelled.
    Failed,
}

/// What a list needs to know of a job, whether or not it is saved.
struct Entry<'a> {
    id: JobId,
    category: Category,
    owners: &'a Owners,
    submitted: Stamp,
    ended: Option<Stamp>,
    misfit: Option<f64>,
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
                viewer.jobs(&filter, |id| self.status(viewer.ledger, user, id))?
            }
            DashboardQuery::Series(filter) => viewer.series(&filter),
            DashboardQuery::Curve(series) => viewer.curve(&series),
            _ => viewer.cluster(self.time(viewer.ledger)),
        })
    }

    fn history(&self, ledger: &Ledger, user: &str, id: JobId) -> Result<Value> {
        let status = self.status(ledger, user, id)?;
        let (mut attempts, reverses) = match (&status.stage, ledger.jobs.get(&id)) {
            (Stage::Saved, _) | (_, None) => {
                let attempts = ledger.saved[&id].attempts.clone();
                let spent = attempts.last().and_then(|last| last.spent);
                (attempts, spent.is_some_and(|spent| spent.reverse_s > 0.0))
            }
            (_, Some(job)) => {
                let (mut attempts, soft_state) =
                    (job.attempts.clone(), self.soft_state.lock().unwrap());
                let epoch_status =
                    job.epoch().and_then(|epoch| soft_state.epoch_status.get(&epoch.id));
                if let Some(last) = attempts.last_mut() {
                    last.spent = epoch_status.map(|epoch_status| epoch_status.spent).or(last.spent);
                }
                (attempts, job.spec.options.goal != ebbtide_runtime::Goal::Forward)
            }
        };
        // The ledger has them as stamps, in seconds.
        let date = |seconds: f64| ledger.calendar.seconds((1e6 * seconds).round() as Stamp);
        for attempt in &mut attempts {
            (attempt.began, attempt.ended) = (date(attempt.began), attempt.ended.map(date));
        }
        Ok(json!({ "status": status, "reverses": reverses, "attempts": attempts }))
    }
}

impl<'a> Viewer<'a> {
    /// Totals over all users, which name none.
    fn cluster(&self, now: Time) -> Value {
        let Self { ledger, user } = self;
        let up = ledger.up().count();
        json!({
            "user": user,
            "now": seconds(0, now.stamp.saturating_add_signed(now.offset)),
            "running": ledger.epochs().count(),
            "queued": queued(ledger).count(),
            "longest_wait_s": longest_wait_s(ledger, now.stamp),
            "machines_up": up,
            "machines_down": ledger.members.len() - up,
            "cores": ledger.up().map(|member| member.capacity.cores).sum::<usize>(),
            "cores_used": ledger.epochs().map(|epoch| epoch.cores()).sum::<usize>(),
        })
    }

    /// Those that run, then those that wait, oldest first, and then the rest, latest first.
    fn jobs(&self, filter: &Filter, status: impl Fn(JobId) -> Result<Status>) -> Result<Value> {
        let find = filter.find.to_lowercase();
        let is_found = |entry: &Entry| {
            let mut claims = self.claims(entry);
            find.is_empty()
                || entry.id.to_string().starts_with(&find)
                || claims.any(|(owner, claim)| mentions(owner, claim.all_series(), &find))
        };
        let lots = [Category::Running, Category::Queued, Category::Saved, Category::Failed];
        let mut counts = BTreeMap::from(lots.map(|category| (category, 0)));
        let mut found = Vec::new();
        for entry in self.entries().filter(is_found) {
            *counts.entry(entry.category).or_default() += 1;
            if filter.state.is_none_or(|category| category == entry.category) {
                let order = entry.ended.map_or(entry.submitted, |ended| Stamp::MAX - ended);
                found.push((entry.category.min(Category::Saved), order, entry.id));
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
        let mut all = BTreeMap::<_, Vec<&Entry>>::new();
        for entry in &entries {
            for (owner, claim) in self.claims(entry) {
                for name in claim.all_series() {
                    all.entry((owner, name)).or_default().push(entry);
                }
            }
        }
        all.retain(|(owner, name), _| mentions(owner, [*name], &find));
        let latest = |jobs: &[&Entry]| jobs.iter().map(|job| job.submitted).max().unwrap_or(0);
        let mut all = Vec::from_iter(all);
        all.sort_by_cached_key(|(_, jobs)| Stamp::MAX - latest(jobs));
        let page = all.iter().skip(filter.skip).take(PAGE).map(|((owner, name), jobs)| {
            let saved = || jobs.iter().filter(|job| job.misfit.is_some());
            json!({
                "owner": owner,
                "name": name,
                "saved": saved().count(),
                "unfinished": jobs.iter().filter(|job| job.ended.is_none()).count(),
                "first_misfit": saved().min_by_key(|job| job.submitted).and_then(|job| job.misfit),
                "least_misfit": saved().filter_map(|job| job.misfit).reduce(f64::min),
                "latest": self.ledger.calendar.seconds(latest(jobs)),
            })
        });
        json!({ "matching": all.len(), "series": Vec::from_iter(page) })
    }

    fn curve(&self, Series { owner, name }: &Series) -> Value {
        let mut jobs = Vec::from_iter(self.entries().filter(|entry| {
            self.claims(entry)
                .any(|(by, claim)| by == owner && claim.all_series().any(|its| its == name))
        }));
        jobs.sort_by_key(|job| job.submitted);
        let latest = jobs[jobs.len().saturating_sub(CURVE_POINTS)..].iter();
        Value::from_iter(latest.map(|job| {
            let date = |stamp| self.ledger.calendar.seconds(stamp);
            let (submitted, ended) = (date(job.submitted), job.ended.map(date));
            json!({ "job": job.id, "submitted": submitted, "ended": ended, "misfit": job.misfit })
        }))
    }

    fn entries(&self) -> impl Iterator<Item = Entry<'a>> {
        let Self { ledger, user } = *self;
        let unsaved = ledger.jobs.iter().map(move |(&id, job @ Job { owners, .. })| {
            let is_withdrawn = owners.get(user).is_some_and(|claim| claim.is_withdrawn);
            let category = match job.state {
                State::Running(_) if !is_withdrawn => Category::Running,
                State::Queued if !is_withdrawn => Category::Queued,
                _ => Category::Failed,
            };
            let ended = (category == Category::Failed).then_some(job.changed);
            Entry { id, category, owners, submitted: job.submitted, ended, misfit: None }
        });
        let saved = ledger.saved.iter().map(|(&id, receipt)| Entry {
            id,
            category: Category::Saved,
            owners: &receipt.owners,
            submitted: receipt.submitted,
            ended: Some(receipt.ended),
            misfit: Some(receipt.misfit),
        });
        unsaved.chain(saved).filter(move |entry| ledger.may_see(user, entry.owners))
    }

    /// Sharing a run with a stranger tells neither their name nor what they call it.
    fn claims(&self, entry: &Entry<'a>) -> impl Iterator<Item = (&'a String, &'a Claim)> {
        entry.owners.iter().filter(|(owner, _)| self.ledger.allows(owner, self.user, Access::Read))
    }
}

fn mentions<'a>(
    owner: &'a String,
    series: impl IntoIterator<Item = &'a String>,
    lowercase: &str,
) -> bool {
    [owner].into_iter().chain(series).any(|text| text.to_lowercase().contains(lowercase))
}
