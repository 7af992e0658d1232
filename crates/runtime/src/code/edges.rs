//! Where inputs enter a block's fields and results leave them, so that no block needs either whole.

use ebbtide_ir::{Inst, Op, Sweeps, Tables, Value};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Edges {
    /// The reads that are only ever placed in the frame, and so can be fields from the start, with
    /// their other shapes on the way. Each has the place in its selection of the frame's corner.
    pub placed: BTreeMap<Value, [isize; 2]>,
    /// What is cut from fields only for records and gradients. The first block alone has these.
    pub results: BTreeSet<Value>,
}

/// `None` stands for any use but as an argument.
type Users = BTreeMap<Value, Vec<Option<Inst>>>;

impl Edges {
    pub fn new(Sweeps { tables, phases }: &Sweeps) -> Self {
        let (mut users, mut reads, mut cuts) = (Users::new(), Vec::new(), Vec::new());
        for phase in phases {
            let mut passed = phase.initial.clone();
            let reverse = phase.reverse.iter().flat_map(|r| [&r.again, &r.start, &r.step]);
            for block in [&phase.first, &phase.lagging].into_iter().chain(reverse) {
                passed.extend(&block.results);
                block.visit(&mut |inst| {
                    passed.extend(inst.op.blocks().flat_map(|nested| &nested.results));
                    let user = inst.op.blocks().next().is_none().then(|| inst.clone());
                    inst.args.iter().for_each(|&x| users.entry(x).or_default().push(user.clone()));
                    reads.extend(matches!(inst.op, Op::Read { .. }).then(|| inst.outs[0]));
                    cuts.extend(is_cut(inst).then(|| inst.clone()));
                });
            }
            passed.into_iter().for_each(|value| users.entry(value).or_default().push(None));
        }
        let is_field = |value: Value| tables[value].is_field;
        let mut placed = BTreeMap::new();
        for read in reads {
            let mut forms = Vec::new();
            if let Some(corner) = corner(read, &users, tables, &mut forms) {
                placed.extend(forms.into_iter().map(|form| (form, corner)));
            }
        }
        let mut results = BTreeSet::new();
        for Inst { op, args, outs, .. } in &cuts {
            let leaves = matches!(op, Op::Window { .. }) && is_field(args[0]);
            if !is_field(outs[0]) && (leaves || args.iter().any(|x| results.contains(x))) {
                results.insert(outs[0]);
            }
        }
        let ends = |user: &Option<Inst>, results: &BTreeSet<_>| match user {
            Some(Inst { op: Op::Record { .. } | Op::AddGradient { .. }, .. }) => true,
            user => user.as_ref().is_some_and(|x| is_cut(x) && results.contains(&x.outs[0])),
        };
        while let Some(&needed) = (results.iter())
            .find(|&x| !users.get(x).into_iter().flatten().all(|user| ends(user, &results)))
        {
            results.remove(&needed);
        }
        Self { placed, results }
    }
}

/// Where all its users place a value in the frame, if they do. `forms` gets it in each of its shapes.
fn corner(x: Value, users: &Users, tables: &Tables, forms: &mut Vec<Value>) -> Option<[isize; 2]> {
    forms.push(x);
    let (from, map) = tables[x].shape.split_last_chunk::<2>()?;
    let corners = users.get(&x)?.iter().map(|user| {
        let Inst { op, outs, .. } = user.as_ref()?;
        let to = &tables[*outs.first()?];
        match op {
            Op::Reshape if to.shape.ends_with(map) => corner(outs[0], users, tables, forms),
            Op::Window { offset } if to.is_field && to.shape.starts_with(from) => {
                let (layers, &corner) = offset.split_last_chunk()?;
                layers.iter().all(|&by| by == 0).then_some(corner)
            }
            _ => None,
        }
    });
    corners.reduce(|a, b| a.filter(|_| a == b))?
}

fn is_cut(inst: &Inst) -> bool {
    matches!(inst.op, Op::Window { .. } | Op::Select | Op::Reshape | Op::Update { .. })
}
