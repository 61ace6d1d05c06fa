//! Runs the procedure of `docs/integrators/exchanges.md` with the `handoff` command, while nodes fail.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::{AccountEntries, Cursor, Entry, ErrorCode, OutcomeKind, headers};
use handoff_client::sign_action;
use handoff_devnet::Signal;
use handoff_types::{AccountId, Action, Amount, Epoch, Position, Randomness};
use serde_json::Value;

use crate::cluster::{
    CHAIN_NAME, Cluster, KEYS, LONG_EPOCH_MS, SHORT_EPOCH_MS, get_error_code, retry_request,
    wait_until,
};
use crate::command::build_command;
use crate::recovery::{
    back_up_nodes, format_apply_command, plan_recovery, restore_backups, resume_chain,
};

const EXIT_UNAVAILABLE: i32 = 4;
const EXIT_REJECTED: i32 = 5;
const EXIT_OUTCOME_UNKNOWN: i32 = 6;
const EXIT_HISTORY_REPLACED: i32 = 9;

struct Exchange<'a> {
    cluster: &'a Cluster,
    account: AccountId,
    cursor: Cursor,
    /// The verified entries below `cursor` that succeeded.
    entries: BTreeMap<Position, Entry>,
}

impl<'a> Exchange<'a> {
    async fn create(cluster: &'a Cluster) -> Result<Self> {
        let (account, cursor, entries) = Default::default();
        let mut exchange = Self { cluster, account, cursor, entries };
        let key = exchange.expect_success("keys generate-owner --output hot.key").await?;
        exchange.account = serde_json::from_value(key["account"].clone())?;
        Ok(exchange)
    }

    /// Returns the balance of the books, and the credits by reference.
    fn sum_books(&self) -> (u128, BTreeMap<&str, u128>) {
        let (mut balance, mut credits) = (0, BTreeMap::new());
        for body in self.entries.values().map(|entry| &entry.transaction.body) {
            let Action::Transfer { recipient, amount, reference } = &body.action else { continue };
            if *recipient == self.account {
                balance += amount.0;
                *credits.entry(reference.as_str()).or_default() += amount.0;
            }
            if body.sender == self.account {
                balance -= amount.0;
            }
        }
        (balance, credits)
    }

    /// Repeats a command while its exit code says so. Returns the final code and the first JSON result.
    async fn run_command(&self, arguments: &str) -> Result<(i32, Value)> {
        let urls: Vec<_> = (0..4).map(|index| self.cluster.get_node(index).get_url()).collect();
        let mut command = build_command(self.cluster.directory.path(), arguments);
        command.arg("--json").env("HANDOFF_NODE", urls.join(","));
        if arguments.starts_with("transfer") {
            command.args(["--chain-name", CHAIN_NAME]);
        }
        let mut output = None;
        wait_until(async || {
            output = command.output().await.ok();
            let code = output.as_ref().and_then(|output| output.status.code());
            !matches!(code, Some(EXIT_UNAVAILABLE | EXIT_OUTCOME_UNKNOWN))
        })
        .await?;
        let output = output.context("the command did not start")?;
        let result = serde_json::Deserializer::from_slice(&output.stdout).into_iter().next();
        let result = result.with_context(|| format!("{output:?}"))?;
        Ok((output.status.code().context("the command was killed")?, result?))
    }

    async fn expect_success(&self, arguments: &str) -> Result<Value> {
        let (code, result) = self.run_command(arguments).await?;
        assert_eq!(code, 0, "{arguments}: {result}");
        Ok(result)
    }

    /// Verifies and books the entries of one page, or reverses replaced ones. Returns whether to continue.
    async fn book_page(&mut self) -> Result<bool> {
        let (account, Cursor { position, generation }) = (self.account, self.cursor);
        let command =
            format!("entries {account} --from {position} --generation {generation} --limit 2");
        let (code, result) = self.run_command(&command).await?;
        if code == EXIT_HISTORY_REPLACED {
            self.cursor = serde_json::from_value(result["error"]["resume_from"].clone())?;
            self.entries.split_off(&self.cursor.position);
            return Ok(true);
        }
        assert_eq!(code, 0, "{command}: {result}");
        let page: AccountEntries = serde_json::from_value(result)?;
        for listed in
            page.entries.iter().filter(|entry| entry.commit.outcome == OutcomeKind::Success)
        {
            let position = listed.commit.position;
            std::fs::remove_file(self.cluster.directory.path().join(format!("{position}.json")))
                .ok();
            self.expect_success(&format!("receipt {position} --output {position}.json")).await?;
            let command = format!("verify {position}.json --state light.json");
            let entry: Entry = serde_json::from_value(self.expect_success(&command).await?)?;
            assert_eq!(entry, *listed);
            self.entries.insert(position, entry);
        }
        self.cursor = page.get_next_cursor();
        Ok(!page.entries.is_empty())
    }

