//! Values on their way between Python and the modelling library.

use crate::site::refuse;
use ebbtide_model::{
    Carried, DType, Index, Located, Probed, Received, Request, Traced, Type, constant,
};
use numpy::{PyArrayMethods, PyReadonlyArray1};
use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyFloat, PyInt, PySlice, PyTuple};

const DTYPES: [(DType, &str); 3] =
    [(DType::Float, "float64"), (DType::Int, "int64"), (DType::Bool, "bool")];

pub fn dtype(name: &str) -> PyResult<DType> {
    let found = DTYPES.iter().find(|(_, known)| *known == name);
    found.map(|(dtype, _)| *dtype).ok_or_else(|| PyValueError::new_err(name.to_owned()))
}

pub fn dtype_name(dtype: DType) -> &'static str {
    DTYPES.iter().find(|(known, _)| *known == dtype).expect("all are listed").1
}

/// What a Python `Array` holds. It knows its type even after its trace has ended.
#[pyclass(frozen)]
pub struct Handle {
    pub value: Traced,
    ty: Type,
}

#[pymethods]
impl Handle {
    /// Equal for handles of one value.
    #[getter]
    fn identity(&self) -> String {
        format!("{:?}", self.value)
    }

    #[getter]
    fn shape<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        PyTuple::new(py, self.ty.shape.iter())
    }

    #[getter]
    fn dtype(&self) -> &str {
        dtype_name(self.ty.dtype)
    }
}

/// A NumPy array, given as `(dtype, shape, elements)`.
pub struct Plain {
    pub dtype: DType,
    pub shape: Vec<usize>,
    pub elements: Vec<f64>,
}

impl<'py> FromPyObject<'_, 'py> for Plain {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let (name, shape, elements): (String, _, PyReadonlyArray1<f64>) = object.extract()?;
        Ok(Self { dtype: dtype(&name)?, shape, elements: elements.to_vec()? })
    }
}

/// Anything that a model may give where an array is expected.
pub enum Operand {
    Traced(Traced),
    Plain(Plain),
}

impl<'py> FromPyObject<'_, 'py> for Operand {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        static FROM_PLAIN: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let py = object.py();
        Ok(Self::Traced(if object.is_instance_of::<PyFloat>() {
            object.extract::<f64>()?.into()
        } else if object.is_instance_of::<PyBool>() {
            object.extract::<bool>()?.into()
        } else if object.is_instance_of::<PyInt>() {
            // An integer too large to be held exactly is taken as the nearest float.
            let number = object.extract::<f64>()?;
            if DType::Int.holds(number) { (number as i64).into() } else { number.into() }
        } else if let Some(handle) = object.getattr_opt(intern!(py, "_handle"))? {
            handle.cast::<Handle>()?.get().value
        } else {
            let from_plain = FROM_PLAIN.import(py, "ebbtide.tracing.array", "from_plain")?;
            let converted = from_plain.call1((object,))?;
            let is_plain = converted.is_instance_of::<PyTuple>();
            return if is_plain {
                converted.extract().map(Self::Plain)
            } else {
                converted.extract()
            };
        }))
    }
}

impl Operand {
    /// Only within [`traced`](crate::site::traced), since a constant becomes an instruction.
    pub fn get(&self) -> Traced {
        match self {
            Self::Traced(value) => *value,
            Self::Plain(plain) => constant(plain.dtype, &plain.shape, &plain.elements),
        }
    }

    pub fn all(operands: &[Self]) -> Vec<Traced> {
        operands.iter().map(Self::get).collect()
    }
}

impl From<Operand> for Traced {
    fn from(operand: Operand) -> Self {
        operand.get()
    }
}

/// What stands between square brackets.
pub struct Subscript(Vec<Item>);

enum Item {
    Basic(Index),
    Positions(Operand),
    /// The positions along one axis of a plain boolean mask, and the mask's length there.
    Masked(Operand, usize),
}

impl<'py> FromPyObject<'_, 'py> for Subscript {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let mut subscript = Self(Vec::new());
        match object.cast::<PyTuple>() {
            Ok(items) => items.iter().try_for_each(|item| subscript.push(&item))?,
            Err(_) => subscript.push(&object)?,
        }
        Ok(subscript)
    }
}

