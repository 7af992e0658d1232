//! Intrinsic functions of whole arrays.

use super::Machine;
use super::arithmetic::{Numbers, conformed, huge_integer};
use super::expressions::Value;
use super::intrinsics::{by_name, needed};
use crate::graph::{Axes, Axis, Node, Pick, Place, Shape, dimensions, size_of};
use crate::halt::{refuse, require};
use crate::memory::Numeric::{Complex, Integer, Logical, Real};
use crate::read::syntax::{Argument, Expr, Operator};
use ebbtide_model::{Binary, DType, Reduction, Unary};

fn axes_of(shape: &[usize]) -> Axes {
    dimensions(shape).into_iter().rev().collect()
}

impl Machine {
    pub(super) fn array_function(&self, name: &str, list: &[Argument]) -> Option<Value> {
        let graph = self.graph();
        let both = |names| by_name(list, names).map(|each| self.numbers(needed(each)));
        Some(Value::Numbers(match name {
            "sum" | "product" | "minval" | "maxval" | "any" | "all" | "count" | "norm2"
            | "minloc" | "maxloc" => self.reduction(name, list),
            "dot_product" => {
                let [a, b] = both(["vector_a", "vector_b"]);
                require!(
                    a.shape.len() == 1 && a.shape == b.shape && a.imaginary.is_none(),
                    "`dot_product` needs two real vectors of one length"
                );
                self.reduced_along(Reduction::Sum, &self.operate(&Operator::Mul, &a, &b), None)
            }
            "matmul" => {
                let [a, b] = both(["matrix_a", "matrix_b"]);
                let (m, n) = (a.shape.len(), b.shape.len());
                require!(
                    matches!((m, n), (2, 1 | 2) | (1, 2)) && a.shape[m - 1] == b.shape[0],
                    "these arrays cannot be multiplied"
                );
                let shape = [&a.shape[..], &b.shape[1..]].concat();
                let products = self.operate(
                    &Operator::Mul,
                    &self.placed(&a, &shape, 0..),
                    &self.placed(&b, &shape, m - 1..),
                );
                self.reduced_along(Reduction::Sum, &products, Some(m - 1))
            }
            "transpose" => {
                let x = self.numbers(needed(by_name(list, ["matrix"])[0]));
                let [rows, columns] = x.shape[..] else { refuse!("`transpose` needs a matrix") };
                self.placed(&x, &[columns, rows], [1, 0])
            }
            "spread" => {
                let [x, dimension, copies] =
                    by_name(list, ["source", "dim", "ncopies"]).map(needed);
                let x = self.numbers(x);
                let (new, mut shape) =
                    (self.dimension(dimension, x.shape.len() + 1), x.shape.clone());
                require!(shape.len() < 15, "this array has too many dimensions");
                shape.insert(new, self.integer(copies).max(0) as usize);
                self.placed(&x, &shape, (0..).filter(|&at| at != new))
            }
            "reshape" => {
                let [x, shape] = both(["source", "shape"]);
                let shape = Shape::from_iter(
                    self.plain_list(&shape).into_iter().map(|len| len.max(0) as usize),
                );
                let fits =
                    shape.len() < 16 && size_of(&dimensions(&shape)) <= x.shape.iter().product();
                require!(fits, "`reshape` is given too few elements");
                self.reshaped(&x, &shape)
            }
            "cshift" | "eoshift" => self.shifted(name, list),
            "pack" => {
                let [x, mask] = both(["array", "mask"]);
                let keeps = self.plain_list(&Numbers { shape: conformed(&x, &mask), ..mask });
                let places =
                    Vec::from_iter((0..keeps.len() as i64).filter(|&at| keeps[at as usize] != 0));
                let (flat, places) = (self.reshaped(&x, &[keeps.len()]), self.list_of(&places));
                flat.moved(&places.shape, |node| {
                    graph.gather(node, &[(Axis::dimension(0, keeps.len()), places.node.clone())])
                })
            }
            _ => return None,
        }))
    }

