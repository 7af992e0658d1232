//! The calls of NetCDF's Fortran 90 interface that read. As with text files, what they read is known
//! while tracing. The files themselves are opened by whoever gave the [`Netcdf`].

use super::text::trimmed;
use super::{Given, Machine};
use crate::halt::{refuse, require};
use crate::memory::{Type, View};
use crate::read::syntax::{Argument, Expr};
use std::path::{Path, PathBuf};
use std::rc::Rc;

/// The library's own numbers, which programs test for.
const NO_FILE: i64 = 2;
const BAD_ID: i64 = -33;
const BAD_START: i64 = -40;
const NO_ATTRIBUTE: i64 = -43;
const NO_DIMENSION: i64 = -46;
const NO_VARIABLE: i64 = -49;
const BAD_COUNT: i64 = -57;

/// The arguments that can be traced, in their order.
const CALLS: [(&str, &[&str]); 9] = [
    ("open", &["path", "mode", "ncid"]),
    ("close", &["ncid"]),
    ("inq_dimid", &["ncid", "name", "dimid"]),
    ("inquire_dimension", &["ncid", "dimid", "name", "len"]),
    ("inq_varid", &["ncid", "name", "varid"]),
    ("inquire_variable", &["ncid", "varid", "name", "xtype", "ndims", "dimids"]),
    ("get_att", &["ncid", "varid", "name", "values"]),
    ("get_var", &["ncid", "varid", "values", "start", "count", "stride"]),
    ("strerror", &["ncerr"]),
];

/// Of a variable: the start, count and stride along each dimension.
type Part = [[usize; 3]];

/// Values are given as they are stored, neither unpacked nor masked.
#[derive(Clone, Copy)]
pub struct Netcdf {
    pub header: fn(&Path) -> Result<Header, String>,
    pub values: fn(&Path, &str, &Part) -> Result<Given, String>,
}

pub struct Header {
    pub dimensions: Vec<(String, usize)>,
    pub variables: Vec<Variable>,
    pub attributes: Vec<(String, Given)>,
}

pub struct Variable {
    pub name: String,
    /// As `nf90_double`.
    pub xtype: i64,
    /// By their places in the header, with the slowest first.
    pub dimensions: Vec<usize>,
    pub attributes: Vec<(String, Given)>,
}

/// By their handles, from 1.
pub type Datasets = Vec<Option<Rc<(PathBuf, Header)>>>;

struct Arguments<'a> {
    machine: &'a Machine,
    named: Vec<(&'a str, &'a Expr)>,
}

impl Arguments<'_> {
    fn optional(&self, name: &str) -> Option<&Expr> {
        self.named.iter().find(|(keyword, _)| *keyword == name).map(|(_, value)| *value)
    }

    fn required(&self, name: &str) -> &Expr {
        self.optional(name).unwrap_or_else(|| refuse!("this call lacks its `{name}`"))
    }

    fn integer(&self, name: &str) -> i64 {
        self.machine.integer(self.required(name))
    }

    fn text(&self, name: &str) -> String {
        String::from_utf8_lossy(trimmed(&self.machine.text(self.required(name)))).into()
    }

    fn list(&self, name: &str) -> Option<Vec<i64>> {
        self.optional(name).map(|list| self.machine.plain_list(&self.machine.indices(list)))
    }

    /// The item that an argument numbers from 1.
    fn pick<'t, T>(&self, name: &str, items: &'t [T], missing: i64) -> Result<&'t T, i64> {
        usize::try_from(self.integer(name) - 1).ok().and_then(|at| items.get(at)).ok_or(missing)
    }

    /// Fills the first elements of an argument, if it is there.
    fn set(&self, name: &str, given: Given) {
        let (machine, Some(argument)) = (self.machine, self.optional(name)) else { return };
        let view = machine.storage(argument);
        let Given::Known { dtype, elements, .. } = given else {
            require!(matches!(view.ty, Type::Text(_)), "the file has a string for this `{name}`");
            return machine.put(&view, &given, &[], name);
        };
        let count = elements.len();
        require!(matches!(view.ty, Type::Numeric(_)), "the file has numbers for this `{name}`");
        require!(count <= view.size(), "this `{name}` has no room for {count} numbers");
        if count > 0 {
            let part = match count == view.size() {
                true => view,
                false => {
                    view.sequence(&machine.memory, &vec![0.into(); view.rank()], &[], Some(count))
                }
            };
            let shape = part.shape().into_iter().rev().collect();
            machine.put(&part, &Given::Known { dtype, shape, elements }, &[], name);
        }
    }

    fn set_integers(&self, name: &str, numbers: impl IntoIterator<Item = usize>) {
        let elements = numbers.into_iter().map(|number| number as f64).collect();
        self.set(
            name,
            Given::Known { dtype: ebbtide_model::DType::Int, shape: Vec::new(), elements },
        );
    }

    fn set_place<'t>(&self, name: &str, mut names: impl Iterator<Item = &'t String>) -> Option<()> {
        let wanted = self.text("name");
        names.position(|each| *each == wanted).map(|at| self.set_integers(name, [at + 1]))
    }

    /// What `nf90_get_var` reads, with the slowest dimension first.
    fn part(&self, extents: &[usize]) -> Result<Vec<[usize; 3]>, i64> {
        let shape = self.machine.storage(self.required("values")).shape();
        let [starts, counts, strides] = ["start", "count", "stride"].map(|name| self.list(name));
        let at = |list: &Option<Vec<i64>>, axis: usize| list.as_ref()?.get(axis).copied();
        let along = |(axis, &extent): (usize, &usize)| {
            let start = at(&starts, axis).unwrap_or(1) - 1;
            let count = at(&counts, axis).unwrap_or(shape.get(axis).map_or(1, |&len| len as i64));
            let stride = at(&strides, axis).unwrap_or(1);
            require!(stride > 0 && count >= 0, "a stride or a count is out of range");
            match start + (count - 1).max(0).saturating_mul(stride) < extent as i64 {
                _ if !(0..extent as i64 + i64::from(count == 0)).contains(&start) => Err(BAD_START),
                false if count > 0 => Err(BAD_COUNT),
                _ => Ok([start, count, stride].map(|number| number as usize)),
            }
        };
        let mut part =
            extents.iter().rev().enumerate().map(along).collect::<Result<Vec<_>, _>>()?;
        part.reverse();
        Ok(part)
    }
}

