//! `ebbtide web`, which stands between a cluster and a browser.

use crate::arguments::Asking;
use crate::clusters::connect;
use crate::output::print;
use ebbtide::Result;
use serde_json::json;

pub fn serve(port: Option<u16>, asking: &Asking) -> Result<()> {
    match connect(asking)?.serve_page(port.unwrap_or(0), |link| {
        _ = print(asking.json, link, json!({ "link": link }));
        eprintln!("Open it in a browser on this machine, and keep it to yourself. Ctrl-C ends it.");
    })? {}
}
