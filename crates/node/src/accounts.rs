//! What any node does for the operator, and for users about their own accounts.

use super::Node;
use bytes::Bytes;
use ebbtide_controller::ledger::{Applied, Command};
use ebbtide_controller::{Controller, LeaderRequest};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::timeouts::SEARCH_PATIENCE;
use ebbtide_protocol::tokens::{Bearer, Grant, Issuer, Revoked};
use ebbtide_protocol::{Change, Error, Result, Users, wire};
use tokio::time::timeout;

tokio::task_local!(static BEARER: Bearer);

/// The token of the request that this task serves, if it serves one.
pub(super) fn bearer() -> Option<Bearer> {
    BEARER.try_with(Bearer::clone).ok()
}

pub(super) fn signed(ask: LeaderRequest) -> LeaderRequest {
    match bearer() {
        Some(bearer) => LeaderRequest::As(bearer, Box::new(ask)),
        None => ask,
    }
}

impl Node {
    /// Serves a user's request. All that it asks of the leader names the token, and the leader
    /// checks that when it acts: this node may be cut off, and the request may take any time.
    pub async fn serve_as<T>(&self, bearer: Bearer, request: impl Future<Output = T>) -> Result<T> {
        if self.has_revoked(&bearer).await? {
            return Err(Error::revoked());
        }
        Ok(BEARER.scope(bearer, request).await)
    }

    /// For the operator: the number up to which a user's tokens are void.
    pub async fn revoked_until(&self, asker: &str, user: &str) -> Result<u64> {
        Ok(self.revocations_for(asker).await?.of(user).into_values().max().unwrap_or(0))
    }

    async fn revocations_for(&self, asker: &str) -> Result<Revoked> {
        if asker != ADMIN {
            return Err(Error::rejected("only the operator may ask that"));
        }
        self.all_revocations().await
    }

    async fn all_revocations(&self) -> Result<Revoked> {
        let mut all: Revoked = self.ask_leader(LeaderRequest::Revoked).await?;
        all.add(&self.revocations.all());
        Ok(all)
    }

    /// Of the tokens that are granted now: the ledger, and its present life.
    pub(super) async fn issuers(&self) -> Result<[Issuer; 2]> {
        self.ready().await?;
        let ledger = self.ledger().ok_or_else(Error::no_leader)?;
        Ok([Issuer(ledger), Issuer(ledger ^ self.life().number())])
    }

    /// For the operator: what a user's next token is to say.
    pub async fn grant(&self, asker: &str, user: &str) -> Result<Bearer> {
        let (known, issuers) = (self.revocations_for(asker).await?, self.issuers().await?);
        self.ask_leader::<()>(LeaderRequest::MayGrant).await?;
        for issuer in issuers.into_iter().filter(|&issuer| !known.covers(issuer)) {
            self.log_revocation(issuer.entry(), 0).await?;
        }
        // Read again, since a restore spares only the issuers that have been logged.
        let ([ledger, life], seen) = (issuers, self.all_revocations().await?.of(user));
        let number = seen.values().max().map_or(Some(1), |last| last.checked_add(1));
        let number =
            number.ok_or_else(|| Error::Rejected(format!("{user} has been revoked for good")))?;
        let grant = Grant { ledger, life: Some(life), seen };
        Ok(Bearer { grant, ..Bearer::new(user, Some(number)) })
    }

    /// Whether it holds of the leader's list as last heard, or of this node's own.
    fn any_list(&self, holds: impl Fn(&Revoked) -> bool) -> bool {
        let is_told = holds(&self.known.borrow().roster.notices.revoked);
        is_told || self.revocations.with(holds)
    }

    /// Refuses a user's token unless this cluster has the revocations of the ledger that granted it.
    pub async fn check_issuer(&self, issuer: Issuer) -> Result<()> {
        self.check_former_members(issuer)?;
        let is_covered = self.any_list(|list| list.covers(issuer))
            || self.all_revocations().await?.covers(issuer);
        is_covered.then_some(()).ok_or_else(Error::unknown_issuer)
    }

    pub async fn users(&self, user: &str) -> Result<Users> {
        self.ask_leader(LeaderRequest::Users { user: user.into() }).await
    }

    pub async fn change(&self, user: &str, change: Change, request: Option<u64>) -> Result<()> {
        change.check()?;
        if let (ADMIN, &Change::Remove { job, saved_by: None }) = (user, &change) {
            self.remove_unlisted(job).await?;
        }
        self.commit(Command::Change(user.into(), change, request)).await
    }

    pub(super) async fn commit(&self, command: Command) -> Result<()> {
        self.ask_leader::<Applied>(LeaderRequest::Commit(command)).await.map(drop)
    }

    /// The leader tells every node of a revocation at once.
    pub async fn has_revoked(&self, bearer: &Bearer) -> Result<bool> {
        if bearer.granted.is_none() {
            return Ok(false);
        }
        if !self.is_salvaged() {
            self.ready().await.map_err(super::service::with_advice)?;
        }
        Ok(self.any_list(|list| list.check(bearer).is_err()))
    }

    /// The node's own copy of the revocations may know more than a new ledger. It also has each
    /// revocation before that is said to be done.
    pub(super) async fn answer_as_leader(
        &self,
        controller: &Controller,
        ask: LeaderRequest,
    ) -> Result<Bytes> {
        let mut inner = &ask;
        if let LeaderRequest::As(bearer, ask) = &ask {
            self.revocations.with(|own| own.check(bearer))?;
            bearer.granted.map_or(Ok(()), |_| self.check_former_members(bearer.grant.ledger))?;
            inner = ask;
        }
        let is_revocation = matches!(
            inner,
            LeaderRequest::Commit(
                Command::Change(_, Change::Revoke { .. } | Change::Void { .. }, _)
                    | Command::MergeRights(..)
            )
        );
        let asks_for_the_list = matches!(inner, LeaderRequest::Revoked);
        let is_restore = matches!(inner, LeaderRequest::Replaces(_));
        let denial = match inner {
            &LeaderRequest::Status { job, .. } => Some(Error::no_job(job)),
            _ => None,
        };
        let answer = controller.answer(ask).await;
        if let Some(ledger) = self.ledger().filter(|_| denial.is_some_and(|it| answer == Err(it))) {
            // Those who may know of a revocation may know of the job.
            self.check_former_members(Issuer(ledger))?;
        }
        let answer = answer?;
        if asks_for_the_list {
            let mut all = controller.revoked();
            all.add(&self.revocations.all());
            return Ok(wire::encode(&all));
        }
        if is_restore && wire::decode(&answer)? {
            self.begin_replacement()?;
        }
        if is_revocation {
            let (node, revoked) = (self.calls.node()?, controller.revoked());
            self.revocations.add(revoked.clone(), None)?;
            let write = tokio::spawn(async move { node.keep_revoked(revoked) });
            let hung = || Error::unavailable("the leader's disk does not answer");
            let kept = timeout(SEARCH_PATIENCE, write).await.ok().and_then(Result::ok);
            // Other controllers have it in their logs, and the file is tried again later.
            if self.voters == 1 {
                kept.ok_or_else(hung)??;
            }
        }
        Ok(answer)
    }
}