impl Machine {
    /// Gives the call's status.
    pub(super) fn netcdf(&self, name: &str, list: &[Argument]) -> View {
        let verb = name.trim_start_matches("nf90_");
        let (Some(library), Some((_, keywords))) =
            (self.options.netcdf, CALLS.iter().find(|(known, _)| *known == verb))
        else {
            refuse!("`{name}` cannot be traced. Name it, or a routine that calls it, in `omit`")
        };
        let named = list.iter().enumerate().map(|(at, Argument { keyword, value })| {
            let keyword = keyword.as_deref().or(keywords.get(at).copied());
            let known = keyword.filter(|keyword| keywords.contains(keyword));
            (known.unwrap_or_else(|| refuse!("`{name}` is traced only with {keywords:?}")), value)
        });
        let a = Arguments { machine: self, named: named.collect() };
        if verb == "strerror" {
            let text = Given::Text(format!("NetCDF's error {}", a.integer("ncerr")));
            return self.copy_of(&self.given_value(&text, 0, &[]));
        }
        self.require_once("reading a NetCDF file");
        let status = self.read_netcdf(verb, &a, library).err().unwrap_or(0);
        self.copy_of(&status.into())
    }

    fn read_netcdf(&self, verb: &str, a: &Arguments, library: Netcdf) -> Result<(), i64> {
        if verb == "open" {
            require!(a.integer("mode") == 0, "a NetCDF file can be opened only with nf90_nowrite");
            let path = self.options.folder.join(a.text("path"));
            if !path.exists() {
                return Err(NO_FILE);
            }
            let header = (library.header)(&path).unwrap_or_else(|why| refuse!("{why}"));
            self.datasets.borrow_mut().push(Some((path, header).into()));
            let handle = self.datasets.borrow().len();
            a.set_integers("ncid", [handle]);
            return Ok(());
        }
        let datasets = self.datasets.borrow().clone();
        let (path, header) = &**a.pick("ncid", &datasets, BAD_ID)?.as_ref().ok_or(BAD_ID)?;
        let variable = || a.pick("varid", &header.variables, NO_VARIABLE);
        match verb {
            "close" => self.datasets.borrow_mut()[a.integer("ncid") as usize - 1] = None,
            "inq_dimid" => {
                let names = header.dimensions.iter().map(|(name, _)| name);
                a.set_place("dimid", names).ok_or(NO_DIMENSION)?
            }
            "inq_varid" => {
                let names = header.variables.iter().map(|each| &each.name);
                a.set_place("varid", names).ok_or(NO_VARIABLE)?
            }
            "inquire_dimension" => {
                let (name, len) = a.pick("dimid", &header.dimensions, NO_DIMENSION)?;
                a.set("name", Given::Text(name.clone()));
                a.set_integers("len", [*len]);
            }
            "inquire_variable" => {
                let Variable { name, xtype, dimensions, .. } = variable()?;
                a.set("name", Given::Text(name.clone()));
                a.set_integers("xtype", [*xtype as usize]);
                a.set_integers("ndims", [dimensions.len()]);
                a.set_integers("dimids", dimensions.iter().rev().map(|at| at + 1));
            }
            "get_att" => {
                let all = if a.integer("varid") == 0 {
                    &header.attributes
                } else {
                    &variable()?.attributes
                };
                let name = a.text("name");
                let (_, value) = all.iter().find(|(each, _)| *each == name).ok_or(NO_ATTRIBUTE)?;
                a.set("values", value.clone());
            }
            _ => {
                let Variable { name, dimensions, .. } = variable()?;
                let part =
                    a.part(&Vec::from_iter(dimensions.iter().map(|&at| header.dimensions[at].1)))?;
                let room = self.storage(a.required("values")).size();
                let count = part.iter().map(|[_, count, _]| *count).fold(1, usize::saturating_mul);
                require!(count <= room, "this `values` has no room for {count} numbers");
                a.set(
                    "values",
                    (library.values)(path, name, &part).unwrap_or_else(|why| refuse!("{why}")),
                );
            }
        }
        Ok(())
    }
}
