//! Carries the records of each further driver to the first, which checks them as one history.
//!
//! An upload is one TCP connection, after the load. The sender writes [`FORMAT_TAG`], exchanges
//! [`CLOCK_SAMPLE_COUNT`] bytes for readings of the receiver's clock, and writes a [`Header`] as
//! JSON with a length prefix, then its submissions in Borsh. The receiver confirms with one byte.

use std::collections::BTreeMap;
use std::io::{BufReader, BufWriter, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use handoff_devnet::{Clock, LoadShare, Percentiles, Submission};
use handoff_types::{Epoch, Hash};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::check::Violation;
use crate::driver::print_progress;

const FORMAT_TAG: [u8; 16] = *b"handoff upload 1";
const CLOCK_SAMPLE_COUNT: usize = 5;
/// The most that two machines' clocks are assumed to drift apart, in parts per million.
const MAX_DRIFT_PPM: u64 = 200;
const MAX_HEADER_BYTES: u32 = 1 << 20;
/// The records of one upload take 88 bytes each in memory, so at most 22 GiB.
const MAX_SUBMISSION_COUNT: usize = 1 << 28;
const IO_TIMEOUT: Duration = Duration::from_secs(60);
const BUFFER_BYTES: usize = 1 << 20;

/// What all drivers of one run must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunIdentity {
    pub genesis_hash: Hash,
    pub first_epoch: Epoch,
    pub handoff_count: u64,
    pub driver_count: u16,
    pub rate: f64,
}

/// One driver's share of the load, and what it cost.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DriverReport {
    pub index: u16,
    pub submissions: usize,
    /// How often it put a transaction in an HTTP request, with hedges and retries.
    #[serde(default)]
    pub request_count: u64,
    pub cpu_seconds: f64,
    pub send_delay: Percentiles,
    /// The most by which this driver's times are off on the first driver's clock.
    pub clock_error_ms: u16,
}

/// Everything that a driver found besides its submissions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Summary {
    pub driver: DriverReport,
    pub failed_attempts: BTreeMap<String, u64>,
    /// Of the real-time order among this driver's own submissions, which share one clock.
    pub violations: Vec<Violation>,
    pub errors: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Header {
    run: RunIdentity,
    summary: Summary,
}

/// The times of `submissions` are on the first driver's clock.
pub struct Upload {
    pub summary: Summary,
    pub submissions: Vec<Submission>,
}

fn set_timeouts(stream: &TcpStream) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(IO_TIMEOUT))?;
    stream.set_write_timeout(Some(IO_TIMEOUT))
}

/// Returns what to add to a time of `clock` for the receiver's, and the largest error of that.
fn measure_clock_offset(mut stream: &TcpStream, clock: Clock) -> Result<(i64, u16)> {
    let (mut round_trip_us, mut offset_us) = (u64::MAX, 0);
    for _ in 0..CLOCK_SAMPLE_COUNT {
        let sent_us = clock.get_time_us();
        stream.write_all(&[0])?;
        let remote_us = u64::deserialize_reader(&mut stream)?;
        let elapsed_us = clock.get_time_us() - sent_us;
        if elapsed_us < round_trip_us {
            round_trip_us = elapsed_us;
            offset_us = remote_us.wrapping_sub(sent_us + elapsed_us / 2) as i64;
        }
    }
    let error_us = round_trip_us / 2 + clock.get_time_us() * MAX_DRIFT_PPM / 1_000_000;
    Ok((offset_us, u16::try_from(error_us / 1000 + 1).context("the clock error exceeds 65 s")?))
}

/// Blocks until the first driver at `address` has confirmed the upload.
pub fn send_upload(
    address: &str,
    clock: Clock,
    run: RunIdentity,
    mut summary: Summary,
    submissions: &[Submission],
) -> Result<()> {
    let mut stream = TcpStream::connect(address)?;
    set_timeouts(&stream)?;
    stream.write_all(&FORMAT_TAG)?;
    let (offset_us, clock_error_ms) = measure_clock_offset(&stream, clock)?;
    (summary.driver.submissions, summary.driver.clock_error_ms) =
        (submissions.len(), clock_error_ms);
    let mut writer = BufWriter::with_capacity(BUFFER_BYTES, &stream);
    BorshSerialize::serialize(&serde_json::to_vec(&Header { run, summary })?, &mut writer)?;
    for submission in submissions {
        let converted = Submission {
            scheduled_us: submission.scheduled_us.saturating_add_signed(offset_us),
            finished_us: submission.finished_us.saturating_add_signed(offset_us),
            clock_error_ms,
            ..submission.clone()
        };
        BorshSerialize::serialize(&converted, &mut writer)?;
    }
    writer.flush()?;
    (&stream).read_exact(&mut [0]).context("the first driver did not confirm the upload")
}