    /// Asserts that `verify-entries` yields the same books as a receipt for each entry.
    async fn check_verified_pages(&self) -> Result<()> {
        let (account, mut cursor) = (self.account, Cursor::default());
        let format_command = |Cursor { position, generation }| {
            format!(
                "verify-entries {account} --state light.json --from {position} --generation {generation}"
            )
        };
        let (mut entries, mut deposits) = (Vec::new(), Vec::new());
        loop {
            let command = format_command(cursor);
            let page: AccountEntries =
                serde_json::from_value(self.expect_success(&command).await?)?;
            let result = self.expect_success(&format!("{command} --deposits")).await?;
            deposits.extend(result["deposits"].as_array().context("no deposits")?.clone());
            if page.entries.is_empty() {
                break;
            }
            cursor = page.get_next_cursor();
            entries.extend(page.entries);
        }
        entries.retain(|entry| entry.commit.outcome == OutcomeKind::Success);
        assert!(entries.iter().eq(self.entries.values()));
        let incoming = entries.iter().filter(|entry| entry.transaction.body.sender != account);
        let expected = Vec::from_iter(incoming.map(|entry| entry.commit.position.0));
        assert_eq!(
            Vec::from_iter(deposits.iter().map(|deposit| deposit["position"].clone())),
            expected
        );
        Ok(())
    }

    async fn reconcile_books(&mut self) -> Result<()> {
        self.expect_success("light-client --state light.json --genesis genesis.json --once")
            .await?;
        while self.book_page().await? {}
        self.check_verified_pages().await?;
        let (account, last_position) = (self.account, self.cursor.position.0 - 1);
        let command =
            format!("verify-balance {account} --state light.json --min-position {last_position}");
        let proven = self.expect_success(&command).await?;
        assert_eq!(proven["log_size"], self.cursor.position.0);
        assert_eq!(proven["balance"], self.sum_books().0.to_string());
        Ok(())
    }

    async fn send_deposit(&self, amount: u128, reference: &str) -> Result<Position> {
        let (recipient, chain_id) = (self.account, &self.cluster.local.network.chain_id);
        let action =
            Action::Transfer { recipient, amount: Amount(amount), reference: reference.into() };
        let key = KEYS.derive_load_key(0);
        let transaction = sign_action(chain_id, &key, action, &mut Randomness::from_os());
        Ok(self.cluster.client.submit_transaction(&transaction).await?.position)
    }

