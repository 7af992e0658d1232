//! How an embedded node and its clients know of each other.
//!
//! Each client holds a shared lock on one file, which the system takes back however the client
//! ends. The node takes the whole lock to decide whether to stop. The file's length carries that
//! decision back, since a length needs no room on a full disk.

use std::fs::File;
use std::io;
use std::time::Duration;

pub struct Presence(pub File);

impl Presence {
    pub fn arrive(&self) -> io::Result<()> {
        self.0.lock_shared()
    }

    /// Wipes the node's last decision, which was made before this client had done its work.
    pub fn leave(&self) {
        _ = self.0.set_len(0);
        _ = self.0.unlock();
    }

    pub fn node_stays(&self) -> bool {
        self.0.metadata().is_ok_and(|file| file.len() > 0)
    }

    /// For a client that has left. It looks more than once, since another that is looking holds the
    /// lock for an instant.
    pub fn has_clients(&self) -> bool {
        (0..3).all(|look| {
            std::thread::sleep(look * Duration::from_micros(100));
            let is_shared = self.0.try_lock().is_err() && self.0.try_lock_shared().is_ok();
            _ = self.0.unlock();
            is_shared
        })
    }

    /// No client can arrive for as long as the node then keeps this.
    pub fn until_deserted(self) -> io::Result<Self> {
        self.0.lock().map(|()| self)
    }

    pub fn stay(self) {
        _ = self.0.set_len(1);
    }
}