    pub(super) fn list_of(&self, integers: &[i64]) -> Numbers {
        let shape = Shape::from_slice(&[integers.len()]);
        let node = self.graph().known(
            &dimensions(&shape),
            DType::Int,
            integers.iter().map(|&x| x as f64).collect(),
        );
        Numbers { node, imaginary: None, ty: Integer(4), shape }
    }

    /// Counted from 0.
    pub(super) fn dimension(&self, expression: &Expr, rank: usize) -> usize {
        let number = self.integer(expression);
        require!((1..=rank as i64).contains(&number), "there is no dimension {number}");
        number as usize - 1
    }

    /// The array with its dimensions at these places of another shape.
    fn placed(
        &self,
        x: &Numbers,
        shape: &[usize],
        places: impl IntoIterator<Item = usize>,
    ) -> Numbers {
        let pairs = Vec::from_iter(
            axes_of(&x.shape)
                .into_iter()
                .zip(places)
                .map(|(axis, place)| (axis, Axis::dimension(place, axis.len))),
        );
        x.moved(shape, |node| self.graph().rename(node, pairs.iter().copied()))
    }

    pub(super) fn reshaped(&self, x: &Numbers, shape: &[usize]) -> Numbers {
        let graph = self.graph();
        if *x.shape == *shape || x.shape.is_empty() || shape.contains(&0) {
            return x.moved(shape, |node| {
                if shape.contains(&0) { Node::Number(0.0, node.dtype()) } else { node.clone() }
            });
        }
        let (axes, mut stride) = (dimensions(shape), 1);
        let index = |axis: Axis| {
            let indices =
                (0..graph.afford(&axes)).map(|at| (at / stride % axis.len) as f64).collect();
            stride *= axis.len;
            (axis, graph.known(&axes, DType::Int, indices))
        };
        let indices = Vec::from_iter(axes_of(&x.shape).into_iter().map(index));
        x.moved(shape, |node| graph.gather(node, &indices))
    }

    fn shifted(&self, name: &str, list: &[Argument]) -> Numbers {
        let [x, shift, third, fourth] = by_name(
            list,
            if name == "cshift" {
                ["array", "shift", "dim", ""]
            } else {
                ["array", "shift", "boundary", "dim"]
            },
        );
        let (boundary, dimension) = if name == "cshift" { (None, third) } else { (third, fourth) };
        let (graph, x, shift) =
            (self.graph(), self.numbers(needed(x)), self.integer(needed(shift)));
        require!(
            !x.shape.is_empty() && x.imaginary.is_none(),
            "`{name}` needs an array that is not complex"
        );
        let axis = axes_of(&x.shape)
            [self.optional(dimension).map_or(0, |each| self.dimension(each, x.shape.len()))];
        let len = axis.len as i64;
        let boundary =
            self.optional(boundary).map(|each| self.converted(&self.numbers(each), x.ty));
        require!(
            boundary.as_ref().is_none_or(|each| each.shape.is_empty()),
            "the boundary must be a scalar"
        );
        let shifts = if name == "cshift" && len > 0 {
            vec![shift.rem_euclid(len), shift.rem_euclid(len) - len]
        } else {
            vec![shift]
        };
        let part = |shift: i64| {
            let place = Place {
                axis,
                start: (-shift).max(0) as usize,
                step: 1,
                len: (len - shift.abs()) as usize,
            };
            let pick = Pick::Run { start: shift.max(0) as usize, step: 1, axis: place.own() };
            (vec![place], graph.take(&x.node, &[(axis, pick)]))
        };
        let parts = Vec::from_iter(
            shifts.into_iter().filter(|shift| shift.abs() < len && !x.shape.contains(&0)).map(part),
        );
        x.with(
            graph.assemble(
                &boundary.map_or(Node::Number(0.0, x.ty.dtype()), |each| each.node),
                &parts,
            ),
            x.ty,
        )
    }