    /// Signs a withdrawal of 40 into `file`, and returns its id.
    async fn sign_withdrawal(&self, file: &str, expiry_seconds: u32) -> Result<String> {
        let recipient = KEYS.derive_load_key(1).get_public_key();
        let command = format!(
            "transfer --owner-key hot.key --recipient {recipient} --amount 40 --reference {file} \
             --expiry-seconds {expiry_seconds} --output {file}"
        );
        Ok(self.expect_success(&command).await?["id"].as_str().context("no id")?.into())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deposits_are_credited_and_withdrawals_are_paid_exactly_once() -> Result<()> {
    let disable_index = |config: &mut handoff_node::files::Config| config.account_index = false;
    let cluster = Cluster::start_with_config(SHORT_EPOCH_MS, disable_index).await?;
    let mut exchange = Exchange::create(&cluster).await?;
    let (account, node) = (exchange.account, cluster.get_node(1));
    let absent = retry_request(async || node.get_balance_proof(&account, None).await).await;
    assert_eq!(get_error_code(absent), Some(ErrorCode::NotFound));

    // Other accounts' entries do not end a long poll, and a deposit does.
    let wait = Duration::from_secs(30);
    let (page, first_position) = tokio::join!(
        retry_request(async || node.get_account_entries(&account, Position(0), 10, wait).await),
        async {
            cluster.commit_transfers(0..300).await?;
            exchange.send_deposit(100, "alice").await
        },
    );
    let first_position = first_position?;
    let positions: Vec<_> = page?.entries.iter().map(|entry| entry.commit.position).collect();
    assert_eq!(positions, [first_position]);
    exchange.send_deposit(u128::MAX, "overdraft").await?;
    cluster.commit_transfers(300..600).await?;
    exchange.send_deposit(20, "bob").await?;
    exchange.send_deposit(3, "alice").await?;
    let proof = retry_request(async || node.get_balance_proof(&account, None).await).await?;
    assert_eq!(proof.balance, Amount(123));
    exchange.reconcile_books().await?;
    assert_eq!(exchange.sum_books().1, BTreeMap::from([("alice", 103), ("bob", 20)]));

    // The exchange loses the response, its first node dies, and it submits the stored file again.
    exchange.sign_withdrawal("first", 200).await?;
    let commit = exchange.expect_success("submit first").await?;
    cluster.send_signal(&[0], Signal::KILL)?;
    assert_eq!(exchange.expect_success("submit first").await?["position"], commit["position"]);

    // Another withdrawal expires unsent. Only that status allows a replacement.
    let id = exchange.sign_withdrawal("second", 1).await?;
    let has_expired = async || {
        let result = exchange.run_command(&format!("transaction {id}")).await;
        result.is_ok_and(|(_, result)| result["status"] == "expired")
    };
    wait_until(has_expired).await?;
    exchange.sign_withdrawal("replacement", 200).await?;
    exchange.expect_success("submit replacement").await?;
    assert_eq!(exchange.run_command("submit second").await?.0, EXIT_REJECTED);
    exchange.reconcile_books().await?;
    assert_eq!(exchange.sum_books().0, 123 - 2 * 40);

    let withdrawal_position = commit["position"].as_u64().context("no position")?;
    for (log_size, expected) in
        [(0, "0"), (first_position.0 + 1, "100"), (withdrawal_position + 1, "83")]
    {
        let command = format!("balance {account} --log-size {log_size}");
        assert_eq!(exchange.expect_success(&command).await?["balance"], expected);
    }
    let future = format!("balance {account} --log-size {}", exchange.cursor.position.next());
    assert_eq!(exchange.run_command(&future).await?.1["error"]["code"], "not_found");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_cursor_skips_a_deposit_after_a_recovery_with_a_loss() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let mut exchange = Exchange::create(&cluster).await?;
    let (account, node) = (exchange.account, cluster.get_node(0));
    let branch_position = exchange.send_deposit(1, "kept").await?.next();
    exchange.reconcile_books().await?;
    back_up_nodes(&cluster).await?;
    exchange.send_deposit(20, "lost").await?;
    cluster.commit_transfers(0..10).await?;
    exchange.reconcile_books().await?;
    let lost_cursor = exchange.cursor;
    assert_eq!((exchange.sum_books().0, lost_cursor.generation), (21, 0));

    cluster.local.stop_nodes().await?;
    restore_backups(&cluster.nodes)?;
    let plan = plan_recovery(&cluster, &[]).await?;
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    assert_eq!(exchange.send_deposit(300, "new").await?, branch_position);
    let page =
        retry_request(async || node.get_log(branch_position, 1, Duration::ZERO).await).await?;
    let resume_cursor = Cursor { position: branch_position, generation: page.generation };
    assert!(page.generation > 0);
    let head = cluster.send_request("GET /health/live", b"").await?.head;
    assert!(head.contains(&format!("{}: {}\r", headers::GENERATION, page.generation)), "{head}");

    // The request of 0.5.0 has no generation. Its cursor is first beyond the log's end, and then below it.
    for nonces in [10..11, 11..40] {
        cluster.commit_transfers(nonces).await?;
        for name in ["entries", "verify-entries --state light.json"] {
            let command =
                format!("{name} {account} --from {} --wait-seconds 30", lost_cursor.position);
            let (code, result) = exchange.run_command(&command).await?;
            assert_eq!(code, EXIT_HISTORY_REPLACED, "{result}");
            assert_eq!(result["error"]["resume_from"], serde_json::to_value(resume_cursor)?);
        }
        let error = node.get_log(lost_cursor, 1, Duration::ZERO).await.err();
        assert_eq!(error.and_then(|error| error.get_resume_cursor()), Some(resume_cursor));
    }

    cluster
        .wait_for_epoch(serde_json::from_value::<Epoch>(plan["first_trusted_epoch"].clone())?)
        .await?;
    std::fs::remove_file(cluster.directory.path().join("light.json"))?;
    exchange.reconcile_books().await?;
    assert_eq!(exchange.sum_books().1, BTreeMap::from([("kept", 1), ("new", 300)]));
    assert_eq!(exchange.cursor.generation, page.generation);

    // A node must not serve the cursor of a recovery that it does not know.
    let newer_cursor = Cursor { generation: page.generation + 1, ..exchange.cursor };
    let error = node.get_account_entries(&account, newer_cursor, 1, Duration::ZERO).await.err();
    let error = error.context("the node has served a newer generation")?;
    assert!(error.is_retryable() && error.to_string().contains("has generation"), "{error}");
    Ok(())
}
