//! `handoff pay` pays each row once, whatever happens to it, its journal or the nodes.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::Cursor;
use handoff_client::{NodeClient, get_unix_time_ms, sign_action};
use handoff_crypto::SigningKey;
use handoff_devnet::Signal;
use handoff_node::files::{OwnerKeyFile, PassphraseSource};
use handoff_types::{AccountId, Action, Amount, Nonce, Parameters, Randomness};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::sync::watch;

use crate::cluster::{Cluster, KEYS, retry_request, wait_until};
use crate::command::{assert_failure, build_command, run_command};
use crate::governance::pass_proposal;
use crate::recovery::{
    back_up_nodes, format_apply_command, kill_nodes, plan_recovery, restore_backups, resume_chain,
    start_nodes,
};

const FEE: u128 = 3;
const AMOUNT: u128 = 10;
const MAX_EXPIRY_MS: u64 = 5000;
const REFERENCE: &str = "=1+1, \"é\"";

/// A cluster with the key `hot.key`, and a file `rows.csv` of identical rows.
struct Fixture {
    cluster: Cluster,
    key: SigningKey,
    row_count: usize,
}

fn get_recipient() -> AccountId {
    KEYS.derive_load_key(1).get_public_key()
}

impl Fixture {
    async fn start(row_count: usize) -> Result<Self> {
        Self::start_with_max_expiry(row_count, MAX_EXPIRY_MS).await
    }

    async fn start_with_max_expiry(row_count: usize, max_expiry_ms: u64) -> Result<Self> {
        Self::start_with_parameters(row_count, Parameters { max_expiry_ms, ..Default::default() })
            .await
    }

    async fn start_with_parameters(row_count: usize, parameters: Parameters) -> Result<Self> {
        let parameters = Parameters { transaction_fee: Amount(FEE), ..parameters };
        let cluster = Cluster::start_with_parameters(parameters).await?;
        let root = cluster.directory.path();
        run_command(root, "keys generate-owner --output hot.key", 0).await?;
        let key = OwnerKeyFile::unlock(&root.join("hot.key"), &mut PassphraseSource::new(None))?;
        let row =
            format!("{},{AMOUNT},\"{}\"\r\n", get_recipient(), REFERENCE.replace('"', "\"\""));
        let text = format!("\u{feff}recipient,amount,reference\r\n{}", row.repeat(row_count));
        std::fs::write(root.join("rows.csv"), text)?;
        Ok(Self { key: key.derive_signing_key(), cluster, row_count })
    }

    fn get_root(&self) -> &Path {
        self.cluster.directory.path()
    }

    fn get_cost(&self) -> u128 {
        self.row_count as u128 * (AMOUNT + FEE)
    }

    /// Signs again after each expiry, since the chain's limit is short.
    async fn send_amount(
        &self,
        key: &SigningKey,
        recipient: AccountId,
        amount: u128,
    ) -> Result<()> {
        let (genesis, client) = (&self.cluster.local.network.genesis, &self.cluster.client);
        wait_until(async || {
            let action =
                Action::Transfer { recipient, amount: Amount(amount), reference: "".into() };
            let mut body = sign_action(genesis, key, action, &mut Randomness::from_os()).body;
            body.expires_at_ms = get_unix_time_ms() + MAX_EXPIRY_MS / 2;
            let transaction = body.sign(genesis, key);
            loop {
                match client.submit_transaction(&transaction).await {
                    Ok(_) => return true,
                    Err(handoff_client::SubmitError::Refused(_)) => return false,
                    Err(_) => {}
                }
            }
        })
        .await
    }

    async fn fund_sender(&self, amount: u128) -> Result<()> {
        self.send_amount(&KEYS.derive_load_key(0), self.key.get_public_key(), amount).await
    }

    async fn fetch_balance(&self) -> Result<u128> {
        let (node, sender) = (self.cluster.get_node(3), self.key.get_public_key());
        Ok(retry_request(async || node.get_account(&sender).await).await?.balance.0)
    }

    fn format_arguments(&self, journal_name: &str) -> String {
        let urls = Vec::from_iter((0..4).map(|index| self.cluster.get_node(index).get_url()));
        let urls = urls.join(",");
        format!("pay rows.csv --journal {journal_name} --owner-key hot.key --node {urls}")
    }

