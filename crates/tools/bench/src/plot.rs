//! The SVG of `--plot`: transfer rate above, latency below, on one time axis.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::timeline::{Interval, Timeline};

const FONT: &str = "sans-serif";
const GREY: RGBColor = RGBColor(150, 150, 150);
const BLUE: RGBColor = RGBColor(0, 114, 178);
const ORANGE: RGBColor = RGBColor(230, 159, 0);
const RED: RGBColor = RGBColor(213, 94, 0);

/// One line of a panel. An infinite value is drawn at the top edge.
struct Series {
    label: &'static str,
    color: RGBColor,
    points: Vec<(f64, f64)>,
}

/// Writes the plot of `timeline` to `path`.
pub(super) fn write_plot(path: &Path, title: &str, timeline: &Timeline) -> Result<()> {
    draw_panels(path, title, timeline)
        .with_context(|| format!("cannot write the plot {}", path.display()))
}

fn draw_panels(path: &Path, title: &str, timeline: &Timeline) -> Result<()> {
    let interval_s = timeline.interval_us as f64 / 1e6;
    let duration_s = interval_s * timeline.intervals.len().max(1) as f64;
    let build_series = |label, color, get_value: &dyn Fn(&Interval) -> Option<f64>| {
        let build_point =
            |(index, interval)| Some(((index as f64 + 0.5) * interval_s, get_value(interval)?));
        Series {
            label,
            color,
            points: timeline
                .intervals
                .iter()
                .enumerate()
                .filter_map(build_point)
                .collect(),
        }
    };
    let rates = [
        build_series("offered", GREY, &|interval| {
            Some(interval.offered_count as f64 / interval_s)
        }),
        build_series("saved", BLUE, &|interval| {
            Some(interval.saved_count as f64 / interval_s)
        }),
    ];
    let latencies = [("max", RED, 1.0), ("p99", ORANGE, 0.99), ("p50", BLUE, 0.5)].map(
        |(label, color, quantile)| {
            build_series(label, color, &|Interval { latencies, .. }| {
                (latencies.get_operation_count() > 0)
                    .then(|| latencies.get_quantile_ms(quantile).unwrap_or(f64::INFINITY))
            })
        },
    );

    let root = SVGBackend::new(path, (1100, 640)).into_drawing_area();
    root.fill(&WHITE)?;
    let (upper, lower) = root.titled(title, (FONT, 20))?.split_vertically(270);
    let top = find_maximum(&rates) * 1.1;
    draw_panel(&upper, "transfers/s", duration_s, (0.0..top, top), &rates)?;
    let top = find_maximum(&latencies) * 1.5;
    let bottom = iterate_finite_values(&latencies)
        .fold(top, f64::min)
        .max(0.1)
        / 1.5;
    draw_panel(
        &lower,
        "latency (ms); top edge: unanswered",
        duration_s,
        ((bottom..top).log_scale(), top),
        &latencies,
    )?;
    Ok(root.present()?)
}

fn iterate_finite_values(series: &[Series]) -> impl Iterator<Item = f64> {
    let points = series.iter().flat_map(|series| &series.points);
    points
        .map(|&(_, value)| value)
        .filter(|value| value.is_finite())
}

/// Returns the highest finite value, and at least 1.
fn find_maximum(series: &[Series]) -> f64 {
    iterate_finite_values(series).fold(1.0, f64::max)
}

fn draw_panel<Axis>(
    area: &DrawingArea<SVGBackend, Shift>,
    axis_label: &str,
    duration_s: f64,
    (axis, top): (Axis, f64),
    all_series: &[Series],
) -> Result<()>
where
    Axis: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
{
    let mut chart = ChartBuilder::on(area)
        .margin(12)
        .x_label_area_size(40)
        .y_label_area_size(80)
        .build_cartesian_2d(0.0..duration_s, axis)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .label_style((FONT, 14))
        .x_desc("time (s)")
        .y_desc(axis_label)
        .y_label_formatter(&|value| format!("{}", (value * 10.0).round() / 10.0))
        .draw()?;
    for series in all_series {
        let color = series.color;
        let points = series
            .points
            .iter()
            .map(|&(time_s, value)| (time_s, value.min(top)));
        chart
            .draw_series(LineSeries::new(points, color))?
            .label(series.label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], color));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerRight)
        .label_font((FONT, 14))
        .background_style(WHITE.mix(0.8))
        .draw()?;
    Ok(())
}
