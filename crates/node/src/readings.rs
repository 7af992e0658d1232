//! How this node stands, for Prometheus.

use super::Node;
use ebbtide_controller::metrics::Readings;
use ebbtide_store::{Backlog, blocking};
use std::sync::atomic::Ordering::Relaxed;

impl Node {
    /// The leader adds the figures of the whole cluster.
    pub async fn metrics(&self) -> String {
        let readings = Readings::default();
        let leads = match &self.controller {
            Some(controller) => controller.take_readings(&readings).await,
            None => false,
        };
        readings.level("leader", "Whether this node leads", u8::from(leads).into());
        let epochs = self.known.borrow().worker_groups.len();
        readings.level("node_jobs", "The jobs that have a part on this node", epochs as f64);
        if let Ok(bytes) = blocking(|| self.disk.free_bytes()) {
            readings.level("store_free_bytes", "On this node's disk", bytes as f64);
        }
        let Backlog { uncounted, chunks, lone_chunks } = self.store_status.lock().unwrap().backlog;
        for (name, help, count) in [
            ("repair_uncounted", "Stored things whose copies it has yet to count", uncounted),
            ("repair_chunks", "Chunks that it has yet to send to another node", chunks),
            ("repair_lone_chunks", "Those of them that have no other copy", lone_chunks),
        ] {
            readings.level(name, help, count as f64);
        }
        let tally = &self.shelf.tally;
        for (name, help, count) in [
            ("store_written_bytes_total", "To this node's disk", &tally.written_bytes),
            ("store_read_bytes_total", "From this node's disk", &tally.read_bytes),
            ("store_damaged_chunks_total", "Found on this node's disk", &tally.damaged_chunks),
        ] {
            readings.total(name, help, count.load(Relaxed));
        }
        readings.into_text()
    }
}