    fn build_pay_command(&self, journal_name: &str) -> Command {
        let mut command = build_command(self.get_root(), &self.format_arguments(journal_name));
        command.arg("--json").stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        command
    }

    /// Returns the first line of a journal that is like `journal_name`, but has other nonces.
    fn copy_header(&self, journal_name: &str) -> Result<Value> {
        let text = std::fs::read_to_string(self.get_root().join(journal_name))?;
        let first_line = text.lines().next().and_then(|line| line.split_once(' '));
        let mut header: Value =
            serde_json::from_str(first_line.context("the journal is empty")?.1)?;
        header["plan"]["first_nonce"] = json!(Nonce(0));
        Ok(header)
    }

    fn write_journal(&self, journal_name: &str, values: &[&Value]) -> Result<()> {
        let lines = values.iter().map(|value| value.to_string());
        let lines = lines.map(|line| format!("{:08x} {line}\n", crc32fast::hash(line.as_bytes())));
        Ok(std::fs::write(self.get_root().join(journal_name), String::from_iter(lines))?)
    }

    /// Repeats the command after exit code 4, and returns the result of each row.
    async fn run_pay_command(&self, journal_name: &str, expected_code: i32) -> Result<Vec<Value>> {
        let mut output = None;
        wait_until(async || {
            output = self.build_pay_command(journal_name).output().await.ok();
            output.as_ref().is_none_or(|output| output.status.code() != Some(4))
        })
        .await?;
        let output = output.context("the command did not start")?;
        let message = String::from_utf8(output.stderr)?;
        assert_eq!(output.status.code(), Some(expected_code), "{message}");
        let lines = str::from_utf8(&output.stdout)?.lines();
        Ok(lines.map(serde_json::from_str).collect::<Result<_, _>>()?)
    }

