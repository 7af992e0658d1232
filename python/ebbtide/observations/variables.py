"""What each variable of a set of observations is, by CF's attributes and by its name."""

import re
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.roles import has_dates, is_geographic, matches, stated_role
from ebbtide.files.units import METRES
from ebbtide.gauges.headings import COMPANIONS, Heading, slug

#: The names, and the standard names, of the variables that say when and where.
ROLES = {
    "time": "time",
    "lat": "lat|latitude",
    "lon": "lon|longitude",
    "y": "y|northing|projection_y_coordinate",
    "x": "x|easting|projection_x_coordinate",
}
DECIBARS = r"db|dbars?|decibars?"
#: What follows the first bracket in `Salt (psu)_qc` or `Salt (QC)`.
AFTER_A_UNIT = (
    r"(?i)(.*?)[][()\s,_]*(?<![a-z])"
    rf"((?:{COMPANIONS['sigma']}|q[acf]|qartod|quality|status|flags?)(?![a-z]))"
    r"(?![ _-]?(?:controlled|checked|assured))[][()\s,_]*(?P<rest>.*?)[])\s]*"
)


class Variable:
    def __init__(self, dataset: Dataset, name: str) -> None:
        self._dataset, self.name, self.stored = dataset, name, dataset.variables[name]
        self.is_labelled = hasattr(self.stored, "dims")
        self.is_coordinate = name in getattr(dataset.source, "coords", ())
        self.attrs = getattr(self.stored, "encoding", {}) | getattr(self.stored, "attrs", {})
        self.heading = Heading.of(name)
        #: `Depth (m)` and `DEPTH_M` have the word `depth`.
        self.word, unit = self.heading.name, self.heading.unit
        if after := re.fullmatch(AFTER_A_UNIT, unit):
            self.word, unit = f"{self.word}_{slug(after[2])}", after["rest"] or after[1]
        stem, _, suffix = self.word.rpartition("_")
        if stem and unit in ("", suffix) and (suffix in METRES or matches(DECIBARS, suffix)):
            self.word, unit = stem, suffix
        self.units = self.says("units") or unit

    def says(self, attribute: str) -> str:
        return str(self.attrs.get(attribute, "")).strip()

    @property
    def kind(self) -> str:
        typed = self.stored if hasattr(self.stored, "dtype") else np.asarray(self.stored)
        return str(typed.dtype.kind)

    def is_ancillary_to(self, other: "Variable") -> bool:
        return self.name in re.split(r"[\s,]+", other.says("ancillary_variables"))

    def numbers(self) -> Any:
        array = self._dataset.as_stored(self.name)
        if array.dtype.kind not in "fiu":
            raise InputError(f"`{self.name}` must hold numbers")
        return self.holding(np.asarray(array, float))

    def as_given(self) -> Any:
        return self._dataset.as_given(self.name)

    def holding(self, values: Any) -> Any:
        """Other values, on its axes."""
        import xarray

        return xarray.DataArray(values, dims=getattr(self.stored, "dims", None), name=self.name)


def with_role(variables: list[Variable], role: str) -> Variable | None:
    """Units and `axis` count only if no name does, since a file may have several dates."""

    def is_named(x: Variable) -> bool:
        return any(matches(ROLES[role], word) for word in (x.word, x.says("standard_name")))

    def is_stated(x: Variable) -> bool:
        if role in ("lat", "lon"):
            return is_geographic("y" if role == "lat" else "x", x.name, x.stored)
        return stated_role(x.stored) == role

    def is_dated(x: Variable) -> bool:
        return role == "time" and x.is_coordinate and has_dates(x.stored)

    for fits in is_named, is_stated, is_dated:
        found = [*filter(fits, variables)]
        if found[1:]:
            raise InputError(
                f"both `{found[0].name}` and `{found[1].name}` could be the `{role}`: drop one"
            )
        if found:
            return found[0]
    return None


def errors_of(quantity: Variable, variables: list[Variable]) -> Variable | None:
    """The variable with a quantity's standard errors."""
    named = rf"({quantity.word}|{slug(quantity.name)})_?({COMPANIONS['sigma']})"
    exact = [x for x in variables if x.name.lower() == f"{quantity.name}_sigma".lower()]
    found = [x for x in exact if x.name.startswith(quantity.name)] or [
        x
        for x in variables
        # `t_sigma` is not about `T` if there is a `t`.
        if not any(x.name == f"{other.name}_sigma" for other in variables)
        if x in exact
        or matches(named, x.word)
        or (x.is_ancillary_to(quantity) and x.says("standard_name").endswith(" standard_error"))
    ]
    if found[1:]:
        raise InputError(
            f"both `{found[0].name}` and `{found[1].name}` could be the standard errors of "
            f"`{quantity.name}`: drop one"
        )
    return found[0] if found else None