    /// What a reduction of nothing gives.
    fn idle(&self, kind: Reduction, x: &Numbers) -> Node {
        let number = match (kind, x.ty) {
            (Reduction::Sum, _) | (Reduction::Max, Logical) => 0.0,
            (Reduction::Product, _) | (_, Logical) => 1.0,
            (Reduction::Min, Integer(kind)) => huge_integer(kind),
            (Reduction::Max, Integer(kind)) => -huge_integer(kind) - f64::from(kind < 8),
            (_, ty) => {
                (if self.is_single(ty) { f32::MAX.into() } else { f64::MAX })
                    * if kind == Reduction::Min { 1.0 } else { -1.0 }
            }
        };
        Node::Number(number, x.ty.dtype())
    }

    fn reduced_along(&self, kind: Reduction, x: &Numbers, dimension: Option<usize>) -> Numbers {
        let (graph, axes) = (self.graph(), axes_of(&x.shape));
        let (over, kept): (Vec<_>, Vec<_>) =
            (0..axes.len()).partition(|&at| dimension.is_none_or(|only| only == at));
        let (over, shape) = (
            Axes::from_iter(over.iter().rev().map(|&at| axes[at])),
            Shape::from_iter(kept.iter().map(|&at| x.shape[at])),
        );
        let is_extreme = matches!(kind, Reduction::Min | Reduction::Max);
        require!(
            kind == Reduction::Sum || !matches!(x.ty, Complex(_)),
            "complex numbers can only be summed"
        );
        x.moved(&shape, |node| {
            let total = match is_extreme {
                _ if x.shape.contains(&0) => return self.idle(kind, x),
                true => graph.reduce(kind, node, &over),
                false if self.is_single(x.ty) && node.is_known() => {
                    graph.reduce_in_single(kind, node, &over)
                }
                false => self.fitted(graph.reduce(kind, node, &over), x.ty),
            };
            graph.rename(&total, kept.iter().map(|&at| axes[at]).zip(axes_of(&shape)))
        })
    }

    fn reduction(&self, name: &str, list: &[Argument]) -> Numbers {
        let (graph, is_of_logicals) = (self.graph(), matches!(name, "any" | "all" | "count"));
        let names = if is_of_logicals {
            ["mask", "dim", ""]
        } else {
            [if name == "norm2" { "x" } else { "array" }, "dim", "mask"]
        };
        let [x, second, third] = by_name(list, names);
        let (mut x, mut dimension, mut mask) = (self.numbers(needed(x)), None, None);
        require!(
            !x.shape.is_empty() && (x.ty == Logical) == is_of_logicals,
            "`{name}` does not take this argument"
        );
        for given in [second, third].into_iter().filter_map(|each| self.optional(each)) {
            match self.numbers(given) {
                given @ Numbers { ty: Logical, .. } if mask.is_none() && !is_of_logicals => {
                    mask = Some(Numbers { shape: conformed(&x, &given), ..given })
                }
                _ if dimension.is_none()
                    && (mask.is_none()
                        || list.len() < 3
                        || list[1].keyword.is_some()
                        || list[2].keyword.is_some()) =>
                {
                    dimension = Some(self.dimension(given, x.shape.len()))
                }
                _ => refuse!("only the arguments ({}) can be traced here", names.join(", ")),
            }
        }
        let kind = match name {
            "product" => Reduction::Product,
            "minval" | "minloc" | "all" => Reduction::Min,
            "maxval" | "maxloc" | "any" => Reduction::Max,
            _ => Reduction::Sum,
        };
        match name {
            "count" => x = x.with(graph.cast(&x.node, DType::Int), Integer(4)),
            "norm2" => x = self.operate(&Operator::Mul, &x, &x),
            _ => {}
        }
        if matches!((kind, x.ty), (Reduction::Min | Reduction::Max, Real(_)))
            && !x.shape.contains(&0)
        {
            return self.extreme_of_reals(name, kind, &x, mask, dimension);
        }
        if let Some(mask) = &mask {
            x = x.moved(&x.shape, |node| graph.select(&mask.node, node, &self.idle(kind, &x)));
        }
        match name {
            "minloc" | "maxloc" => self.location(kind, &x, mask, dimension),
            "norm2" => {
                let total = self.reduced_along(kind, &x, dimension);
                require!(matches!(x.ty, Real(_)), "`norm2` needs reals");
                total.with(self.fitted(graph.unary(Unary::Sqrt, &total.node), x.ty), x.ty)
            }
            _ => self.reduced_along(kind, &x, dimension),
        }
    }

