//! Dividing a mesh's nodes among the ranks, and finding each rank's ghosts.

use std::collections::BTreeSet;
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
        let mut touching = vec![Vec::new(); nodes];
        elements.iter().enumerate().for_each(|(i, &node)| touching[node].push(i / corners));
        let nodes_of = |element: usize| elements[element * corners..][..corners].iter().copied();
        let neighbours = |node: usize| touching[node].iter().flat_map(|&element| nodes_of(element));
        let owners = divide(nodes, ranks, |node| neighbours(node).collect())?;

        let mut parts: Vec<Part> = (0..ranks).map(|_| Part::default()).collect();
        owners.iter().enumerate().for_each(|(node, &rank)| parts[rank].nodes.push(node));
        for (rank, part) in parts.iter_mut().enumerate() {
            let mut reached = BTreeSet::from_iter(part.nodes.iter().copied());
            for _ in 0..layers {
                let near = reached.iter().flat_map(|&node| touching[node].iter().copied());
                part.elements = Vec::from_iter(BTreeSet::from_iter(near));
                let before = reached.len();
                reached.extend(part.elements.iter().flat_map(|&element| nodes_of(element)));
                if reached.len() == before {
                    break;
                }
            }
            part.owned = part.nodes.len();
            part.nodes.extend(reached.into_iter().filter(|&node| owners[node] != rank));
            part.nodes[part.owned..].sort_by_key(|&node| owners[node]);
        }
        Ok(Self { elements, owners, parts })
    }
}

/// Each node's rank, such that parts are of like size and few links cross between them.
fn divide(
    nodes: usize,
    ranks: usize,
    neighbours: impl Fn(usize) -> BTreeSet<usize>,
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
