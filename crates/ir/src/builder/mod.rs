//! Builds one rank's program, checking each instruction as it is added.
//!
//! The builder simplifies nothing. Ranks see different constants and extents, so a shortcut that
//! only some of them took could make the bits depend on the rank count.

mod ops;

pub use ops::{Probed, Received, Request};

use crate::problem::require;
use crate::typing::output_types;
use crate::*;
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// A mistake in a model, found while it is traced.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{site}: {problem}")]
pub struct BuildError {
    pub site: Arc<str>,
    pub problem: Problem,
}

pub type Built<T> = Result<T, BuildError>;

/// A call that fails adds nothing, so building may go on after it.
#[derive(Debug)]
pub struct Builder {
    tables: Tables,
    /// The blocks being built, outermost first, each with its serial number.
    open: Vec<(Block, usize)>,
    /// By serial number, whether a block is still open.
    is_open: Vec<bool>,
    /// By value, the serial number of the block that defines it.
    homes: Vec<usize>,
    constants: FxHashMap<Value, Arc<[f64]>>,
    site_numbers: FxHashMap<Arc<str>, Site>,
    site: Site,
}

impl Default for Builder {
    fn default() -> Self {
        Self::new()
    }
}

impl Builder {
    pub fn new() -> Self {
        Self {
            tables: Tables { sites: vec!["<model>".into()], ..Tables::default() },
            open: vec![(Block::default(), 0)],
            is_open: vec![true],
            homes: Vec::new(),
            constants: FxHashMap::default(),
            site_numbers: FxHashMap::default(),
            site: Site::default(),
        }
    }

    /// Starts an empty main block, for instructions whose values and sites are in these tables.
    pub fn resume(tables: Tables) -> Self {
        Self { homes: vec![0; tables.types.len()], tables, ..Self::new() }
    }

    /// The rank's program. Put one for each rank in a [`Program`].
    pub fn finish(mut self) -> Built<RankProgram> {
        if self.depth() > 0 {
            return Err(self.error(Problem::Malformed("a loop or branch was left open".into())));
        }
        Ok(RankProgram { main: self.open.remove(0).0, tables: self.tables })
    }

    pub fn tables(&self) -> &Tables {
        &self.tables
    }

    pub fn into_tables(self) -> Tables {
        self.tables
    }

    /// Adds to [`Tables::bounds`].
    pub fn bound(&mut self, context: crate::Context, elements: u64) {
        self.tables.bounds.insert(context, elements);
    }

    /// Names the source position, as `file:line`, of the instructions that follow.
    pub fn set_site(&mut self, position: &str) {
        self.site = self.site_numbers.get(position).copied().unwrap_or_else(|| {
            let (position, site) = (Arc::from(position), Site::at(self.tables.sites.len() as u32));
            self.tables.sites.push(Arc::clone(&position));
            self.site_numbers.insert(position, site);
            site
        });
    }

    /// Returns to a position that the tables already hold.
    pub fn use_site(&mut self, site: Site) {
        self.site = site;
    }

    pub fn site(&self) -> Site {
        self.site
    }

    /// Places a problem at the current source position.
    pub fn error(&self, problem: Problem) -> BuildError {
        BuildError { site: self.tables.sites[self.site.line as usize].clone(), problem }
    }

    pub fn type_of(&self, value: Value) -> &Type {
        &self.tables[value]
    }

    /// The numbers of a value that `Const` made: one for each element, or one for all.
    pub fn known(&self, value: Value) -> Option<&[f64]> {
        self.constants.get(&value).map(|numbers| &numbers[..])
    }

    /// The one number that fills a value that `Const` made.
    pub fn known_number(&self, value: Value) -> Option<f64> {
        self.known(value).filter(|numbers| numbers.len() == 1).map(|numbers| numbers[0])
    }

    /// Whether the current block may use a value.
    pub fn in_scope(&self, value: Value) -> bool {
        self.homes.get(value.0 as usize).is_some_and(|&home| self.is_open[home])
    }

    /// How many blocks are open inside the main one.
    pub fn depth(&self) -> usize {
        self.open.len() - 1
    }

    /// Starts a nested block, and returns its parameters. Instructions go there until `close`.
    pub fn open(&mut self, params: &[Type]) -> Vec<Value> {
        self.open.push((Block::default(), self.is_open.len()));
        self.is_open.push(true);
        let params: Vec<_> = params.iter().map(|ty| self.new_value(ty.clone())).collect();
        self.current().0.params.clone_from(&params);
        params
    }

    /// Ends the innermost block, even if it fails. To abandon a block, close it with no results.
    pub fn close(&mut self, results: &[Value]) -> Built<Block> {
        if self.depth() == 0 {
            return Err(self.error(Problem::Malformed("no loop or branch is open".into())));
        }
        let usable = self.check_scope(results);
        let (block, serial) = self.open.remove(self.depth());
        self.is_open[serial] = false;
        usable.map_err(|problem| self.error(problem))?;
        Ok(Block { results: results.to_vec(), ..block })
    }

    /// Adds any instruction, inferring its outputs as [`output_types`] does.
    pub fn infer(&mut self, op: Op, args: &[Value], stated: Option<&Type>) -> Built<&[Value]> {
        let types = self
            .check_scope(args)
            .and_then(|()| output_types(&op, args, stated, &self.tables))
            .map_err(|problem| self.error(problem))?;
        Ok(self.add(op, args, types))
    }

    /// Moves an instruction of a closed block into the current one, unchecked.
    pub fn append(&mut self, inst: Inst) {
        let serial = self.current().1;
        inst.outs.iter().for_each(|out| self.homes[out.0 as usize] = serial);
        if let Op::Const(numbers) = &inst.op {
            self.constants.insert(inst.outs[0], numbers.clone());
        }
        self.current().0.insts.push(inst);
    }

    /// The instructions so far of each open block, the outermost first.
    pub fn open_blocks(&self) -> Vec<&[Inst]> {
        self.open.iter().map(|(block, _)| &block.insts[..]).collect()
    }

    /// Empties the current block, so that its instructions can be appended in another order.
    pub fn take_back(&mut self) -> Vec<Inst> {
        std::mem::take(&mut self.current().0.insts)
    }

    /// A value for an instruction that is to be appended.
    pub fn new_value(&mut self, ty: Type) -> Value {
        let serial = self.current().1;
        self.homes.push(serial);
        self.tables.new_value(ty)
    }

    fn add(&mut self, op: Op, args: &[Value], outs: impl IntoIterator<Item = Type>) -> &[Value] {
        let outs = outs.into_iter().map(|ty| self.new_value(ty)).collect();
        self.append(Inst { op, args: args.to_vec(), outs, site: self.site });
        let insts = &self.current().0.insts;
        &insts[insts.len() - 1].outs
    }

    fn current(&mut self) -> &mut (Block, usize) {
        self.open.last_mut().expect("the main block is never closed")
    }

    fn check_scope(&self, values: &[Value]) -> Result<(), Problem> {
        require!(
            self.homes.len() < MAX_VALUES,
            Limit,
            "a rank's program may have at most {MAX_VALUES} values; \
             is a Python loop doing the work of a time loop?"
        );
        if values.iter().all(|&value| self.in_scope(value)) {
            Ok(())
        } else {
            Err(Problem::Escaped)
        }
    }
}
