//! Ending a download when its user loses the right to it.
//!
//! The leader calls a withdrawal done only once this node has heard of it, or has lost its lease. So
//! the right need be asked for again only after one of those.

use super::Node;
use super::accounts::bearer;
use ebbtide_controller::ledger::Moment;
use ebbtide_protocol::timeouts::{TICK, TRANSFER_PATIENCE};
use ebbtide_protocol::tokens::Bearer;
use ebbtide_protocol::{JobId, Result};
use std::sync::Arc;
use tokio::time::{Instant, sleep};

pub struct Permit {
    node: Arc<Node>,
    bearer: Bearer,
    job: JobId,
    /// The last withdrawal that the node had heard of, before the right was last asked for.
    withdrawn: Moment,
}

impl Node {
    /// To be taken before the result is asked for, by the task that serves the request.
    pub fn permit(self: &Arc<Self>, job: JobId) -> Permit {
        let bearer = bearer().expect("the request has been admitted");
        Permit { node: self.clone(), bearer, job, withdrawn: self.known.borrow().view.withdrawn }
    }
}

impl Permit {
    /// Succeeds if one more piece may be sent.
    pub async fn check(&mut self) -> Result<()> {
        let Self { node, bearer, job, .. } = &*self;
        // In this order, since a new lease comes with the news.
        let is_in_touch = node.has_lease() || node.is_salvaged();
        let (withdrawn, began) = (node.known.borrow().view.withdrawn, Instant::now());
        if is_in_touch && withdrawn == self.withdrawn {
            return Ok(());
        }
        loop {
            let ask = Box::pin(node.result_blob(bearer.account(), *job));
            match node.serve_as(bearer.clone(), ask).await.flatten() {
                Err(error) if error.is_transient() && began.elapsed() < TRANSFER_PATIENCE => {
                    sleep(TICK).await
                }
                answer => return answer.map(|_| self.withdrawn = withdrawn),
            }
        }
    }
}
