//! The deposit loop of `docs/integrators/exchanges.md`. It prints each verified deposit, and ends once it has caught up.
//!
//! `cargo run --release -p handoff-client --example credit_deposits -- STATE_FILE ACCOUNT URL...`

use std::io::{BufWriter, Write};
use std::time::Duration;

use handoff_client::api::{Cursor, parse_account};
use handoff_client::{LightClient, NodeClient};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [state_path, account, urls @ ..] = &arguments[..] else {
        return Err("expected STATE_FILE ACCOUNT URL...".into());
    };
    let providers = urls.iter().map(|url| NodeClient::new(url)).collect::<Result<_, _>>()?;
    let mut light =
        LightClient::new(serde_json::from_slice(&std::fs::read(state_path)?)?, providers);
    let (account, mut cursor) = (parse_account(account)?, Cursor::default());
    let mut output = BufWriter::new(std::io::stdout());
    loop {
        let page = light.fetch_entries(Some(account), cursor, Duration::ZERO).await?;
        if page.entries.is_empty() {
            return Ok(output.flush()?);
        }
        // An exchange stores the deposits and the cursor in one database transaction.
        for deposit in page.iter_deposits(account) {
            serde_json::to_writer(&mut output, &deposit)?;
            writeln!(output)?;
        }
        cursor = page.next_cursor;
    }
}