fn receive_upload(mut stream: &TcpStream, clock: Clock) -> Result<(RunIdentity, Upload)> {
    set_timeouts(stream)?;
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, stream);
    let tag = <[u8; 16]>::deserialize_reader(&mut reader)?;
    ensure!(
        tag == FORMAT_TAG,
        "it begins with \"{}\", expected \"{}\"",
        tag.escape_ascii(),
        FORMAT_TAG.escape_ascii()
    );
    for _ in 0..CLOCK_SAMPLE_COUNT {
        reader.read_exact(&mut [0])?;
        stream.write_all(&clock.get_time_us().to_le_bytes())?;
    }
    let header_bytes = u32::deserialize_reader(&mut reader)?;
    ensure!(
        header_bytes <= MAX_HEADER_BYTES,
        "its header has {header_bytes} bytes, above {MAX_HEADER_BYTES}"
    );
    let Header { run, summary } = serde_json::from_reader((&mut reader).take(header_bytes.into()))?;
    let count = summary.driver.submissions;
    ensure!(
        count <= MAX_SUBMISSION_COUNT,
        "it has {count} submissions, above {MAX_SUBMISSION_COUNT}"
    );
    let submissions = (0..count).map(|_| Submission::deserialize_reader(&mut reader));
    let submissions = submissions.collect::<Result<_, _>>()?;
    stream.write_all(&[0])?;
    Ok((run, Upload { summary, submissions }))
}

/// Accepts uploads from its creation until the process ends.
pub struct UploadReceiver(mpsc::Receiver<(RunIdentity, Upload)>);

impl UploadReceiver {
    pub fn listen(address: &str, clock: Clock) -> Result<Self> {
        let listener = TcpListener::bind(address);
        let listener =
            listener.with_context(|| format!("cannot listen on --first-driver {address}"))?;
        let (sender, receiver) = mpsc::channel(LoadShare::MAX_COUNT.into());
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let sender = sender.clone();
                std::thread::spawn(move || match receive_upload(&stream, clock) {
                    Ok(upload) => drop(sender.try_send(upload)),
                    Err(error) => {
                        print_progress(clock, format_args!("ignored an upload: {error:#}"))
                    }
                });
            }
        });
        Ok(Self(receiver))
    }

    /// Returns the upload of each further driver, or why it is not part of the run.
    pub async fn collect_uploads(
        &mut self,
        expected: RunIdentity,
        timeout: Duration,
    ) -> Vec<Result<Upload>> {
        let mut missing_indices: Vec<_> = (1..expected.driver_count).collect();
        let mut results = Vec::new();
        while !missing_indices.is_empty() {
            let Ok(Some((actual, upload))) = tokio::time::timeout(timeout, self.0.recv()).await
            else {
                results.push(Err(anyhow::anyhow!(
                    "drivers {missing_indices:?} uploaded nothing within {timeout:?}"
                )));
                break;
            };
            let index = upload.summary.driver.index;
            let is_new = missing_indices.extract_if(.., |other| *other == index).count() == 1;
            let check_upload = || {
                ensure!(actual == expected, "driver {index} ran {actual:?}, expected {expected:?}");
                ensure!(is_new, "two drivers have --driver-index {index}");
                Ok(upload)
            };
            results.push(check_upload());
        }
        results
    }
}

#[cfg(test)]
mod tests {
    use handoff_devnet::{PortAllocator, SubmissionKind};

    use super::*;

    const RUN: RunIdentity = RunIdentity {
        genesis_hash: Hash([1; 32]),
        first_epoch: Epoch(2),
        handoff_count: 1,
        driver_count: 3,
        rate: 100.0,
    };

    #[tokio::test]
    async fn times_move_to_the_first_clock_and_another_run_is_refused() {
        let mut allocator = PortAllocator::default();
        let address = allocator.allocate_address().unwrap().to_string();
        let first_clock = Clock::start();
        let mut receiver = UploadReceiver::listen(&address, first_clock).unwrap();
        TcpStream::connect(&address).unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        std::thread::sleep(Duration::from_millis(300));
        let clock = Clock::start();
        let (earliest_us, time_us, latest_us) =
            (first_clock.get_time_us(), clock.get_time_us(), first_clock.get_time_us());
        let submission = Submission {
            id: Default::default(),
            kind: SubmissionKind::Transfer,
            scheduled_us: time_us,
            finished_us: time_us + 7,
            acknowledgement: None,
            clock_error_ms: 0,
        };
        for (index, run) in [(1, RUN), (2, RunIdentity { first_epoch: Epoch(3), ..RUN })] {
            let summary = Summary {
                driver: DriverReport { index, ..Default::default() },
                ..Default::default()
            };
            send_upload(&address, clock, run, summary, std::slice::from_ref(&submission)).unwrap();
        }
        let results = receiver.collect_uploads(RUN, Duration::from_secs(60)).await;
        let error = results.iter().find_map(|result| result.as_ref().err()).unwrap();
        assert!(error.to_string().starts_with("driver 2 ran"), "{error}");
        let actual = results.iter().flatten().next().unwrap().submissions[0].clone();
        let error_us = u64::from(actual.clock_error_ms) * 1000;
        assert!(
            actual.scheduled_us + error_us >= earliest_us
                && actual.scheduled_us <= latest_us + error_us
        );
        assert_eq!(actual.finished_us - actual.scheduled_us, 7);
    }
}
