//! A sweep on one tile. Any thread may take it a few rows on, and it can do without its rings between
//! those turns, at the price of computing a margin again.

use crate::pipeline::Pipeline;
use crate::rings::Rings;
use crate::sweep::Sweep;
use crate::task::{Mark, Task};
use crate::tiling::Tile;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub struct Lane {
    pub sweep: Arc<Sweep>,
    tile: usize,
    /// Its work, from where a new task would begin.
    left: Tile,
    mark: Mark,
    is_careful: bool,
    /// Before its rings, so that it is dropped first.
    task: Option<Task>,
    pub rings: Option<Rings>,
}

impl Lane {
    pub fn new(sweep: Arc<Sweep>, tile: usize) -> Self {
        let left = sweep.work_in(&sweep.tiling.tiles[tile]).tile();
        let is_careful = sweep.tiling.is_careful[tile].load(Relaxed);
        Self { sweep, tile, left, mark: Mark::default(), is_careful, task: None, rings: None }
    }

    fn pipeline(&self) -> &Arc<Pipeline> {
        let plan = &self.sweep.plan;
        plan.guarded.as_ref().filter(|_| self.is_careful).unwrap_or(&plan.usual)
    }

    fn has_work(&self) -> bool {
        !self.left.y.is_empty() && !self.left.x.is_empty()
    }

    /// Those that it must be given before it goes on.
    pub fn lacking_lines(&self) -> Option<usize> {
        let lacks = self.rings.is_none() && self.has_work();
        lacks.then(|| self.pipeline().ring_lines(self.left.x.len()))
    }

    pub fn has_task(&self) -> bool {
        self.task.is_some()
    }

    /// Takes the turns before `until`, and gives the row before which all is stored. If a quick form
    /// gives up, it gives the turn from which the guarded one must go on, with other rings.
    pub fn advance(&mut self, until: i32) -> Result<i32, i32> {
        let Range { start, end } = self.left.y;
        if !self.has_work() || until <= start {
            return Ok(until);
        }
        if self.task.is_none() {
            let (pipeline, tile) = (self.pipeline().clone(), self.left.clone());
            let (mark, rings) = (std::mem::take(&mut self.mark), self.rings.as_mut());
            let rings = rings.expect("it has been given them");
            // SAFETY: the lane stops its task before it lets go of the rings.
            self.task = Some(unsafe { Task::new(self.sweep.clone(), pipeline, tile, mark, rings) });
        }
        let task = self.task.as_mut().expect("it was just made");
        match task.advance(until.min(end)) {
            Some(done) if until < end => Ok(done),
            Some(_) => {
                self.stop();
                Ok(until)
            }
            None => {
                self.stop();
                self.is_careful = true;
                self.sweep.tiling.is_careful[self.tile].store(true, Relaxed);
                Err(self.left.y.start)
            }
        }
    }

    /// Its rings are then free.
    pub fn stop(&mut self) {
        if let Some(task) = self.task.take() {
            (self.left.y.start, self.mark) = task.stop();
        }
    }
}