    /// Asserts that the log's payments to the recipient are exactly those of `results`.
    async fn assert_paid_once(&self, results: &[Value]) -> Result<()> {
        let (node, mut cursor, mut actual) =
            (self.cluster.get_node(3), Cursor::default(), BTreeMap::new());
        loop {
            let fetch_page = async || {
                node.get_account_entries(&get_recipient(), cursor, 1000, Duration::ZERO).await
            };
            let page = retry_request(fetch_page).await?;
            if page.entries.is_empty() {
                break;
            }
            cursor = page.get_next_cursor();
            actual.extend(
                page.entries.iter().map(|entry| (entry.commit.position.0, entry.commit.id)),
            );
        }
        assert_eq!([actual.len(), results.len()], [self.row_count; 2]);
        for (result, line) in results.iter().zip(2..) {
            let position = result["position"].as_u64().context("the row has no position")?;
            let expected = json!({
                "line": line,
                "recipient": get_recipient(),
                "amount": AMOUNT.to_string(),
                "reference": REFERENCE,
                "status": "paid",
                "position": position,
                "id": actual.remove(&position).context("two rows have one position")?,
                "fee": FEE.to_string(),
                "reason": null,
            });
            assert_eq!(*result, expected);
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_row_is_paid_once_across_kills_expiry_a_torn_journal_and_concurrent_runs() -> Result<()>
{
    let fixture = Fixture::start(30_000).await?;
    let (cluster, journal_path) = (&fixture.cluster, fixture.get_root().join("journal"));
    // The surplus would pay every row twice.
    fixture.fund_sender(2 * fixture.get_cost()).await?;
    for round_index in 0..3 {
        let balance = fixture.fetch_balance().await?;
        let mut process = fixture.build_pay_command("journal").spawn()?;
        wait_until(async || {
            process.try_wait().is_ok_and(|status| status.is_some())
                || fixture.fetch_balance().await.is_ok_and(|actual| actual < balance)
        })
        .await?;
        match round_index {
            0 => kill_nodes(&cluster.nodes[..1]).await?,
            1 => {
                // The chain stops for a whole period, so the transactions in flight expire.
                cluster.send_signal(&[1, 2], Signal::STOP)?;
                process.kill().await?;
                tokio::time::sleep(Duration::from_millis(MAX_EXPIRY_MS)).await;
                cluster.send_signal(&[1, 2], Signal::CONT)?;
                start_nodes(&cluster.nodes[..1]).await?;
            }
            _ => {}
        }
        process.kill().await?;
        // Every record is lost, and a torn one remains.
        let text = std::fs::read_to_string(&journal_path)?;
        let header = text.lines().next().context("the journal is empty")?;
        std::fs::write(&journal_path, format!("{header}\n0123abcd {{\"cursor\""))?;
    }
    // No lock protects the copy.
    std::fs::copy(&journal_path, fixture.get_root().join("copy"))?;
    let (first, second, third) = tokio::try_join!(
        fixture.run_pay_command("journal", 0),
        fixture.run_pay_command("journal", 0),
        fixture.run_pay_command("copy", 0),
    )?;
    assert!(first == second && first == third);
    fixture.assert_paid_once(&first).await?;
    assert_eq!(fixture.fetch_balance().await?, fixture.get_cost());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_input_pays_nothing_and_lost_rows_are_paid_again_after_a_recovery() -> Result<()> {
    let fixture = Fixture::start(5).await?;
    let (cluster, root) = (&fixture.cluster, fixture.get_root());
    let arguments = &fixture.format_arguments("journal");
    fixture.fund_sender(fixture.get_cost() - 1).await?;
    assert_failure(root, arguments, 5, "below the total of 50 plus the fees of 15").await?;
    assert!(!root.join("journal").exists());
    fixture.fund_sender(1).await?;
    assert_eq!(
        run_command(root, &format!("{arguments} --dry-run"), 0).await?["total_with_fees"],
        "65"
    );
    std::fs::write(root.join("empty"), "")?;
    assert_failure(root, &fixture.format_arguments("empty"), 3, "not a payment journal").await?;

    back_up_nodes(cluster).await?;
    fixture.assert_paid_once(&fixture.run_pay_command("journal", 0).await?).await?;
    let text = std::fs::read_to_string(root.join("rows.csv"))?;
    let last_row = text.lines().last().context("the file is empty")?;
    for (edited_text, expected_message) in [
        (text.replacen(",10,", ",11,", 1), "line 2: expected"),
        (format!("{text}{last_row}"), "has 6 rows, expected 5"),
        (format!("{text}#N/A,1"), "line 7: recipient"),
    ] {
        std::fs::write(root.join("rows.csv"), edited_text)?;
        assert_failure(root, arguments, 3, expected_message).await?;
    }
    std::fs::write(root.join("rows.csv"), text.replace("\r\n", "\n"))?;

    cluster.local.stop_nodes().await?;
    restore_backups(&cluster.nodes)?;
    let plan = plan_recovery(cluster, &[]).await?;
    resume_chain(cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    fixture.send_amount(&fixture.key, KEYS.derive_load_key(0).get_public_key(), 1).await?;
    let results = fixture.run_pay_command("journal", 5).await?;
    assert_eq!(Vec::from_iter(results.iter().map(|result| &result["status"])), ["unpaid"; 5]);
    fixture.fund_sender(1 + FEE).await?;
    let results = fixture.run_pay_command("journal", 0).await?;
    fixture.assert_paid_once(&results).await?;
    assert_eq!(fixture.run_pay_command("journal", 0).await?, results);
    Ok(())
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProxyState {
    Idle,
    HoldingSubmission,
    Released,
}

/// Forwards connections to `address`, and holds each submission until `state` is `Released`.
async fn run_proxy(
    listener: TcpListener,
    address: String,
    state: watch::Sender<ProxyState>,
) -> Result<()> {
    loop {
        let (address, state, (mut client, _)) =
            (address.clone(), state.clone(), listener.accept().await?);
        tokio::spawn(async move {
            let mut server = TcpStream::connect(address).await?;
            let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
                (client.split(), server.split());
            let forward_requests = async {
                let mut buffer = vec![0; 1 << 16];
                while let length @ 1.. = client_reader.read(&mut buffer).await? {
                    if buffer.starts_with(b"POST ") {
                        state.send_modify(|state| {
                            if *state == ProxyState::Idle {
                                *state = ProxyState::HoldingSubmission;
                            }
                        });
                        state.subscribe().wait_for(|state| *state == ProxyState::Released).await?;
                    }
                    server_writer.write_all(&buffer[..length]).await?;
                }
                anyhow::Ok(())
            };
            tokio::select! {
                result = forward_requests => result,
                result = tokio::io::copy(&mut server_reader, &mut client_writer) => Ok(result.map(drop)?),
            }
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_whose_funds_are_spent_meanwhile_is_rejected_and_never_paid_again() -> Result<()> {
    // The held transactions must not expire, so the period is 60 s.
    let fixture = Fixture::start_with_max_expiry(3, Parameters::default().max_expiry_ms).await?;
    fixture.fund_sender(fixture.get_cost()).await?;
    let (listener, state) =
        (TcpListener::bind("127.0.0.1:0").await?, watch::Sender::new(ProxyState::Idle));
    let arguments = format!(
        "pay rows.csv --journal journal --owner-key hot.key --json --node http://{}",
        listener.local_addr()?
    );
    let address = fixture.cluster.get_node(0).get_url().trim_start_matches("http://");
    tokio::spawn(run_proxy(listener, address.into(), state.clone()));
    let mut command = build_command(fixture.get_root(), &arguments);
    let process =
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
    wait_until(async || *state.borrow() == ProxyState::HoldingSubmission).await?;
    // The remainder covers two amounts and three fees.
    let other_account = KEYS.derive_load_key(0).get_public_key();
    fixture.send_amount(&fixture.key, other_account, AMOUNT - FEE).await?;
    state.send_replace(ProxyState::Released);
    let output = process.wait_with_output().await?;
    assert_eq!(output.status.code(), Some(5), "{}", String::from_utf8(output.stderr)?);
    let lines = str::from_utf8(&output.stdout)?.lines();
    let results: Vec<Value> = lines.map(serde_json::from_str).collect::<Result<_, _>>()?;
    let format_result =
        |result: &Value| format!("{} {} {}", result["status"], result["reason"], result["fee"]);
    let mut actual = Vec::from_iter(results.iter().map(format_result));
    actual.sort();
    let [paid, rejected] = [r#""paid" null "3""#, r#""rejected" "insufficient_balance" "3""#];
    assert_eq!(actual, [paid, paid, rejected]);

    fixture.fund_sender(fixture.get_cost()).await?;
    let text = std::fs::read_to_string(fixture.get_root().join("journal"))?;
    let header = text.split_inclusive('\n').next().context("the journal is empty")?;
    std::fs::write(fixture.get_root().join("copy"), header)?;
    for journal_name in ["journal", "copy"] {
        assert_eq!(fixture.run_pay_command(journal_name, 5).await?, results);
    }
    assert_eq!(fixture.fetch_balance().await?, fixture.get_cost());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_row_is_signed_while_a_transaction_of_a_later_period_can_commit() -> Result<()> {
    let fixture = Fixture::start(5).await?;
    fixture.fund_sender(2 * fixture.get_cost()).await?;
    fixture.run_pay_command("journal", 0).await?;

    // The rows of this journal were signed a day ahead, on a history that a recovery has discarded.
    let header = fixture.copy_header("journal")?;
    let (start, signed_expiry_ms) = (&header["start"], get_unix_time_ms() + 86_400_000);
    let record =
        json!([start, { "cursor": start, "entries": [], "signed_expiry_ms": signed_expiry_ms }]);
    fixture.write_journal("lost", &[&header, &record])?;

    let results = fixture.run_pay_command("lost", 6).await?;
    assert_eq!(Vec::from_iter(results.iter().map(|result| &result["status"])), ["unknown"; 5]);
    assert_eq!(fixture.fetch_balance().await?, fixture.get_cost());
    Ok(())
}

/// Returns the URL of a proxy of `node` that adds `offset_ms` to the chain time in each response.
async fn start_time_proxy(node: &NodeClient, offset_ms: i64) -> Result<String> {
    const FIELD: &[u8] = b"\"timestamp_ms\":";
    const DIGIT_COUNT: usize = 13;
    let forward_connection = move |mut client: TcpStream, address: String| async move {
        let mut server = TcpStream::connect(address).await?;
        let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
            (client.split(), server.split());
        let forward_responses = async {
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = server_reader.read(&mut buffer).await? {
                let bytes = &mut buffer[..length];
                if let Some(index) = bytes.windows(FIELD.len()).position(|window| window == FIELD)
                    && let Some(digits) = bytes[index + FIELD.len()..].get_mut(..DIGIT_COUNT)
                {
                    let time_ms = str::from_utf8(digits)?.parse::<i64>()? + offset_ms;
                    digits.copy_from_slice(time_ms.to_string().as_bytes());
                }
                client_writer.write_all(bytes).await?;
            }
            anyhow::Ok(())
        };
        tokio::select! {
            result = forward_responses => result,
            result = tokio::io::copy(&mut client_reader, &mut server_writer) => Ok(result.map(drop)?),
        }
    };
    let (listener, address) =
        (TcpListener::bind("127.0.0.1:0").await?, node.get_url().replace("http://", ""));
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_connection(client, address.clone()));
        }
    });
    Ok(url)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_local_clock_bounds_the_periods_of_a_journal_without_records() -> Result<()> {
    let fixture = Fixture::start_with_max_expiry(5, 300_000).await?;
    fixture.fund_sender(2 * fixture.get_cost()).await?;
    fixture.run_pay_command("journal", 0).await?;
    let mut header = fixture.copy_header("journal")?;
    header["plan"]["started_at_ms"] = json!(get_unix_time_ms() - 3_600_000);
    let assert_refusal = async |offset_ms, expected_message| {
        fixture.write_journal("old", &[&header])?;
        let url = start_time_proxy(fixture.cluster.get_node(0), offset_ms).await?;
        let arguments = format!("pay rows.csv --journal old --owner-key hot.key --node {url}");
        assert_failure(fixture.get_root(), &arguments, 6, expected_message).await?;
        let text = std::fs::read_to_string(fixture.get_root().join("old"))?;
        assert!(!text.contains("signed_expiry_ms"), "{text}");
        anyhow::Ok(())
    };
    assert_refusal(130_000, "ahead of this machine's clock").await?;

    let cluster = &fixture.cluster;
    back_up_nodes(cluster).await?;
    cluster.local.stop_nodes().await?;
    restore_backups(&cluster.nodes)?;
    let plan = plan_recovery(cluster, &[]).await?;
    resume_chain(cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    assert_refusal(-130_000, "chain time is behind").await?;
    assert_eq!(fixture.fetch_balance().await?, fixture.get_cost());
    fixture.run_pay_command("old", 0).await?;
    assert_eq!(fixture.fetch_balance().await?, 0);
    Ok(())
}

/// Returns the URL of a proxy of `node` that refuses the first look-up of the recipient as overloaded,
/// after `delay`.
async fn start_limiting_proxy(node: &NodeClient, delay: Duration) -> Result<String> {
    let forward_connection =
        move |mut client: TcpStream, address: String, has_refused: Arc<AtomicBool>| async move {
            let mut server = TcpStream::connect(address).await?;
            let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
                (client.split(), server.split());
            let forward_requests = async {
                let (mut buffer, lookup) =
                    (vec![0; 1 << 16], format!("GET /v1/accounts/{}", get_recipient()));
                while let length @ 1.. = client_reader.read(&mut buffer).await? {
                    if buffer[..length].starts_with(lookup.as_bytes())
                        && !has_refused.swap(true, Ordering::Relaxed)
                    {
                        return anyhow::Ok(true);
                    }
                    server_writer.write_all(&buffer[..length]).await?;
                }
                Ok(false)
            };
            let is_refused = tokio::select! {
                result = forward_requests => result?,
                _ = tokio::io::copy(&mut server_reader, &mut client_writer) => false,
            };
            if is_refused {
                tokio::time::sleep(delay).await;
                let body = json!({ "code": "overloaded", "message": "refused", "retryable": true });
                let response =
                    format!("HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\n\r\n{body}");
                client.write_all(response.as_bytes()).await?;
            }
            anyhow::Ok(())
        };
    let (listener, address) =
        (TcpListener::bind("127.0.0.1:0").await?, node.get_url().replace("http://", ""));
    let (url, has_refused) = (format!("http://{}", listener.local_addr()?), Arc::default());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_connection(client, address.clone(), Arc::clone(&has_refused)));
        }
    });
    Ok(url)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recipient_is_looked_up_once_and_a_rate_limit_only_delays_that() -> Result<()> {
    let parameters = Parameters { account_fee: Amount(1000), ..Default::default() };
    let fixture = Fixture::start_with_parameters(5, parameters).await?;
    fixture.fund_sender(fixture.get_cost()).await?;
    let url = start_limiting_proxy(fixture.cluster.get_node(0), Duration::ZERO).await?;
    let arguments = format!("pay rows.csv --journal journal --owner-key hot.key --node {url}");
    let output = build_command(fixture.get_root(), &arguments).output().await?;
    assert!(output.status.success(), "{output:?}");
    assert_eq!(str::from_utf8(&output.stderr)?.matches("looking up").count(), 1, "{output:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_balance_must_cover_a_scheduled_fee_increase() -> Result<()> {
    let fixture = Fixture::start_with_max_expiry(5, 300_000).await?;
    fixture.fund_sender(fixture.get_cost()).await?;
    std::fs::write(fixture.get_root().join("changes.toml"), "transaction_fee = \"7\"")?;
    pass_proposal(&fixture.cluster, "set-parameters --parameters ../../changes.toml").await?;
    let arguments = fixture.format_arguments("journal");
    assert_failure(fixture.get_root(), &arguments, 5, "plus the fees of 35").await
}

/// A node rewinds the cursor of a generation that is no ancestor to position 0, which it may have pruned.
#[tokio::test(flavor = "multi_thread")]
async fn a_rewound_journal_reads_no_entry_from_before_its_start() -> Result<()> {
    let fixture = Fixture::start(5).await?;
    fixture.fund_sender(2 * fixture.get_cost()).await?;
    fixture.run_pay_command("journal", 0).await?;
    let header = fixture.copy_header("journal")?;
    let record = json!([header["start"], { "cursor": Cursor::default(), "entries": [] }]);
    fixture.write_journal("rewound", &[&header, &record])?;
    fixture.run_pay_command("rewound", 0).await?;
    let text = std::fs::read_to_string(fixture.get_root().join("rewound"))?;
    let next_line = text.lines().nth(2).and_then(|line| line.split_once(' '));
    let next_record: Value = serde_json::from_str(next_line.context("no record follows")?.1)?;
    assert_eq!(next_record[1]["cursor"], header["start"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_run_signs_in_no_period_that_ended_during_its_lookup() -> Result<()> {
    let parameters = Parameters {
        account_fee: Amount(1000),
        max_expiry_ms: MAX_EXPIRY_MS,
        ..Default::default()
    };
    let fixture = Fixture::start_with_parameters(5, parameters).await?;
    fixture.fund_sender(2 * fixture.get_cost()).await?;
    fixture.run_pay_command("journal", 0).await?;
    let (mut header, started_at_ms) = (fixture.copy_header("journal")?, get_unix_time_ms() - 2000);
    header["plan"]["started_at_ms"] = json!(started_at_ms);
    fixture.write_journal("killed", &[&header])?;
    let delay = Duration::from_millis(MAX_EXPIRY_MS);
    let url = start_limiting_proxy(fixture.cluster.get_node(0), delay).await?;
    let arguments = format!("pay rows.csv --journal killed --owner-key hot.key --node {url}");
    let output = build_command(fixture.get_root(), &arguments).output().await?;
    assert!(output.status.success(), "{output:?}");
    let text = std::fs::read_to_string(fixture.get_root().join("killed"))?;
    let first_record = format!("\"signed_expiry_ms\":{}", started_at_ms + MAX_EXPIRY_MS);
    assert!(!text.contains(&first_record), "{text}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_journal_starts_or_signs_ahead_of_the_local_clock() -> Result<()> {
    const OFFSET_MS: u64 = 130_000;
    let fixture = Fixture::start_with_max_expiry(5, 300_000).await?;
    fixture.fund_sender(2 * fixture.get_cost()).await?;
    let url = start_time_proxy(fixture.cluster.get_node(0), OFFSET_MS as i64).await?;
    let arguments = format!("pay rows.csv --journal ahead --owner-key hot.key --node {url}");
    assert_failure(fixture.get_root(), &arguments, 4, "ahead of this machine's clock").await?;
    assert!(!fixture.get_root().join("ahead").exists());

    // Release 0.6.0 can create such a journal.
    fixture.run_pay_command("journal", 0).await?;
    let mut header = fixture.copy_header("journal")?;
    header["plan"]["started_at_ms"] = json!(get_unix_time_ms() + OFFSET_MS - 2000);
    fixture.write_journal("ahead", &[&header])?;
    assert_failure(fixture.get_root(), &arguments, 6, "ahead of this machine's clock").await?;
    let arguments = fixture.format_arguments("ahead");
    assert_failure(fixture.get_root(), &arguments, 6, "chain time is behind").await?;
    assert_eq!(fixture.fetch_balance().await?, fixture.get_cost());
    Ok(())
}
