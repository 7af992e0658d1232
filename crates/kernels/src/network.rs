//! The least cut of a network, by shortest augmenting paths.

use smallvec::SmallVec;

pub const UNLIMITED: usize = usize::MAX / 2;

pub struct Network {
    /// Each edge's end and the room that it has left. Its opposite is beside it.
    edges: Vec<(usize, usize)>,
    leaving: Vec<SmallVec<[usize; 8]>>,
}

impl Network {
    pub fn new(nodes: usize) -> Self {
        Self { edges: Vec::new(), leaving: vec![SmallVec::new(); nodes] }
    }

    pub fn new_node(&mut self) -> usize {
        self.leaving.push(SmallVec::new());
        self.leaving.len() - 1
    }

    pub fn link(&mut self, from: usize, to: usize, capacity: usize) {
        for (from, edge) in [(from, (to, capacity)), (to, (from, 0))] {
            self.leaving[from].push(self.edges.len());
            self.edges.push(edge);
        }
    }

    /// For each node, whether it stays with the sources. Of equal cuts, this is the nearest to them.
    pub fn least_cut(mut self, sources: &[usize], sink: usize) -> Vec<bool> {
        let mut stays = vec![false; self.leaving.len()];
        // Most searches end within a few nodes, so only those are cleared.
        let (mut came_by, mut seen) = (vec![None; stays.len()], Vec::new());
        for &source in sources {
            while !stays[source] {
                seen.drain(..).for_each(|node: usize| came_by[node] = None);
                seen.push(source);
                let mut next = 0;
                while let Some(&node) = seen.get(next).filter(|_| came_by[sink].is_none()) {
                    next += 1;
                    for &edge in &self.leaving[node] {
                        let (to, room) = self.edges[edge];
                        if room > 0 && to != source && !stays[to] && came_by[to].is_none() {
                            came_by[to] = Some(edge);
                            seen.push(to);
                        }
                    }
                }
                let before = |&edge: &usize| came_by[self.edges[edge ^ 1].0];
                let path = Vec::from_iter(std::iter::successors(came_by[sink], before));
                let Some(flow) = path.iter().map(|&edge| self.edges[edge].1).min() else {
                    seen.iter().for_each(|&node| stays[node] = true);
                    break;
                };
                for edge in path {
                    self.edges[edge].1 -= flow;
                    self.edges[edge ^ 1].1 += flow;
                }
            }
        }
        stays
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cut_is_cheaper() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let edges = [(); 20].map(|()| (rng.usize(..8), rng.usize(..8), rng.usize(..9)));
            let price = |stays: &dyn Fn(usize) -> bool| {
                edges.iter().filter(|x| stays(x.0) && !stays(x.1)).map(|x| x.2).sum::<usize>()
            };
            let mut network = Network::new(8);
            edges.iter().for_each(|&(from, to, capacity)| network.link(from, to, capacity));
            let stays = network.least_cut(&[0, 1], 7);
            let least = (0..128).map(|set: usize| price(&|node| (set | 3) >> node & 1 == 1)).min();
            assert!(stays[0] && stays[1] && !stays[7]);
            assert_eq!(Some(price(&|node| stays[node])), least);
        }
    }
}
