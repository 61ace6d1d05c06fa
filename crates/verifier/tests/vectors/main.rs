//! Checks the files in `vectors/`, which `docs/integrators/specification.md` describes.
//!
//! They pin the wire format, and the TypeScript and Solidity verifiers read them too. After a
//! deliberate format change, rewrite them with
//! `cargo test -p handoff-verifier --test vectors -- --ignored`.

mod balances;
mod chain;
mod encodings;
mod forgery;
mod generations;
mod governance;
mod pages;
mod scenarios;
mod signatures;

use std::path::PathBuf;

use serde::Serialize;
use serde::de::DeserializeOwned;

fn get_path(file_name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../vectors", file_name].iter().collect()
}

fn read_vectors<T: DeserializeOwned>(file_name: &str) -> T {
    let text = std::fs::read_to_string(get_path(file_name)).expect("the file is readable");
    serde_json::from_str(&text).expect("the file has the expected format")
}

fn write_vectors(file_name: &str, vectors: &impl Serialize) {
    let text = serde_json::to_string_pretty(vectors).expect("the vectors are JSON");
    std::fs::write(get_path(file_name), text + "\n").expect("the file is writable");
}

#[test]
#[ignore = "rewrites the files in vectors/"]
fn generate_vectors() {
    let mut chain = chain::Chain::new();
    write_vectors("genesis.json", &chain.genesis);
    write_vectors("transactions.json", &encodings::generate_transactions(&chain));
    write_vectors("log.json", &encodings::generate_log(&chain));
    write_vectors("governance.json", &governance::generate_governance(chain.genesis.clone()));
    write_vectors("account_fee.json", &governance::generate_account_fee(chain.genesis.clone()));
    write_vectors("balances.json", &balances::generate_balances());
    write_vectors("application.json", &governance::generate_application(chain.genesis.clone()));
    write_vectors("operator.json", &governance::generate_operator(chain.genesis.clone()));
    write_vectors("suspension.json", &governance::generate_suspension(chain.genesis.clone()));
    write_vectors("signatures.json", &signatures::generate_signatures(&mut chain));
    write_vectors("light_client.json", &scenarios::generate_scenarios(&mut chain));
    write_vectors("generations.json", &generations::generate_generations(&mut chain));
    write_vectors("pages.json", &pages::generate_pages(&mut chain::Chain::new()));
}
