//! What any node does for the operator, and for users about their own accounts.

use super::Node;
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::{Applied, Command};
use ebbtide_protocol::credentials::Bearer;
use ebbtide_protocol::{Change, Result, Users};

impl Node {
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
        let Some(granted) = bearer.granted else { return Ok(false) };
        self.ready().await?;
        let told = self.known.borrow().roster.notices.revoked.get(&bearer.user).copied();
        Ok(told.max(self.revocations.until(&bearer.user)).is_some_and(|until| granted <= until))
    }
}
