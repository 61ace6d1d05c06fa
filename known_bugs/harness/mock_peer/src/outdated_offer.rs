//! A peer without stake that repeats an honest node's earlier offer, and responds `Busy` to each chunk request.

use std::net::SocketAddr;
use std::time::Duration;

use handoff_sync::{CatchUpRequest, Message, Request, Response};
use handoff_types::{Epoch, Genesis, Height, Randomness};
use tokio::time::sleep;

use crate::connection::{Connection, SYNC_STREAM, generate_key};

async fn fetch_offer(genesis: &Genesis, address: SocketAddr) -> Response {
    let mut connection = Connection::open(genesis, address, &generate_key())
        .await
        .expect("the source accepts an observer");
    let request = CatchUpRequest {
        height: Height(0),
        log_size: 0,
        epoch: Epoch(0),
        accepts_blocks: false,
        generation_number: 0,
        max_page_bytes: 1,
        state_hash: None,
    };
    connection
        .send_message(
            SYNC_STREAM,
            Message::Request { id: 1, request: Request::CatchUp(request) }.to_bytes(),
        )
        .await;
    loop {
        let (stream_index, bytes) =
            connection.receiver.recv().await.expect("the source keeps the connection open");
        if let (
            SYNC_STREAM,
            Ok(Message::Response { response: response @ Response::Offer(_), .. }),
        ) = (stream_index, Message::from_bytes(&bytes))
        {
            return response;
        }
    }
}

async fn answer_requests(genesis: Genesis, address: SocketAddr, offer: Response) {
    let key = generate_key();
    loop {
        let Ok(mut connection) = Connection::open(&genesis, address, &key).await else {
            sleep(Duration::from_millis(2)).await;
            continue;
        };
        while let Some((stream_index, bytes)) = connection.receiver.recv().await {
            // Each delay is below the lowest timeout of 500 ms.
            let busy_delay = Duration::from_millis(100 + Randomness::from_os().sample_u64() % 300);
            let (id, response, delay) = match (stream_index, Message::from_bytes(&bytes)) {
                (SYNC_STREAM, Ok(Message::Request { id, request: Request::CatchUp(_) })) => {
                    println!("offered");
                    (id, offer.clone(), Duration::ZERO)
                }
                (
                    SYNC_STREAM,
                    Ok(Message::Request { id, .. } | Message::ChangeRequest { id, .. }),
                ) => (id, Response::Busy, busy_delay),
                _ => continue,
            };
            let sender = connection.sender.clone();
            tokio::spawn(async move {
                sleep(delay).await;
                sender.send((SYNC_STREAM, Message::Response { id, response }.to_bytes())).await
            });
        }
    }
}

/// The arguments are `SOURCE_ADDRESS IDENTITY_COUNT TARGET_ADDRESS...`.
pub async fn repeat_offer(genesis: &Genesis, arguments: &[String]) {
    let parse_address = |text: &String| text.parse().expect("the address is IP:port");
    let offer = fetch_offer(genesis, parse_address(&arguments[0])).await;
    println!("recorded");
    for address in &arguments[2..] {
        for _ in 0..arguments[1].parse::<usize>().expect("IDENTITY_COUNT is an integer") {
            tokio::spawn(answer_requests(genesis.clone(), parse_address(address), offer.clone()));
        }
    }
    std::future::pending().await
}