    /// NaN is passed over, as gfortran does, unless nothing else is left.
    fn extreme_of_reals(
        &self,
        name: &str,
        kind: Reduction,
        x: &Numbers,
        mask: Option<Numbers>,
        dimension: Option<usize>,
    ) -> Numbers {
        let (graph, axes) = (self.graph(), axes_of(&x.shape));
        let worst = Node::from(if kind == Reduction::Min { f64::INFINITY } else { -f64::INFINITY });
        let mask = mask.map_or(true.into(), |mask| mask.node);
        let masked = graph.select(&mask, &x.node, &worst);
        let is_a_number = graph.binary(Binary::Equal, &masked, &masked);
        let numbers = x.with(graph.select(&is_a_number, &masked, &worst), x.ty);
        let counts = graph.binary(Binary::And, &mask, &is_a_number);
        if name.ends_with("loc") {
            let over = dimension.map_or(&axes[..], |at| &axes[at..=at]);
            let may_win =
                graph.select(&graph.reduce(Reduction::Max, &counts, over), &counts, &mask);
            return self.location(kind, &numbers, Some(x.with(may_win, Logical)), dimension);
        }
        let any = |node| self.reduced_along(Reduction::Max, &x.with(node, Logical), dimension).node;
        let found = self.reduced_along(kind, &numbers, dimension);
        let otherwise = graph.select(&any(mask), &f64::NAN.into(), &self.idle(kind, x));
        found.with(graph.select(&any(counts), &found.node, &otherwise), x.ty)
    }

    /// Of the first extreme in Fortran's order, or zeros if there is none.
    fn location(
        &self,
        kind: Reduction,
        x: &Numbers,
        mask: Option<Numbers>,
        dimension: Option<usize>,
    ) -> Numbers {
        let (graph, axes) = (self.graph(), axes_of(&x.shape));
        require!(
            !x.shape.contains(&0) && x.imaginary.is_none(),
            "an empty or complex array has no extreme"
        );
        let over = dimension.map_or(axes.clone(), |at| Axes::from_slice(&[axes[at]]));
        let mut wins = graph.binary(Binary::Equal, &x.node, &graph.reduce(kind, &x.node, &over));
        wins = graph.binary(Binary::And, &mask.map_or(true.into(), |mask| mask.node), &wins);
        // The slowest dimension is settled first, among the winners that are left.
        let mut places = Vec::new();
        for &axis in over.iter().rev() {
            let (numbers, none) = (graph.count(axis, 1, 1), Node::from(axis.len as i64 + 1));
            let first = graph.reduce(Reduction::Min, &graph.select(&wins, &numbers, &none), &over);
            wins = graph.binary(Binary::And, &wins, &graph.binary(Binary::Equal, &numbers, &first));
            places.insert(0, graph.binary(Binary::Mod, &first, &none));
        }
        if dimension.is_some() {
            return self.reduced_along(
                Reduction::Min,
                &x.with(places.remove(0), Integer(4)),
                dimension,
            );
        }
        let axis = Axis::dimension(0, places.len());
        let parts = Vec::from_iter(
            places
                .into_iter()
                .enumerate()
                .map(|(start, place)| (vec![Place { axis, start, step: 1, len: 1 }], place)),
        );
        Numbers {
            node: graph.assemble(&0.into(), &parts),
            imaginary: None,
            ty: Integer(4),
            shape: Shape::from_slice(&[axis.len]),
        }
    }
}
