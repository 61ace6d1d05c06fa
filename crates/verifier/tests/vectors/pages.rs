//! `pages.json`: pages of the log and of accounts, each with its request and its result.

use handoff_api::ReceiptPage;
use handoff_types::merkle::list_multiproof_subtrees;
use handoff_types::{AccountId, Hash, Position, ProvedPage, SignedCheckpoint};
use handoff_verifier::{PageRequest, TrustedState, VerifyError};
use serde::{Deserialize, Serialize};

use crate::chain::{CREATED_AT_MS, Chain, compute_root, derive_account};
use crate::read_vectors;

#[derive(Serialize, Deserialize)]
pub struct PageVectors {
    initial_state: TrustedState,
    now_ms: u64,
    cases: Vec<Case>,
}

#[derive(Serialize, Deserialize)]
struct Case {
    reason: String,
    from: Position,
    account: Option<AccountId>,
    page: ReceiptPage,
    error: Option<String>,
}

pub fn generate_pages(chain: &mut Chain) -> PageVectors {
    let checkpoint = chain.create_checkpoint(0);
    let signature = chain.sign_message(0, &checkpoint.encode_message());
    let (signed, entries) = (SignedCheckpoint { checkpoint, signature }, &chain.entries);
    let build_page = |positions: &[u64], next_position| {
        let subtrees = list_multiproof_subtrees(positions, entries.len() as u64).into_iter();
        let subtrees = subtrees.map(|leaves| &entries[leaves.start as usize..leaves.end as usize]);
        ProvedPage {
            entries: positions.iter().map(|position| entries[*position as usize].clone()).collect(),
            proof: subtrees.map(compute_root).collect(),
            checkpoint: signed.clone(),
            next_position: Position(next_position),
        }
    };
    let change_page = |change: fn(&mut ProvedPage)| {
        let mut page = build_page(&[3, 4, 5], 6);
        change(&mut page);
        page
    };
    // The first account has sent every entry. The second has received those at positions 0 to 3.
    let [sender, recipient] = [7, 8].map(|seed_byte| Some(derive_account(seed_byte)));
    let valid_cases = [
        ("the whole log", 0, None, build_page(&[0, 1, 2, 3, 4, 5, 6, 7, 8], 9)),
        ("a part of the log", 3, None, build_page(&[3, 4, 5], 6)),
        ("the last entry", 8, None, build_page(&[8], 9)),
        ("the end of the log", 9, None, build_page(&[], 9)),
        ("a cursor beyond the checkpoint", 20, None, build_page(&[], 20)),
        ("a recipient's entries", 1, recipient, build_page(&[1, 2, 3], 9)),
        ("an account without further entries", 4, recipient, build_page(&[], 9)),
        ("a page of an account may omit entries", 0, sender, build_page(&[1, 4, 8], 9)),
    ];
    let invalid_pages = [
        ("a page of the log omits an entry", 3, None, build_page(&[3, 5], 6)),
        ("a page of the log starts late", 2, None, build_page(&[3, 4, 5], 6)),
        ("next_position skips an entry of the log", 3, None, build_page(&[3, 4, 5], 7)),
        ("an entry precedes from", 2, recipient, build_page(&[1, 2], 3)),
        ("an entry is at next_position", 1, recipient, build_page(&[1, 2], 2)),
        ("an entry is not the account's", 3, recipient, build_page(&[3, 4], 5)),
        ("next_position precedes from", 4, recipient, build_page(&[], 3)),
        ("next_position is beyond the checkpoint", 4, recipient, build_page(&[], 10)),
    ];
    let invalid_proofs = [
        ("an entry is changed", change_page(|page| page.entries[1].timestamp_ms += 1)),
        ("two entries are swapped", change_page(|page| page.entries.swap(0, 1))),
        ("an entry is repeated", change_page(|page| page.entries.push(page.entries[2].clone()))),
        ("two hashes are swapped", change_page(|page| page.proof.swap(0, 1))),
        ("the last hash is missing", change_page(|page| _ = page.proof.pop())),
        ("a hash is left over", change_page(|page| page.proof.push(Hash::default()))),
    ];
    let unsigned_page = change_page(|page| page.checkpoint.checkpoint.timestamp_ms += 1);
    let mut cases = Vec::new();
    let mut add_case = |error: Option<&str>, (reason, from, account, page): (&str, _, _, _)| {
        let (reason, from, error) = (reason.into(), Position(from), error.map(Into::into));
        cases.push(Case { reason, from, account, page: ReceiptPage::from(&page), error });
    };
    valid_cases.into_iter().for_each(|case| add_case(None, case));
    invalid_pages.into_iter().for_each(|case| add_case(Some("invalid_page"), case));
    for (reason, page) in invalid_proofs {
        add_case(Some("invalid_multiproof"), (reason, 3, None, page));
    }
    add_case(Some("invalid_signature"), ("the checkpoint is changed", 3, None, unsigned_page));
    add_case(Some("malformed"), ("a byte follows a leaf", 3, None, build_page(&[3], 4)));
    cases.last_mut().expect("there are cases").page.leaves[0].push_str("00");
    let initial_state = TrustedState::from_genesis(&chain.genesis).expect("the genesis is valid");
    PageVectors { initial_state, now_ms: CREATED_AT_MS + 60_000, cases }
}

#[test]
fn pages_match_their_vectors() {
    let PageVectors { initial_state, now_ms, cases } = read_vectors("pages.json");
    for Case { reason, from, account, page, error } in cases {
        let request = PageRequest { from, account };
        let actual =
            match page.decode().map(|page| initial_state.verify_page(&page, request, now_ms)) {
                Ok(Ok(state)) => {
                    assert_eq!(state.checkpoint, page.checkpoint.decode().ok(), "{reason}");
                    None
                }
                Ok(Err(VerifyError::InvalidPage { .. })) => Some("invalid_page"),
                Ok(Err(VerifyError::InvalidMultiproof { .. })) => Some("invalid_multiproof"),
                Ok(Err(VerifyError::InvalidSignature { .. })) => Some("invalid_signature"),
                Ok(Err(error)) => panic!("{reason}: {error}"),
                Err(_) => Some("malformed"),
            };
        assert_eq!(actual, error.as_deref(), "{reason}");
    }
}
