//! What any node does for the operator, and for users about their own accounts.

use super::Node;
use bytes::Bytes;
use ebbtide_controller::ledger::{Applied, Command};
use ebbtide_controller::{Controller, LeaderRequest};
use ebbtide_protocol::credentials::{ADMIN, Bearer, Issuer};
use ebbtide_protocol::{Change, Error, Result, Users, wire};
use std::num::NonZeroU64;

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
        if asker != ADMIN {
            return Err(Error::rejected("only the operator may ask that"));
        }
        Ok(self.revocation(user).await?.unwrap_or(0))
    }

    async fn revocation(&self, name: &str) -> Result<Option<u64>> {
        let told: Option<u64> = self.ask_leader(LeaderRequest::Revoked(name.into())).await?;
        Ok(told.max(self.revocations.until(name)))
    }

    /// For the operator: the number and the issuer of a user's next token.
    pub async fn grant(&self, asker: &str, user: &str) -> Result<(NonZeroU64, Issuer)> {
        let number = NonZeroU64::MIN.checked_add(self.revoked_until(asker, user).await?);
        let number =
            number.ok_or_else(|| Error::Rejected(format!("{user} has been revoked for good")))?;
        let issuer = Issuer(self.ledger().ok_or_else(Error::no_leader)?);
        if self.revocation(&issuer.entry()).await?.is_none() {
            self.log_revocation(issuer.entry(), 0).await?;
        }
        Ok((number, issuer))
    }

    /// Refuses a user's token unless this cluster has the revocations of the ledger that granted it.
    pub async fn check_issuer(&self, issuer: Issuer) -> Result<()> {
        let entry = issuer.entry();
        let is_told = self.known.borrow().roster.notices.revoked.contains_key(&entry);
        if is_told || self.revocations.until(&entry).is_some() {
            return Ok(());
        }
        self.revocation(&entry).await?.map(drop).ok_or_else(Error::unknown_issuer)
    }

    pub async fn users(&self, user: &str) -> Result<Users> {
        self.ask_leader(LeaderRequest::Users { user: user.into() }).await
    }

    pub async fn change(&self, user: &str, change: Change, request: Option<u64>) -> Result<()> {
        change.check()?;
        self.ask_leader::<Applied>(LeaderRequest::Commit(Command::Change(
            user.into(),
            change,
            request,
        )))
        .await
        .map(drop)
    }

    /// The leader tells every node of a revocation at once.
    pub async fn has_revoked(&self, bearer: &Bearer) -> Result<bool> {
        if bearer.granted.is_none() {
            return Ok(false);
        }
        if !self.is_salvaged() {
            self.ready().await?;
        }
        let told = self.known.borrow().roster.notices.revoked.get(&bearer.user).copied();
        Ok(bearer.check(told.max(self.revocations.until(&bearer.user))).is_err())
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
            bearer.check(self.revocations.until(&bearer.user))?;
            inner = ask;
        }
        let revoked = match inner {
            LeaderRequest::Commit(Command::Change(
                _,
                Change::Revoke { user, .. } | Change::Void { user },
                _,
            )) => Some(user.clone()),
            _ => None,
        };
        let own = match inner {
            LeaderRequest::Revoked(name) => {
                self.revocations.until(name).map(|it| (name.clone(), it))
            }
            _ => None,
        };
        let answer = controller.answer(ask).await?;
        if let Some((name, until)) = own {
            return Ok(wire::encode(&controller.revoked_until(&name).max(Some(until))));
        }
        if let Some(user) = revoked
            && let Some(until) = controller.revoked_until(&user)
        {
            // Other controllers have it in their logs, and the file is tried again later.
            let kept = self.keep_revoked([(user, until)].into());
            kept.or_else(|error| if self.voters > 1 { Ok(()) } else { Err(error) })?;
        }
        Ok(answer)
    }
}
