//! Draws the latency series of a report as an SVG image.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use plotters::prelude::*;
use serde::Deserialize;

use crate::latency::Bucket;
use crate::report::HandoffReport;
use crate::scenario::read_text;
use handoff_devnet::Percentiles;

const MARGIN_MS: f64 = 4000.0;
const FONT: (&str, u32) = ("sans-serif", 16);

#[derive(clap::Args)]
pub struct PlotArguments {
    /// A report that `run` or `drive` wrote.
    report: PathBuf,
    /// The SVG file to write.
    #[arg(long)]
    output: PathBuf,
    /// Plot the handoff that ends this epoch [default: the one with the worst p99].
    #[arg(long, conflicts_with = "whole_run")]
    epoch: Option<u64>,
    /// Plot all handoffs and the time between them.
    #[arg(long)]
    whole_run: bool,
}

#[derive(Deserialize)]
struct PlotData {
    validators: usize,
    committed_per_second: f64,
    handoffs: Vec<HandoffReport>,
    latency_series: Vec<Bucket>,
}

pub fn plot_report(arguments: &PlotArguments) -> Result<()> {
    let data: PlotData = serde_json::from_str(&read_text(&arguments.report)?)
        .with_context(|| format!("{} is not a report", arguments.report.display()))?;
    let mut handoffs: Vec<_> = data.handoffs.iter().collect();
    let (mut origin_ms, mut range_ms, mut label) = (0.0, 0.0..f64::MAX, "Seconds".to_owned());
    if !arguments.whole_run {
        let get_p99 = |handoff: &HandoffReport| handoff.get_worst_p99_ms().unwrap_or_default();
        let handoff = (handoffs.iter().copied())
            .filter(|handoff| arguments.epoch.is_none_or(|epoch| handoff.epoch.0 == epoch))
            .max_by(|left, right| get_p99(left).total_cmp(&get_p99(right)))
            .context("the report has no such handoff")?;
        (origin_ms, handoffs) = (handoff.freeze_time_ms, vec![handoff]);
        range_ms = origin_ms - MARGIN_MS..origin_ms + handoff.switch_ms + MARGIN_MS;
        label = format!("Seconds from the freeze of epoch {}", handoff.epoch);
    }
    let buckets: Vec<_> =
        data.latency_series.iter().filter(|bucket| range_ms.contains(&bucket.time_ms)).collect();
    ensure!(buckets.len() > 1, "the report has no latency series for this interval");

    let get_x = |time_ms: f64| (time_ms - origin_ms) / 1000.0;
    let x_range = get_x(buckets[0].time_ms)..get_x(buckets[buckets.len() - 1].time_ms);
    let max_y = 1.3 * buckets.iter().filter_map(|bucket| bucket.latency.p99_ms).fold(1.0, f64::max);
    let area = SVGBackend::new(&arguments.output, (960, 420)).into_drawing_area();
    area.fill(&WHITE)?;
    let title =
        format!("{} validators, {:.0} transfers/s", data.validators, data.committed_per_second);
    let mut builder = ChartBuilder::on(&area);
    builder
        .caption(title, ("sans-serif", 22))
        .margin(16)
        .x_label_area_size(44)
        .y_label_area_size(64);
    let mut chart = builder.build_cartesian_2d(x_range, 0.0..max_y)?;
    let mut mesh = chart.configure_mesh();
    mesh.x_desc(label).y_desc("Latency (ms)").label_style(FONT).max_light_lines(0);
    mesh.bold_line_style(BLACK.mix(0.08)).y_label_formatter(&|y| format!("{y:.0}")).draw()?;

    for handoff in handoffs {
        let steps = [
            ("freeze", Some(0.0)),
            ("transcript", Some(handoff.transcript_ms)),
            ("switch", Some(handoff.switch_ms)),
            ("new key signs", handoff.gate_ms),
        ];
        for ((name, offset_ms), row) in steps.into_iter().zip(0..) {
            let Some(offset_ms) = offset_ms else { continue };
            let x = get_x(handoff.freeze_time_ms + offset_ms);
            let y = max_y * (1.0 - 0.055 * f64::from(row));
            chart.draw_series(LineSeries::new([(x, 0.0), (x, y)], BLACK.mix(0.45)))?;
            if !arguments.whole_run {
                let text = EmptyElement::at((x, y)) + Text::new(name, (4, 0), FONT);
                chart.draw_series([text])?;
            }
        }
    }
    type Getter = fn(&Percentiles) -> Option<f64>;
    let lines: [(&str, RGBColor, Getter); 2] = [
        ("p99", RGBColor(213, 94, 0), |latency| latency.p99_ms),
        ("p50", RGBColor(0, 114, 178), |latency| latency.p50_ms),
    ];
    for (name, color, get_y) in lines {
        let style = color.stroke_width(2);
        let points = buckets
            .iter()
            .filter_map(|bucket| Some((get_x(bucket.time_ms), get_y(&bucket.latency)?)));
        let series = chart.draw_series(LineSeries::new(points, style))?;
        series.label(name).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend
        .position(SeriesLabelPosition::UpperRight)
        .label_font(FONT)
        .background_style(WHITE)
        .draw()?;
    area.present().with_context(|| format!("cannot write {}", arguments.output.display()))
}