impl Subscript {
    fn push(&mut self, item: &Bound<PyAny>) -> PyResult<()> {
        let py = item.py();
        let parsed = if item.is_none() {
            Item::Basic(Index::NewAxis)
        } else if item.is(py.Ellipsis()) {
            Item::Basic(Index::Ellipsis)
        } else if item.is_instance_of::<PySlice>() {
            let part = |name| item.getattr(name)?.extract::<Option<isize>>();
            let (start, stop) = (part(intern!(py, "start"))?, part(intern!(py, "stop"))?);
            Item::Basic(Index::Range { start, stop, step: part(intern!(py, "step"))?.unwrap_or(1) })
        } else if item.is_exact_instance_of::<PyInt>() {
            Item::Basic(Index::At(item.extract()?))
        } else {
            match item.extract()? {
                Operand::Plain(mask) if mask.dtype == DType::Bool && !mask.shape.is_empty() => {
                    let positions = py.import("numpy")?.call_method1("nonzero", (item,))?;
                    let positions = positions.extract::<Vec<Operand>>()?.into_iter();
                    self.0.extend(positions.zip(mask.shape).map(|(x, len)| Item::Masked(x, len)));
                    return Ok(());
                }
                Operand::Plain(one) if one.dtype == DType::Int && one.shape.is_empty() => {
                    Item::Basic(Index::At(one.elements[0] as isize))
                }
                Operand::Plain(none) if none.elements.is_empty() => {
                    Item::Positions(Operand::Plain(Plain { dtype: DType::Int, ..none }))
                }
                positions => Item::Positions(positions),
            }
        };
        self.0.push(parsed);
        Ok(())
    }

    /// The index for an array of this shape.
    pub fn of(&self, shape: &[usize]) -> Vec<Index> {
        let takes_axis =
            |item: &&Item| !matches!(item, Item::Basic(Index::NewAxis | Index::Ellipsis));
        let spare = shape.len().saturating_sub(self.0.iter().filter(takes_axis).count());
        let mut axis = 0;
        let index = |item: &Item| {
            let extent = shape.get(axis).copied();
            axis += usize::from(takes_axis(&item));
            match item {
                Item::Basic(index) => {
                    axis += if matches!(index, Index::Ellipsis) { spare } else { 0 };
                    *index
                }
                Item::Masked(_, len) if extent.is_some_and(|extent| extent != *len) => {
                    refuse(&format!("a mask of length {len} does not fit its axis of {shape:?}"))
                }
                Item::Positions(x) | Item::Masked(x, _) => Index::Array(x.get()),
            }
        };
        self.0.iter().map(index).collect()
    }
}

/// A leaf of a loop's state.
pub struct Leaf(Result<Request, Operand>);

impl<'py> FromPyObject<'_, 'py> for Leaf {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        Ok(Self(match object.getattr_opt(intern!(object.py(), "_request"))? {
            Some(request) => Ok(request.cast::<crate::comm::Request>()?.get().0.clone()),
            None => Err(object.extract()?),
        }))
    }
}

pub fn carried(leaves: Vec<Leaf>) -> Vec<Carried> {
    let one = |leaf: Leaf| leaf.0.map_or_else(|x| Carried::Array(x.get()), Carried::Request);
    leaves.into_iter().map(one).collect()
}

/// A result of the library's that can be given to Python while its trace is open.
pub trait Export {
    fn export(self, py: Python) -> PyResult<Py<PyAny>>;
}

impl Export for Traced {
    fn export(self, py: Python) -> PyResult<Py<PyAny>> {
        static ARRAY: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let handle = Handle { value: self, ty: self.ty() };
        Ok(ARRAY.import(py, "ebbtide.tracing.array", "Array")?.call1((handle,))?.unbind())
    }
}

impl Export for Request {
    fn export(self, py: Python) -> PyResult<Py<PyAny>> {
        static REQUEST: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let class = REQUEST.import(py, "ebbtide.tracing.request", "Request")?;
        Ok(class.call1((crate::comm::Request(self),))?.unbind())
    }
}

impl Export for Carried {
    fn export(self, py: Python) -> PyResult<Py<PyAny>> {
        match self {
            Self::Array(x) => x.export(py),
            Self::Request(request) => request.export(py),
        }
    }
}

impl Export for Received {
    fn export(self, py: Python) -> PyResult<Py<PyAny>> {
        (self.data, vec![self.source, self.tag, self.count]).export(py)
    }
}

impl Export for Probed {
    fn export(self, py: Python) -> PyResult<Py<PyAny>> {
        (self.found, vec![self.source, self.tag, self.count]).export(py)
    }
}

impl Export for Located {
    fn export(self, py: Python) -> PyResult<Py<PyAny>> {
        (self.value, self.index).export(py)
    }
}

impl Export for () {
    fn export(self, py: Python) -> PyResult<Py<PyAny>> {
        Ok(py.None())
    }
}

impl<T: Export> Export for Option<T> {
    fn export(self, py: Python) -> PyResult<Py<PyAny>> {
        self.map_or_else(|| Ok(py.None()), |some| some.export(py))
    }
}

impl<T: Export> Export for Vec<T> {
    fn export(self, py: Python) -> PyResult<Py<PyAny>> {
        let items: PyResult<Vec<_>> = self.into_iter().map(|item| item.export(py)).collect();
        Ok(PyTuple::new(py, items?)?.into_any().unbind())
    }
}

impl<A: Export, B: Export> Export for (A, B) {
    fn export(self, py: Python) -> PyResult<Py<PyAny>> {
        Ok(PyTuple::new(py, [self.0.export(py)?, self.1.export(py)?])?.into_any().unbind())
    }
}
