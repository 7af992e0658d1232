//! Working with a cluster of the release before this one, or after it.

use crate::Client;
use ebbtide_protocol::http::Formats;
use ebbtide_protocol::sealed::Format;
use ebbtide_protocol::stored::{self, SCHEMA};
use ebbtide_protocol::timeouts::CLIENT_PATIENCE;
use ebbtide_protocol::{At, Error, Result};

impl Client {
    /// Whether the cluster reads only an older version of a format, which `its` picks out.
    pub(crate) fn lags_in(&self, format: &Format, its: fn(Formats) -> u32) -> Result<bool> {
        Ok(format.older_version().is_some() && its(self.formats()?) < format.schema.version())
    }

    /// Given the first bytes of a result.
    pub(crate) fn learn_to_read(&self, start: &[u8]) -> Result<()> {
        match stored::version_of(start).is_none_or(|version| SCHEMA.reads(version)) {
            true => Ok(()),
            false => SCHEMA.learn(self.formats()?.schema).at("the cluster's schema"),
        }
    }

    fn formats(&self) -> Result<Formats> {
        self.runtime.block_on(self.link.get("/v1/formats", CLIENT_PATIENCE))
    }
}

pub fn for_last_release(format: &Format, file: &[u8]) -> Result<Vec<u8>> {
    let refusal = |why| Error::Refused(format!("the cluster must be upgraded first, since {why}"));
    format.for_last_release(file).map_err(refusal)
}
