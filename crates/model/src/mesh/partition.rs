//! Dividing a mesh's nodes among the ranks, and finding each rank's ghosts.

use std::sync::{Mutex, PoisonError};

/// What one rank holds, by global numbers.
#[derive(Debug, Default)]
pub(super) struct Part {
    /// The owned nodes in ascending order, and then the ghosts, by owner and number.
    pub nodes: Vec<usize>,
    pub owned: usize,
    /// In ascending order, so that sums over elements have one order for every rank count.
    pub elements: Vec<usize>,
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

        let mut parts: Vec<Part> = (0..ranks).map(|_| Part::default()).collect();
        owners.iter().enumerate().for_each(|(node, &rank)| parts[rank].nodes.push(node));
        for (rank, part) in parts.iter_mut().enumerate() {
            part.owned = part.nodes.len();
            for _ in 0..layers {
                part.elements = in_order(part.nodes.iter().flat_map(|&node| touching.of(node)));
                let near = part.elements.iter().flat_map(|&element| nodes_of(element));
                let ghosts = in_order(near.filter(|&node| owners[node] != rank));
                if part.owned + ghosts.len() == part.nodes.len() {
                    break;
                }
                part.nodes.splice(part.owned.., ghosts);
            }
            part.nodes[part.owned..].sort_by_key(|&node| owners[node]);
            part.nodes.shrink_to_fit();
            part.elements.shrink_to_fit();
        }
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
    graph
        .set_option(metis::option::Seed(1))
        .part_recursive(&mut owners)
        .map_err(|e| e.to_string())?;
    Ok(owners.into_iter().map(|rank| rank as usize).collect())
}
