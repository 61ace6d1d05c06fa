//! Calls every operation of `/openapi.json`, and validates each exchange against its schema.

use anyhow::{Context, Result};
use handoff_types::Epoch;
use serde_json::{Value, json};

use crate::cluster::*;

fn assert_valid(document: &Value, content: &Value, instance: &Value) -> Result<()> {
    let schema = &content["content"]["application/json"]["schema"];
    assert!(schema.is_object(), "{content} has no JSON schema");
    let root = json!({"allOf": [schema], "components": document["components"]});
    let validator = jsonschema::draft202012::new(&root)?;
    let errors: Vec<_> = validator.iter_errors(instance).map(|error| error.to_string()).collect();
    assert!(errors.is_empty(), "{instance} violates {schema}: {errors:?}");
    assert!(!validator.is_valid(&json!({})), "{schema} requires nothing");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_operation_matches_its_description() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let commit = cluster.commit_stake(900).await?;
    cluster.commit_transfers(0..3).await?;
    cluster.wait_for_epoch(Epoch(1)).await?;
    let document = cluster.send_request("GET /openapi.json", b"").await?.parse_json()?;
    let paths = document["paths"].as_object().context("the document has paths")?;
    assert_eq!(paths.len(), 32);
    // Generators drop an inline `allOf`, and read `int32` as signed.
    for keyword in ["allOf", "int32"] {
        assert!(!document.to_string().contains(keyword), "the document contains {keyword}");
    }
    let manual = include_str!("../../../../docs/integrators/api.md");
    for (template, item) in paths {
        assert!(
            manual.contains(&format!(" {template}`")),
            "docs/integrators/api.md omits {template}"
        );
        let id = match template.starts_with("/v1/accounts") {
            true => KEYS.derive_load_key(0).get_public_key().to_string(),
            false => commit.id.to_string(),
        };
        let path = template.replace("{id}", &id).replace("{epoch}", "1").replace("{position}", "0");
        let (method, operation) =
            item.as_object().and_then(|methods| methods.iter().next()).context("no operation")?;
        let body = match path.as_str() {
            "/v1/transactions" => json!(sign_transfer(3, 1, 200_000)),
            "/v1/transactions/batch" => {
                json!({"transactions": [sign_transfer(4, u128::MAX, 200_000), sign_transfer(5, 0, 0)]})
            }
            _ => Value::Null,
        };
        let mut body_text = String::new();
        if !body.is_null() {
            assert_valid(&document, &operation["requestBody"], &body)?;
            body_text = body.to_string();
        }
        // Each documented query parameter is accepted, and an undocumented one is not.
        let parameters = operation["parameters"].as_array().into_iter().flatten();
        let query: Vec<_> = parameters
            .filter(|parameter| parameter["in"] == "query")
            .filter_map(|parameter| parameter["name"].as_str())
            .map(|name| if name == "wait" { "wait=true".into() } else { format!("{name}=1") })
            .collect();
        let request = format!("{} {path}?{}", method.to_uppercase(), query.join("&"));
        let response = cluster.send_request(&request, body_text.as_bytes()).await?;
        assert_eq!(response.status, 200, "{request}: {}", response.body);
        if path != "/metrics" {
            assert_valid(&document, &operation["responses"]["200"], &response.parse_json()?)?;
        }
        if path.starts_with("/v1/") {
            let response = cluster.send_request(&format!("{request}&other=1"), b"").await?;
            assert_eq!(response.status, 400);
            assert_valid(&document, &operation["responses"]["default"], &response.parse_json()?)?;
        }
    }
    Ok(())
}
