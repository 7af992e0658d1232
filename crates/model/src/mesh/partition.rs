//! Dividing a mesh's nodes among the ranks, and finding each rank's ghosts.

use std::sync::{Arc, Mutex, PoisonError};

/// Bisection coarsens the graph again at every level. More nodes than this are cut all ways at once.
const MOST_BISECTED: usize = 1 << 21;
/// That is only done for parts of this size, since it may leave a small one empty.
const LARGE_PART: usize = 512;
/// By how many thousandths such a part may exceed the mean.
const IMBALANCE: metis::Idx = 10;

/// What one rank holds, by global numbers.
#[derive(Debug)]
pub(super) struct Part {
    /// The owned nodes in ascending order, and then the ghosts, by owner and number.
    pub nodes: Arc<[usize]>,
    pub owned: usize,
    /// In ascending order, so that sums over elements have one order for every rank count.
    pub elements: Arc<[usize]>,
}

#[derive(Debug)]
pub(super) struct Partition {
    pub elements: Vec<usize>,
    pub owners: Vec<usize>,
    pub parts: Vec<Part>,
}

impl Partition {
    /// `elements` holds `corners` nodes for each element.
    pub fn new(
        nodes: usize,
        elements: Vec<usize>,
        corners: usize,
        layers: usize,
        ranks: usize,
    ) -> Result<Self, String> {
        if let Some(i) = elements.iter().position(|&node| node >= nodes) {
            let (element, node, last) = (i / corners, elements[i], nodes - 1);
            return Err(format!(
                "element {element} has node {node}, but the nodes are 0 to {last}"
            ));
        }
        let touching = Touching::new(nodes, &elements, corners);
        let nodes_of = |element: usize| elements[element * corners..][..corners].iter().copied();
        let neighbours = |node: usize| in_order(touching.of(node).flat_map(nodes_of));
        let owners = divide(nodes, ranks, neighbours)?;

        let mut own_nodes = vec![Vec::new(); ranks];
        owners.iter().enumerate().for_each(|(node, &rank)| own_nodes[rank].push(node));
        let part = |(rank, mut nodes): (usize, Vec<usize>)| {
            let (owned, mut elements) = (nodes.len(), Vec::new());
            for _ in 0..layers {
                elements = in_order(nodes.iter().flat_map(|&node| touching.of(node)));
                let near = elements.iter().flat_map(|&element| nodes_of(element));
                let ghosts = in_order(near.filter(|&node| owners[node] != rank));
                if owned + ghosts.len() == nodes.len() {
                    break;
                }
                nodes.splice(owned.., ghosts);
            }
            nodes[owned..].sort_by_key(|&node| owners[node]);
            Part { nodes: nodes.into(), owned, elements: elements.into() }
        };
        let parts = own_nodes.into_iter().enumerate().map(part).collect();
        Ok(Self { elements, owners, parts })
    }
}

/// The elements that each node is in, all in one list.
struct Touching {
    starts: Vec<usize>,
    elements: Vec<usize>,
}

impl Touching {
    fn new(nodes: usize, all_corners: &[usize], corners: usize) -> Self {
        let (mut starts, mut elements) = (vec![0; nodes + 1], vec![0; all_corners.len()]);
        all_corners.iter().for_each(|&node| starts[node] += 1);
        (0..nodes).for_each(|node| starts[node + 1] += starts[node]);
        for (i, &node) in all_corners.iter().enumerate().rev() {
            starts[node] -= 1;
            elements[starts[node]] = i / corners;
        }
        Self { starts, elements }
    }

    fn of(&self, node: usize) -> impl Iterator<Item = usize> {
        self.elements[self.starts[node]..self.starts[node + 1]].iter().copied()
    }
}

/// Each of them once.
fn in_order(numbers: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}

/// Each node's rank, such that parts are of like size and few links cross between them.
fn divide(
    nodes: usize,
    ranks: usize,
    neighbours: impl Fn(usize) -> Vec<usize>,
) -> Result<Vec<usize>, String> {
    // METIS cannot fill every part of so small a graph, and says so on standard output.
    if ranks == 1 || nodes < 4 * ranks {
        return Ok((0..nodes).map(|node| node * ranks / nodes).collect());
    }
    let narrow = |n: usize| metis::Idx::try_from(n).map_err(|_| "it is too large".to_string());
    let (mut starts, mut links) = (vec![0], Vec::new());
    for node in 0..nodes {
        for other in neighbours(node).into_iter().filter(|&other| other != node) {
            links.push(narrow(other)?);
        }
        starts.push(narrow(links.len())?);
    }
    // Its random numbers are global, so two calls at once would not be repeatable.
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock().unwrap_or_else(PoisonError::into_inner);
    let mut owners = vec![0; nodes];
    let graph = metis::Graph::new(1, narrow(ranks)?, &starts, &links).map_err(|e| e.to_string())?;
    let graph = graph.set_option(metis::option::Seed(1));
    let cut = match nodes > MOST_BISECTED && nodes / ranks >= LARGE_PART {
        true => graph.set_option(metis::option::UFactor(IMBALANCE)).part_kway(&mut owners),
        false => graph.part_recursive(&mut owners),
    };
    cut.map_err(|e| e.to_string())?;
    Ok(owners.into_iter().map(|rank| rank as usize).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_mesh_gets_even_and_compact_parts() {
        let (side, ranks) = (MOST_BISECTED.isqrt() + 1, 64);
        let around = |node: usize| {
            let (y, x) = (node / side, node % side);
            let near = [(y.wrapping_sub(1), x), (y, x.wrapping_sub(1)), (y, x + 1), (y + 1, x)];
            Vec::from_iter(
                near.iter().filter(|&&(y, x)| y.max(x) < side).map(|(y, x)| y * side + x),
            )
        };
        let owners = divide(side * side, ranks, around).unwrap();
        let (mut sizes, mut crossings) = (vec![0; ranks], 0);
        for (node, &owner) in owners.iter().enumerate() {
            sizes[owner] += 1;
            crossings += around(node).iter().filter(|&&other| owners[other] > owner).count();
        }
        let mean = owners.len() / ranks;
        assert!(sizes.iter().all(|size| (90..102).contains(&(100 * size / mean))), "{sizes:?}");
        let between_squares = 2 * (ranks.isqrt() - 1) * side;
        assert!(2 * crossings < 3 * between_squares, "{crossings}");
    }
}
