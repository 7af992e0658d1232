//! Parts each pass from the later ones where the least goes through memory, by a least cut.

use super::column::{Action, Column};
use super::passes::{Passes, Users};
use crate::network::{Network, UNLIMITED};

/// Loading a value in a second pass, and storing it as well.
const RELOADED: usize = 1;
const KEPT: usize = 4;

const NOW: usize = 0;
const LATER: usize = 1;

impl Passes {
    /// Moves steps up into `pass`, from as late as they can be.
    pub(super) fn fill(&mut self, column: &Column, pass: usize, users: &[Users]) {
        let (mut network, mut nodes) = (Network::new(2), Vec::with_capacity(users.len()));
        // Work beside a pivot costs little, since it fills the wait for each division.
        let pivots = column.steps.iter().zip(&self.place).filter(|x| x.0.action == Action::Pivot);
        let (waiting, mut free) = (Vec::from_iter(pivots.map(|x| *x.1)), Vec::new());
        for (id, step) in column.steps.iter().enumerate() {
            let is_at_hand = |arg: usize| nodes[arg] > LATER || self.ready[arg] <= pass;
            let can_rise = step.layers == self.passes[pass].layers
                && step.is_elementwise()
                && step.args().all(is_at_hand)
                && !waiting.contains(&self.place[id]);
            let node = match self.place[id] {
                Some(place) if place <= pass => NOW,
                Some(_) if can_rise => network.new_node(),
                _ => LATER,
            };
            if node > LATER {
                free.push(id);
                for arg in step.args().filter(|&arg| nodes[arg] > LATER) {
                    network.link(nodes[arg], node, UNLIMITED);
                }
            }
            nodes.push(node);
        }
        if free.is_empty() {
            return;
        }
        for (id, step) in column.steps.iter().enumerate() {
            let is_made = self.place[id] >= Some(pass);
            if column.height(id) == 1 || self.place[id].is_none() && !step.is_layered_load() {
                continue;
            }
            let later = users[id].iter().filter(|&&user| self.place[user] >= Some(pass));
            let pins = || later.clone().chain(is_made.then_some(&id)).map(|&pin| nodes[pin]);
            if pins().any(|pin| pin > LATER) && pins().nth(1).is_some() {
                // It costs once if any of these is on either side.
                let [enter, leave] = [(); 2].map(|()| network.new_node());
                network.link(enter, leave, if is_made { KEPT } else { RELOADED });
                for pin in pins() {
                    network.link(pin, enter, UNLIMITED);
                    network.link(leave, pin, UNLIMITED);
                }
            }
        }
        // Of equal cuts this one moves the most, so that a pivot's factor is kept and not made again.
        let stays = network.least_cut(&[LATER], NOW);
        for id in free.into_iter().filter(|&id| !stays[nodes[id]]) {
            self.put(column, id, pass);
        }
    }
}
