//! Usage: rust-client GENESIS_FILE http1|http2 URL... Each input line is a JSON transaction or an array of them.
//! Submits each line at once in its own task, and prints one JSON line for each transaction.

use std::time::Instant;

use handoff_client::{Client, ClientOptions, Protocol, SubmitError};
use handoff_types::{Genesis, Transaction};
use serde_json::json;

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let _guard = runtime.enter();
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&arguments[1]).unwrap()).unwrap();
    let protocol = if arguments[2] == "http2" { Protocol::Http2 } else { Protocol::Http1 };
    let options = ClientOptions { genesis_hash: Some(genesis.compute_hash()), protocol };
    let client = Client::with_options(&arguments[3..], options).unwrap();
    let mut tasks = Vec::new();
    for line in std::io::stdin().lines() {
        let (line, client) = (line.unwrap(), client.clone());
        tasks.push(tokio::spawn(async move {
            let is_batch = line.starts_with('[');
            let transactions: Vec<Transaction> =
                if is_batch { serde_json::from_str(&line).unwrap() } else { vec![serde_json::from_str(&line).unwrap()] };
            let started_at = Instant::now();
            let results =
                if is_batch { client.submit_batch(&transactions).await } else { vec![client.submit_transaction(&transactions[0]).await] };
            let duration_ms = started_at.elapsed().as_millis() as u64;
            let mut output = String::new();
            for (transaction, result) in transactions.iter().zip(results) {
                let (kind, detail) = match result {
                    Ok(commit) => ("commit", json!(commit)),
                    Err(SubmitError::Refused(error)) => ("refused", json!(error.to_string())),
                    Err(error) => ("unknown", json!(error.to_string())),
                };
                output += &format!("{}\n", json!({"nonce": transaction.body.nonce, "kind": kind, "detail": detail, "duration_ms": duration_ms}));
            }
            print!("{output}");
        }));
    }
    runtime.block_on(async {
        for task in tasks {
            task.await.unwrap();
        }
    });
    eprintln!("submission_count={}", client.get_submission_count());
}
