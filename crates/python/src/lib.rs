//! `ebbtide._native`: the modelling library and the client, as the Python package calls them.
//!
//! Nothing here is public. The documented interface, with its defaults, is in `python/ebbtide`.

mod array;
mod audit;
mod calibration;
mod comm;
mod control;
mod errors;
mod files;
mod fortran;
mod grid;
mod jobs;
mod mesh;
mod objective;
mod operand;
mod options;
mod placing;
mod posterior;
mod products;
mod profile;
mod run;
mod site;
mod stream;
mod trace;
mod trust;

#[global_allocator]
static ALLOCATOR: ebbtide::ir::HugePages = ebbtide::ir::HugePages;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::array::{
        add_at, along, bilinear, binary, broadcast_to, cast, combine_at, concatenate, extend,
        floats_from, get, interp, pad, reduce, reshape, roll, searchsorted, select, set, shift,
        transpose, tridiagonal, typed_like, unary, var,
    };
    #[pymodule_export]
    use crate::audit::listen_to_openings;
    #[pymodule_export]
    use crate::calibration::{Controls, Question, Search, add_up};
    #[pymodule_export]
    use crate::comm::wait_among;
    #[pymodule_export]
    use crate::control::{
        Moment, conjugate_gradient, custom, fixed_point, gist, interpolate_in_time, linear_solve,
        same_each_time, tentatively, time_loop, when, while_loop,
    };
    #[pymodule_export]
    use crate::errors::{printable, printable_line};
    #[pymodule_export]
    use crate::files::{Checksum, name_axes, replace_whole, write_npz};
    #[pymodule_export]
    use crate::fortran::FortranSource;
    #[pymodule_export]
    use crate::grid::Grid;
    #[pymodule_export]
    use crate::jobs::{
        cancel, list_jobs, remove, result, status, submit, submit_calibration, verify, wait_for_job,
    };
    #[pymodule_export]
    use crate::mesh::Mesh;
    #[pymodule_export]
    use crate::objective::Objective;
    #[pymodule_export]
    use crate::options::Options;
    #[pymodule_export]
    use crate::placing::among_centres;
    #[pymodule_export]
    use crate::products::{Linearization, add_residuals, record_adjoint};
    #[pymodule_export]
    use crate::profile::Profile;
    #[pymodule_export]
    use crate::run::{Client, Outcome, Problem, Program, plan};
    #[pymodule_export]
    use crate::site::trace_error;
    #[pymodule_export]
    use crate::stream::Stream;
    #[pymodule_export]
    use crate::trace::{
        Input, add_misfit, add_shared_misfit, check, default_wrt, has_input, own_output,
        rank_tolerance, record, record_part, trace,
    };
    #[pymodule_export]
    use crate::trust::{check_gradient, inspect};

    #[pymodule_init]
    fn init(_module: &pyo3::Bound<pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        ebbtide::ir::address_space::economise();
        Ok(())
    }

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    #[pymodule_export]
    const ANY: i64 = ebbtide_model::ANY;
    #[pymodule_export]
    const NOBODY: i64 = ebbtide_model::NOBODY;
}
