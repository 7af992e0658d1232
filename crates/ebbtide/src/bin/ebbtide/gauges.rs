//! Adding gauge tables to a model's inputs. Python reads them.

use crate::python;
use ebbtide::{Error, Result};
use serde::Serialize;
use std::path::PathBuf;

#[derive(clap::Args, Serialize)]
#[command(allow_negative_numbers = true)]
pub struct Gauges {
    /// The model's inputs, with a mask and its coordinates: .npz, NetCDF or Zarr
    inputs: PathBuf,
    /// Tables of readings: CSV, other text, or .xlsx
    #[arg(required = true)]
    tables: Vec<PathBuf>,
    /// Where to save the inputs with the readings
    #[arg(long, value_name = "FILE")]
    pub out: PathBuf,
    #[command(flatten)]
    #[serde(skip)]
    pub reading: crate::arguments::Reading,
    /// When the run begins, such as 2024-03-31T06:00
    #[arg(long, value_name = "TIME")]
    start: Option<String>,
    /// The input that is positive in wet cells
    #[arg(long, value_name = "NAME", default_value = "mask")]
    mask: String,
    /// Move a gauge on land to the nearest wet cell, if it is this near
    #[arg(long, value_name = "METRES", default_value_t = 0.0)]
    within: f64,
    /// New names for some columns, as Pegel=eta, or a name for each, as time,eta
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    columns: Vec<String>,
    /// The name of a table's only station [default: the file's]
    #[arg(long, value_name = "NAME")]
    station: Option<String>,
    /// The position of a table's only station
    #[arg(long, value_name = "LAT,LON", value_delimiter = ',', allow_hyphen_values = true)]
    position: Option<Vec<f64>>,
    /// A table with each station's position, its standard error `sigma`, or both
    #[arg(long, value_name = "FILE")]
    stations: Option<PathBuf>,
    /// The unit of the levels: m, cm, mm or ft [default: the table's, or m]
    #[arg(long)]
    units: Option<String>,
    /// The level that is the model's zero, in the table's unit, or `mean`
    #[arg(long, value_name = "LEVEL")]
    datum: Option<String>,
    /// Whether the levels rise with the water, or count down to it
    #[arg(long, value_parser = ["up", "down"])]
    positive: Option<String>,
    /// Compare all readings with the model's one layer, whatever depths the table gives
    #[arg(long, value_parser = ["ignore"])]
    depths: Option<String>,
    /// The zone of times that state none, as +01:00 or Europe/Oslo [default: the table's, or UTC]
    #[arg(long, allow_hyphen_values = true)]
    zone: Option<String>,
    /// How long each reading is a mean over, such as 1h [default: a day for dates alone, else 0]
    #[arg(long, value_name = "DURATION")]
    mean_over: Option<String>,
    /// Whether 01/02/2024 is in February
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "true")]
    day_first: Option<bool>,
    /// The decimal mark, where the numbers do not show it
    #[arg(long, value_name = "MARK")]
    decimal: Option<String>,
    /// Numbers that stand for a gap
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', allow_hyphen_values = true)]
    missing: Option<Vec<f64>>,
    /// The quality flags of the readings to keep, where the table does not explain them
    #[arg(long, value_name = "FLAGS", value_delimiter = ',', allow_hyphen_values = true)]
    good: Option<Vec<String>>,
}

impl Gauges {
    pub fn sources(&self) -> Vec<PathBuf> {
        self.tables.iter().chain(&self.stations).chain([&self.inputs]).cloned().collect()
    }
}

pub fn run(gauges: &Gauges) -> Result<()> {
    let arguments = serde_json::to_string(gauges).map_err(|why| Error::Input(why.to_string()))?;
    let summary = python::run("gauges", &[arguments.as_ref()], &[])?;
    crate::output::print(false, String::from_utf8_lossy(&summary), serde_json::Value::Null)
}
